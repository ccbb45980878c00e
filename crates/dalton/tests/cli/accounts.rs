use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use dalton_client::{Client, ClientConfig, Outcome, files};
use dalton_types::{
    Digest, Domain, MAX_KEYS_PER_ACCOUNT, Operation, PrivateKey, PublicKey, Signature, Signer,
};
use serde_json::Value;

use crate::support::*;

pub const HSM_KEY: &str =
    "pkcs11:token=bank;object=bid%20key?module-path=/usr/lib/softhsm/libsofthsm2.so&pin-source=pin";

pub fn create_token(workspace: &Workspace) {
    std::fs::create_dir(workspace.get_path("tokens")).unwrap();
    workspace.write_file("softhsm2.conf", "directories.tokendir = tokens\n");
    workspace.write_file("pin", "1234\n");
    let arguments = "--init-token --free --label bank --pin 1234 --so-pin 5678".split(' ');
    let output = workspace.create_command("softhsm2-util").args(arguments).output();
    assert!(output.expect("the package softhsm2 is installed").status.success());
}

/// Two of the operator's three owners approve `command` in the files `NAME.*`.
fn submit_approved(workspace: &Workspace, expected_code: i32, name: &str, command: &str) -> Value {
    workspace.run_json(0, &format!("{command} --key operator.key --propose {name}"));
    for owner in ["ann", "ben"] {
        workspace.run_json(
            0,
            &format!("transaction approve {name} --key {owner}.key -o {name}.{owner}"),
        );
    }
    workspace.run_json(expected_code, &format!("transaction submit {name}.ben {name}.ann"))
}

#[test]
fn each_proposal_of_credit_limits_fits_the_approvals_of_all_owners() {
    let workspace = Workspace::new();
    workspace.run_json(0, "testnet start --validators 1");
    let key = "--key testnet/operator.key";
    let mut key_files = vec!["testnet/operator.key".to_owned()];
    for index in 1..=MAX_KEYS_PER_ACCOUNT {
        key_files.push(format!("{index}.key"));
        workspace.generate_key(&key_files[index]);
    }
    for file in &key_files[1..MAX_KEYS_PER_ACCOUNT] {
        workspace.run_json(0, &format!("account add-key {file} {key}"));
    }
    let create_row = |_| format!("{},100\n", PrivateKey::generate().get_public_key().to_address());
    let rows: String = (0..400).map(create_row).collect();
    workspace.write_file("limits.csv", format!("public_key,limit\n{rows}"));
    let command = format!("auction credit --bidder-list 1 --limits-file limits.csv {key}");
    let mut report = workspace.run_json(0, &format!("{command} --propose limits"));
    let mut limit_count = 0;
    for proposed in report["transactions"].take().as_array().unwrap() {
        let path = get_text(&proposed["proposal_file"]);
        let approve = |(index, file)| {
            let command = format!("transaction approve {path} --key {file} -o {path}.{index}");
            workspace.run_json(0, &command);
            format!("{path}.{index}")
        };
        let approvals = Vec::from_iter(key_files.iter().enumerate().map(approve));
        let submit = |approvals: &[String]| format!("transaction submit {}", approvals.join(" "));
        workspace.run_json(0, &submit(&approvals[..approvals.len() - 1]));
        workspace.assert_error(1, &submit(&approvals), "nothing was submitted");
        limit_count += proposed["proposal"]["operation"]["limits"].as_array().unwrap().len();
    }
    assert_eq!(limit_count, 400);
}

#[test]
fn two_owners_onboard_a_bank_that_bids_from_a_module_and_is_recovered() {
    let workspace = Workspace::new();
    workspace.run_json(0, "testnet start --validators 1");
    std::fs::copy(workspace.get_path("testnet/operator.key"), workspace.get_path("operator.key"))
        .unwrap();
    let [_, _, bank, _] =
        ["ann.key", "ben.key", "bank.key", "new.key"].map(|name| workspace.generate_key(name));
    for command in ["add-key ann.key", "add-key ben.key", "set-threshold 2"] {
        workspace.run_json(0, &format!("account {command} --key operator.key"));
    }
    let refused = workspace.run_json(5, "account register bank.key --key operator.key");
    assert_eq!(refused["refusal"]["cause"], "below_threshold");
    submit_approved(&workspace, 0, "register", "account register bank.key");
    let issue = "money issue --to bank.key --amount 5,000.00 --reference";
    submit_approved(&workspace, 0, "issue", &format!("{issue} 'FW 1'"));
    let repeated = submit_approved(&workspace, 3, "again", &format!("{issue} ' fw  1'"));
    assert_eq!(repeated["result"], "payment_already_applied");
    workspace.run_json(0, "money redeem --amount 1 --reference R --key operator.key --propose one");
    workspace.run_json(0, "transaction approve one --key ann.key -o one.ann");
    let text = workspace.run_text(5, "transaction submit one.ann");
    assert!(text.contains("a new proposal is not") && !text.contains("transaction get"), "{text}");
    workspace.assert_error(1, "transaction submit issue.ann again.ben", "different proposals");
    workspace.write_file("changed", workspace.read_file("issue.ann").replace("500000", "900000"));
    workspace.assert_error(1, "transaction approve changed", "not its signature");
    assert_eq!(workspace.run_json(0, "money supply --key operator.key")["issued_cents"], 500_000);

    create_token(&workspace);
    let address =
        get_text(&workspace.run_json(0, &format!("key generate -o {HSM_KEY}"))["address"]);
    workspace.assert_error(1, &format!("key generate -o {HSM_KEY}"), "has 3 objects");
    workspace.run_json(0, &format!("account add-key {address} --scope bid --key bank.key"));
    let as_bank = format!("--key {HSM_KEY} --account {bank}");
    let refused =
        workspace.run_json(5, &format!("transfer --to operator.key --amount 1 {as_bank}"));
    assert_eq!(refused["refusal"]["cause"], "out_of_scope");
    submit_approved(
        &workspace,
        0,
        "roles",
        "account set-roles testnet/alice.key --roles auctioneer",
    );
    let created = workspace.run_json(0, "auction create --direction borrow --offering 1,000.00 --reserve-rate 5% --cutoff +8s --maturity +1d --key testnet/alice.key");
    let id = get_text(&created["auction_id"]);
    workspace
        .run_json(0, &format!("auction bid --auction {id} --amount 1,000.00 --rate 4% {as_bank}"));
    wait_until("the bank has lent", || {
        let loans = workspace.run_json(0, "loan show --account bank.key");
        !loans["loans"][0].is_null()
    });

    submit_approved(&workspace, 0, "freeze", "account freeze bank.key");
    let theft = "transfer --to operator.key --amount 1 --key bank.key";
    assert_eq!(workspace.run_json(5, theft)["refusal"]["cause"], "frozen");
    submit_approved(&workspace, 0, "recover", "account recover bank.key new.key");
    wait_until("the keys are replaced", || {
        let arguments = ["account", "get", &bank, "--key", "new.key", "--account", &bank];
        workspace.create_command(PROGRAM).args(arguments).output().unwrap().status.success()
    });
    submit_approved(&workspace, 0, "unfreeze", "account unfreeze bank.key");
    assert_eq!(workspace.run_json(5, theft)["refusal"]["cause"], "unknown_key");
    workspace.run_json(0, "transfer --to operator.key --amount 1 --key new.key --account bank.key");
    let account =
        workspace.run_json(0, &format!("account get {bank} --key new.key --account {bank}"));
    assert_eq!(account["balance_cents"], 399_900);
    assert!(account["pending_recovery"].is_null());
}

#[test]
fn a_failed_key_generation_leaves_no_object_in_the_module() {
    let workspace = Workspace::new();
    create_token(&workspace);
    let (config, command) =
        (workspace.read_file("softhsm2.conf"), format!("key generate -o {HSM_KEY}"));
    let mechanisms = ["GENERIC_SECRET_KEY_GEN", "EC_EDWARDS_KEY_PAIR_GEN", "SHA256_HMAC", "EDDSA"];
    for missing in ["SHA256_HMAC", "EDDSA"] {
        let enabled = mechanisms.iter().filter(|&&name| name != missing);
        let enabled = Vec::from_iter(enabled.map(|name| format!("CKM_{name}"))).join(",");
        workspace.write_file("softhsm2.conf", format!("{config}slots.mechanisms = {enabled}\n"));
        workspace.assert_error(1, &command, "the PKCS #11 module failed");
    }
    workspace.write_file("softhsm2.conf", config);
    workspace.run_json(0, &command);
}

#[test]
fn bids_with_a_lead_are_signed_before_the_wait() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(4);
    create_token(&workspace);
    let key = workspace.run_json(0, &format!("key generate -o {HSM_KEY}"));
    let address = get_text(&key["address"]);
    workspace.run_json(0, &format!("account register {address} --key operator.key"));
    let created = workspace.run_json(0, "auction create --direction borrow --offering 60.00 --lot 10.00 --no-reserve-rate --cutoff +1h --maturity +1d --key operator.key");
    let id = get_text(&created["auction_id"]);
    workspace.write_file("bids.csv", "amount,rate\n40,4%\n10,5%\n");
    let prepared = workspace.run_json(
        0,
        &format!("auction bid --auction {id} --sheet bids.csv --prepare bids.json --key {HSM_KEY}"),
    );
    let send_at_ms = dalton_client::read_system_time_ms().0 + 15_000;
    let lead_ms = prepared["cutoff_ms"].as_u64().unwrap() - send_at_ms;
    let mut process = workspace.spawn_command(&format!(
        "auction send bids.json --lead {lead_ms}ms --json --key {HSM_KEY}"
    ));
    read_lines_until(process.0.stderr.as_mut().unwrap(), "Sending at");
    std::fs::remove_dir_all(workspace.get_path("tokens")).unwrap();
    let report: Value = serde_json::from_str(&process.wait_for_exit(0).0).unwrap();
    assert_eq!(report["success_count"], 2);
}

struct UnreliableDevice {
    key: PrivateKey,
    is_working: AtomicBool,
    attempt_count: AtomicUsize,
}

impl Signer for UnreliableDevice {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_digest(&self, _: Domain, _: &Digest) -> Signature {
        unreachable!("a client must call try_sign_digest")
    }

    fn try_sign_digest(&self, domain: Domain, digest: &Digest) -> std::io::Result<Signature> {
        self.attempt_count.fetch_add(1, Ordering::SeqCst);
        match self.is_working.load(Ordering::SeqCst) {
            true => Ok(self.key.sign_digest(domain, digest)),
            false => Err(std::io::Error::other("the device is unplugged")),
        }
    }

    fn is_blocking(&self) -> bool {
        true
    }
}

#[test]
fn a_failed_reading_key_stops_no_submission_and_reads_again_once_it_works() {
    let workspace = Workspace::new();
    let testnet = workspace.start_testnet(4);
    let device = Arc::new(UnreliableDevice {
        key: files::load_private_key(&workspace.get_path("alice.key")).unwrap(),
        is_working: false.into(),
        attempt_count: 0.into(),
    });
    let (layout, account) = (testnet.get_layout(), device.get_public_key());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let config = ClientConfig::new(layout.get_endpoints());
        let client = Client::new(layout.get_context().clone(), config).unwrap();
        client.set_default_reader(device.clone());
        let transfer =
            Operation::Transfer { recipient: account, amount_cents: 1, memo: Vec::new() };
        let transaction = client.create_transaction(&device.key, transfer.clone()).await.unwrap();
        assert!(matches!(client.submit(transaction).await, Ok(Outcome::Committed(_))));
        assert_eq!(device.attempt_count.load(Ordering::SeqCst), 0);

        let signing_error = client.create_transaction(&*device, transfer).await.unwrap_err();
        for error in [signing_error, client.get_account(account).await.unwrap_err()] {
            assert!(error.to_string().contains("the device is unplugged"), "{error}");
        }
        device.is_working.store(true, Ordering::SeqCst);
        assert!(client.get_account(account).await.unwrap().value.is_some());
    });
}

#[test]
fn a_new_key_needs_an_address_with_a_valid_checksum() {
    let workspace = Workspace::new();
    let key = workspace.run_json(0, "key generate -o a.key");
    let (address, hexadecimal) = (get_text(&key["address"]), get_text(&key["public_key"]));
    let mut mistyped = address.clone();
    mistyped.replace_range(20..21, if &address[20..21] == "q" { "p" } else { "q" });
    for command in ["register", "add-key", "rotate-key", "recover a.key"] {
        for (key, expected) in [(&hexadecimal, "has no checksum"), (&mistyped, "may be mistyped")] {
            let text = workspace.run_text(2, &format!("account {command} {key} --key a.key"));
            assert!(text.contains(expected), "{text}");
        }
    }
    workspace.run_json(0, &format!("genesis create --validator {}", address.to_uppercase()));
    assert!(workspace.read_file("genesis.json").contains(&hexadecimal));
    let genesis = format!("genesis create -o other.json --validator {hexadecimal}");
    let text = workspace.run_text(2, &format!("{genesis} --account {hexadecimal}:1"));
    assert!(text.contains("has no checksum"), "{text}");
    workspace.run_json(0, &genesis);
}
