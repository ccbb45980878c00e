//! The runbook's recovery drill, on validator processes that each have only their own directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use dalton_client::{Client, ClientConfig, Outcome, files};
use dalton_node::NodeConfig;
use dalton_testnet::{Launcher, Layout, Lifetime, Testnet};
use dalton_types::{Operation, Signer, TransactionCertificate, ValidatorIndex, View};
use serde_json::{Value, json};

use crate::support::{PROGRAM, Process, Workspace, get_text, wait_until};

const LOST: [ValidatorIndex; 3] = [ValidatorIndex(0), ValidatorIndex(3), ValidatorIndex(5)];
const SENDER_COUNT: usize = 64;

struct Drill<'a> {
    workspace: &'a Workspace,
    testnet: Testnet,
    store: PathBuf,
}

/// Returns the commands of each numbered step.
fn read_runbook_steps() -> Vec<&'static str> {
    let runbook = include_str!("../../../../docs/runbook.md");
    let section =
        runbook.split("\n## ").find(|text| text.starts_with("Recover the chain")).unwrap();
    section.split("```sh\n").skip(1).map(|text| text.split("```").next().unwrap().trim()).collect()
}

impl Drill<'_> {
    fn get_directory(&self, validator: ValidatorIndex) -> PathBuf {
        self.testnet.get_layout().get_validator_directory(validator)
    }

    fn run_commands(
        &mut self,
        validator: ValidatorIndex,
        commands: &str,
        expected_code: i32,
    ) -> String {
        let (directory, mut output) = (self.get_directory(validator), String::new());
        let config = NodeConfig::load(&directory.join("config.toml")).unwrap();
        let launcher = Launcher::new(PROGRAM, ["node", "start", "--config"]);
        for line in commands.lines().map(str::trim) {
            match line {
                "systemctl stop dalton" => self.testnet.stop_validators(&[validator]).unwrap(),
                "systemctl start dalton" => {
                    self.testnet.start_validator(validator, &launcher).unwrap()
                }
                _ => {
                    let line = line.replace(
                        "127.0.0.1:7400",
                        &config.operator_listen_address.unwrap().to_string(),
                    );
                    let mut command = self.workspace.create_command("sh");
                    command.current_dir(&directory).env("NAME", format!("bank-{validator}"));
                    command.env("STORE", &self.store).env("PROGRAM", PROGRAM);
                    command.args(["-c", &format!("dalton() {{ \"$PROGRAM\" \"$@\"; }}; {line}")]);
                    let (stdout, stderr) =
                        Process(command.spawn().unwrap()).wait_for_exit(expected_code);
                    output += &(stdout + &stderr);
                }
            }
        }
        output
    }

    fn send_file(&self, sender: ValidatorIndex, name: &str) {
        for recipient in self.testnet.get_layout().iter_validators().filter(|&it| it != sender) {
            let [source, target] = [sender, recipient].map(|it| self.get_directory(it).join(name));
            fs::copy(source, target).unwrap();
        }
    }
}

fn save_certificate(path: &Path, certificate: &TransactionCertificate) {
    let file = files::CertificateFile { certificate: certificate.clone(), transaction: None };
    files::save_certificate(path, &file).unwrap();
}

fn wait_for_archive(workspace: &Workspace, height: u64) {
    wait_until("the archive has stored the block", || {
        let output =
            workspace.create_command(PROGRAM).args(["archive", "status", "--json"]).output();
        let status: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        status["archives"][0]["status"]["stored_height"].as_u64() >= Some(height)
    });
}

#[test]
fn the_runbook_recovers_from_the_loss_of_three_of_seven_disks_under_load() {
    let workspace = Workspace::new();
    workspace.run_json(0, "testnet start --validators 7 --archives 1");
    let layout = Layout::open(&workspace.get_path("testnet")).unwrap();
    let (context, endpoints) = (layout.get_context().clone(), layout.get_endpoints());
    let (validators, store) =
        (Vec::from_iter(layout.iter_validators()), layout.get_archive_directory(0).join("store"));
    let mut drill = Drill {
        workspace: &workspace,
        testnet: Testnet::new(layout, Lifetime::Detached).unwrap(),
        store,
    };
    let get_balance = |name: &str| {
        let command = format!("account get testnet/{name}.key");
        workspace.run_json(0, &command)["balance_cents"].as_u64().unwrap()
    };
    let initial_balances = ["operator", "bob"].map(get_balance);
    let create = "auction create --key testnet/operator.key --offering 60 --lot 10 --no-reserve-rate \
                  --maturity +30d --direction lend --bidder-list 1 --cutoff +1h";
    workspace.run_json(
        0,
        "auction credit --key testnet/operator.key --bidder-list 1 --limit testnet/bob.key:90",
    );
    let auction_id = get_text(&workspace.run_json(0, create)["auction_id"]);
    workspace.run_json(
        0,
        &format!("auction bid --key testnet/bob.key --auction {auction_id} --amount 20 --rate 4%"),
    );
    assert_eq!(get_balance("operator"), initial_balances[0] - 6000);

    // One client runs throughout, and must follow the recovery by itself.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime
        .block_on(async { Client::new(context.clone(), ClientConfig::new(endpoints)).unwrap() });
    let load_key = |name| files::load_private_key(&workspace.get_path(name)).unwrap();
    let (key, recipient) =
        (load_key("testnet/alice.key"), load_key("testnet/bob.key").get_public_key());
    let (certificates, is_stopped) =
        (Arc::new(Mutex::new(Vec::new())), Arc::new(Mutex::new(false)));
    let senders = [(); SENDER_COUNT].map(|()| {
        let (client, key) = (client.clone(), key.clone());
        let (certificates, is_stopped) = (certificates.clone(), is_stopped.clone());
        runtime.spawn(async move {
            while !*is_stopped.lock().unwrap() {
                let operation =
                    Operation::Transfer { recipient, amount_cents: 1, memo: Default::default() };
                let transaction = client.create_transaction(&key, operation).await.unwrap();
                if let Outcome::Committed(certificate) = client.submit(transaction).await.unwrap() {
                    certificates.lock().unwrap().push(certificate);
                }
            }
        })
    });
    let get_last_certificate = || certificates.lock().unwrap().last().cloned();
    wait_until("transfers commit", || certificates.lock().unwrap().len() > 4 * SENDER_COUNT);
    wait_for_archive(&workspace, 1);

    drill.testnet.kill_validators(&LOST).unwrap();
    for validator in LOST {
        fs::remove_dir_all(drill.testnet.get_layout().get_data_directory(validator)).unwrap();
        drill.run_commands(validator, "systemctl start dalton", 0);
    }
    let [show_height, export, propose, check, approve, install] = read_runbook_steps()[..] else {
        panic!("the runbook's drill does not have six steps")
    };
    wait_until("all validators have one height", || {
        let command = format!("{show_height} || echo $NAME");
        let heights =
            Vec::from_iter(validators.iter().map(|&it| drill.run_commands(it, &command, 0)));
        heights.iter().all(|height| *height == heights[0])
    });
    assert!(
        drill.run_commands(validators[1], export.lines().last().unwrap(), 1).contains("locked")
    );
    for &validator in &validators {
        drill.run_commands(validator, export, 0);
        drill.send_file(validator, &format!("bank-{validator}.report"));
    }
    let (proposer, old_certificate) = (LOST[0], get_last_certificate().unwrap());
    fs::create_dir(drill.get_directory(proposer).join("certificates")).unwrap();
    save_certificate(
        &drill.get_directory(proposer).join("certificates/alice.json"),
        &old_certificate,
    );
    let summary = drill.run_commands(proposer, propose, 0);
    println!("{summary}");
    for expected in ["1, 2, 4, 6 (stake 4 of 7)", "0, 3, 5 (stake 3 of 7)", "assumes", &auction_id]
    {
        assert!(summary.contains(expected), "{expected}");
    }
    drill.send_file(proposer, "recovery.proposal");
    for &validator in &validators {
        assert_eq!(drill.run_commands(validator, check, 0).lines().next(), summary.lines().next());
    }
    for &validator in &validators[..5] {
        if validator == validators[4] {
            let error = drill.run_commands(validator, install.lines().next().unwrap(), 1);
            assert!(error.contains("hold stake 4, but a quorum needs 5"), "{error}");
        }
        drill.run_commands(validator, approve, 0);
        drill.send_file(validator, &format!("bank-{validator}.approval"));
    }
    for &validator in &validators {
        drill.run_commands(validator, install, 0);
    }

    let old_count = old_certificate.configurations.len();
    wait_until("transfers commit again", || {
        get_last_certificate().unwrap().configurations.len() > old_count
    });
    *is_stopped.lock().unwrap() = true;
    senders.into_iter().for_each(|sender| runtime.block_on(sender).unwrap());
    let mut certificates = certificates.lock().unwrap().clone();
    let balances = [initial_balances[0], initial_balances[1] + certificates.len() as u64];
    assert_eq!(["operator", "bob"].map(get_balance), balances);
    certificates.sort_by_key(|certificate| certificate.block.header.height);
    for group in certificates.chunk_by(|left, right| left.block.header == right.block.header) {
        let header = &group[0].block.header;
        group[0].verify(&context).unwrap();
        let block = workspace.run_json(0, &format!("block get {}", header.height));
        assert_eq!(block["hash"], json!(header.get_hash()));
    }
    println!("{} certificates are true", certificates.len());

    let mut certificate = certificates.pop().unwrap();
    save_certificate(&workspace.get_path("approved.json"), &certificate);
    let height = workspace.run_json(0, "verify approved.json")["last_recovery_height"].take();
    assert_eq!(workspace.run_json(0, &format!("block get {height}"))["lost_logs"], json!(LOST));
    let mut proofs = certificate.configurations.to_vec();
    let approvals = Arc::make_mut(&mut proofs[old_count].block.proof.votes);
    assert_eq!((approvals.target.view, approvals.signers.len()), (View::RECOVERY, 5));
    approvals.signers.pop();
    certificate.configurations = proofs.into();
    save_certificate(&workspace.get_path("unapproved.json"), &certificate);
    workspace.assert_error(6, "verify unapproved.json", "a quorum needs 5");

    let auction = workspace.run_json(
        0,
        &format!("auction audit {auction_id} --key testnet/operator.key --output audit.bin"),
    );
    assert_eq!(auction["auction"]["phase"]["reason"], "shares_lost");
    workspace.run_json(0, create);
    wait_for_archive(&workspace, certificate.block.header.height.0);
    workspace.run_json(0, &format!("archive verify {}", drill.store.display()));
    let clocks = workspace.run_json(0, "clock status");
    for validator in clocks["validators"].as_array().unwrap() {
        assert_eq!(validator["standing"]["penalty_count"], 0);
    }
}

#[test]
fn discarding_a_prepared_block_needs_the_flag_to_propose_and_to_approve() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(1);
    let transfer = "transfer --key alice.key --to operator.key --amount 1";
    workspace.run_json(0, transfer);
    testnet.stop_all().unwrap();
    let (layout, validator) = (testnet.get_layout(), ValidatorIndex(0));
    let segment = layout.get_data_directory(validator).join("data/000000000000");
    fs::write(&segment, vec![0; fs::read(&segment).unwrap().len()]).unwrap();

    let config = format!("--config {}", layout.get_config_file(validator).display());
    workspace.run_json(0, &format!("chain recover export {config} --output report"));
    workspace.assert_error(
        1,
        &format!("chain recover approve {config} report"),
        "not a recovery proposal",
    );
    for step in ["propose report --output proposal", "approve proposal --output approval"] {
        let command = format!("chain recover {step} {config}");
        for flag in ["", "--discard-prepared 2"] {
            workspace.assert_error(1, &format!("{command} {flag}"), "with --discard-prepared 1");
        }
        let summary = workspace.run_json(0, &format!("{command} --discard-prepared 1"));
        assert_eq!(summary["discarded_height"], 1);
    }
    workspace.run_json(0, &format!("chain recover install {config} proposal approval"));
    testnet.start_all(&Launcher::new(PROGRAM, ["node", "start", "--config"])).unwrap();
    workspace.run_json(0, transfer);
}

#[test]
fn root_writes_nothing_to_the_data_directory_of_another_user() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can change the owner of a file");
    }
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(1);
    testnet.stop_all().unwrap();
    let data_directory = testnet.get_layout().get_data_directory(ValidatorIndex(0));
    let config = "--config testnet/validator-0/config.toml";
    let export = format!("chain recover export {config} --output report");
    std::os::unix::fs::chown(data_directory.join("manifest"), Some(1), None).unwrap();
    workspace.assert_error(1, &export, "not as root");

    fs::remove_dir_all(&data_directory).unwrap();
    std::os::unix::fs::chown(data_directory.parent().unwrap(), Some(1), None).unwrap();
    workspace.assert_error(1, &export, "not as root");
    workspace.assert_error(1, &format!("archive restore {config} --store ."), "not as root");
    assert!(!data_directory.exists());
}
