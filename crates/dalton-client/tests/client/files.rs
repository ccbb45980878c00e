use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use dalton_client::files::*;
use dalton_client::protocol::Block;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

fn edit_file(path: &Path, edit_text: impl FnOnce(String) -> String) {
    fs::write(path, edit_text(fs::read_to_string(path).unwrap())).unwrap();
}

fn add_byte_order_mark_and_crlf(path: &Path) {
    edit_file(path, |text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
}

fn assert_error<T: std::fmt::Debug>(result: Result<T, FileError>, path: &Path, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(path.to_str().unwrap()) && message.contains(expected), "{message}");
}

#[test]
fn key_file_is_private_checked_and_never_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let (path, key) = (&directory.path().join("key.json"), PrivateKey::generate());
    save_private_key(path, &key).unwrap();
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_error(save_private_key(path, &PrivateKey::generate()), path, "already exists");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    add_byte_order_mark_and_crlf(path);
    assert_eq!(load_private_key(path).unwrap().get_seed(), key.get_seed());

    edit_file(path, |text| text.replace(&hex::encode(key.get_seed()), &"1".repeat(64)));
    assert_error(load_private_key(path), path, "does not belong to public_key");
    edit_file(path, |text| text.replace(&"1".repeat(64), "11"));
    assert_error(load_private_key(path), path, "64 hexadecimal digits");
    fs::set_permissions(path, Permissions::from_mode(0o640)).unwrap();
    assert_error(load_private_key(path), path, "chmod 600");
}

#[test]
fn only_a_key_file_of_root_may_be_readable_by_its_group() {
    use std::os::unix::fs::{MetadataExt, chown};

    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("key.json");
    save_private_key(path, &dalton_types::PrivateKey::generate()).unwrap();
    let load_with_mode = |mode| {
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
        load_private_key(path)
    };
    if fs::metadata(path).unwrap().uid() == 0 {
        load_with_mode(0o440).unwrap();
        for mode in [0o444, 0o460, 0o450] {
            assert_error(load_with_mode(mode), path, "gives other users access");
        }
        chown(path, Some(1), None).unwrap();
    }
    assert_error(load_with_mode(0o440), path, "chmod 600");
}

#[test]
fn genesis_file_keeps_its_chain_id_and_names_each_fault() {
    let directory = tempfile::tempdir().unwrap();
    let (path, chain) = (&directory.path().join("genesis.json"), TestChain::new(&[1; 4], 2));
    assert_error(load_genesis(path), path, "No such file");
    save_genesis(path, &chain.genesis).unwrap();
    add_byte_order_mark_and_crlf(path);
    assert_eq!(load_genesis(path).unwrap().1.chain_id, chain.context.chain_id);
    let valid = fs::read_to_string(path).unwrap();
    for (content, expected) in [
        (valid.replace("\"stake\": 1", "\"stake\": 0").into_bytes(), "no stake at all"),
        (valid.replace("chain_name", "name").into_bytes(), "unknown field `name`"),
        (b"{\"version\": 2, \"other\": 1}".to_vec(), "version is 2"),
        (b"\xff\xfe{\0".to_vec(), "not UTF-8"),
        (Vec::new(), "EOF"),
    ] {
        fs::write(path, content).unwrap();
        assert_error(load_genesis(path), path, expected);
    }
}

#[test]
fn certificate_file_verifies_after_a_round_trip() {
    let directory = tempfile::tempdir().unwrap();
    let (path, chain) = (&directory.path().join("certificate.json"), TestChain::new(&[1; 4], 1));
    let transaction = chain.sign_transfer(0, GENESIS_TIME_MS.add_ms(1000));
    let batch = chain.create_batch(0, GENESIS_TIME_MS, std::slice::from_ref(&transaction));
    let block = chain.commit_block(&chain.context.genesis_header, vec![batch]);
    let certified = Block::from_record(&block.record, None).certified;
    let certificate = TransactionCertificate::new(certified, block.body.prove_entry(0).unwrap());
    let file = CertificateFile { certificate, transaction: Some(transaction) };
    save_certificate(path, &file).unwrap();
    add_byte_order_mark_and_crlf(path);
    let loaded = load_certificate(path).unwrap();
    assert_eq!(loaded.certificate.verify(&chain.context), Ok(()));
    assert_eq!(loaded, file);
}

#[test]
fn endpoints_file_keeps_its_order_and_names_each_fault() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("endpoints.json");
    let endpoints = [(2, "[::1]:7002"), (0, "localhost:7000")].map(|(index, address)| Endpoint {
        validator: ValidatorIndex(index),
        address: address.to_owned(),
    });
    save_endpoints(path, &endpoints).unwrap();
    add_byte_order_mark_and_crlf(path);
    assert_eq!(load_endpoints(path).unwrap(), endpoints);
    edit_file(path, |text| text.replace(":7000", ""));
    assert_error(load_endpoints(path), path, "\"localhost\" is not of the form HOST:PORT");
    edit_file(path, |text| text.replace("\"validator\": 2", "\"validator\": 0"));
    assert_error(load_endpoints(path), path, "validator 0 is listed more than once");
}
