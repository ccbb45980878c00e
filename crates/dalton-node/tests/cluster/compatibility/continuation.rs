//! Released chains continue under the current rules.

use dalton_client::approvals::OperationFile;
use dalton_client::protocol::{ARCHIVE_INDEX, Hello};
use dalton_client::tls::ServerTls;
use dalton_client::{Bid, Client, ClientConfig, seal_bids};
use dalton_node_archive::ArchiveNode;
use dalton_types::testing::create_auction_terms;
use dalton_types::{
    AuctionId, AuctionResult, BidContent, LoanId, LoanStatus, Operation, OperatorControls, Roles,
    Signer, Timestamp, TransactionResult,
};

use super::*;
use crate::archives::history::relay_replies;
use crate::harness::{
    assert_same_position, await_with_timeout, commit_transaction, get_unix_time_ms, wait_until,
};

impl Fixture {
    fn get_last_time_ms(&self) -> Timestamp {
        self.load_certificate("last-transfer").certificate.block.header.time_ms
    }

    fn get_auction_id(&self, certificate_name: &str) -> AuctionId {
        self.load_certificate(certificate_name).certificate.inclusion.entry.id.into()
    }

    /// Restarts the first `validator_count` validators, with clocks that are `elapsed_ms` after the
    /// fixture's last transaction on any date.
    async fn restart_validators(&mut self, validator_count: usize, elapsed_ms: u64) -> Client {
        self.stop_validators();
        let start_ms = self.get_last_time_ms().add_ms(elapsed_ms);
        let offset_ms = start_ms.0 as f64 - get_unix_time_ms().0 as f64;
        for config in &mut self.cluster.configs {
            config.emulation.get_or_insert_default().source_clock.offset_ms = offset_ms;
        }
        self.cluster.start_nodes(0..validator_count).await;
        self.cluster.create_client()
    }

    fn stop_validators(&mut self) {
        for node in self.cluster.nodes.iter_mut().filter_map(Option::take) {
            node.stop_node().unwrap();
        }
    }

    async fn assert_released_positions(&self, client: &Client) {
        for file in self.list_certificates() {
            if let AnyCertificate::Transaction(CertificateFile { certificate, transaction }) = file
            {
                let resubmitted = commit_transaction(client, transaction.unwrap()).await;
                assert_same_position(&resubmitted, &certificate);
            }
        }
    }

    /// Carol owes 12,000.00 and 16,000.00, and her receipt pays a quarter of each.
    async fn assert_collection_of_arrears(&self, client: &Client) {
        let (alice, recipient) = (self.load_key("alice"), self.load_key("carol").get_public_key());
        let transfer = Operation::Transfer { recipient, amount_cents: 700_000, memo: Vec::new() };
        assert!(commit_operation(client, &alice, transfer).await.is_success());
        for (name, index, expected_cents) in
            [("auction-first", 1, 900_000), ("auction-second", 0, 1_200_000)]
        {
            let id = LoanId { auction_id: self.get_auction_id(name), index };
            wait_until(async || {
                // The accrued interest shifts the shares.
                client
                    .get_loan(id)
                    .await
                    .unwrap()
                    .value
                    .unwrap()
                    .principal_cents
                    .abs_diff(expected_cents)
                    <= 2
            })
            .await;
        }
    }

    /// The opening balances are those of the genesis file, from validators and from a new archive node.
    async fn assert_statements_add_up(&self, client: &Client) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let archive_addresses = vec![listener.local_addr().unwrap().to_string()];
        let reader = Some(self.cluster.load_reader());
        let config = ClientConfig { archive_addresses, reader, ..ClientConfig::new(Vec::new()) };
        let archive_client = Client::new(client.get_context().clone(), config).unwrap();
        let _node = self.start_archive_node_at(Some(listener));
        for client in [client, &archive_client] {
            for account in &self.cluster.chain.genesis.accounts {
                let statement = client.open_statement(account.public_key, Timestamp(0), None).await;
                let (mut statement, mut lines) = (statement.unwrap(), Vec::new());
                assert_eq!(statement.opening.balance_cents, account.balance_cents.into());
                while let Some(rows) = statement.read_rows().await.unwrap() {
                    lines.extend(rows.into_iter().map(|row| row.line));
                }
                assert!(lines.iter().any(|line| line.kind == "loan_payment"));
                for block in lines.chunk_by(|left, right| left.height == right.height) {
                    let balance =
                        client.get_balance_at(account.public_key, block[0].time_ms.add_ms(1));
                    assert_eq!(Some(balance.await.unwrap()), block[block.len() - 1].balance_cents);
                }
            }
        }
    }

    /// Waits for the result of the auction that `certificate_name` created, and audits it.
    async fn audit_result(&self, client: &Client, certificate_name: &str) -> AuctionResult {
        let id = self.get_auction_id(certificate_name);
        await_with_timeout(client.wait_for_auction_result(id)).await.unwrap();
        let blocks = client.get_auction_history(id).await.unwrap();
        let audit_file = AuditFile::new(&client.get_known_configurations(), id, blocks).unwrap();
        let audit = audit_file.verify(self.cluster.chain.context.clone()).unwrap();
        *audit.auction.get_result().unwrap()
    }

    /// Runs the archive node until it has confirmed the returned height.
    async fn archive_committed_blocks(&self, client: &Client) -> Height {
        let _archive_node = self.start_archive_node();
        let height = self.cluster.wait_for_status(0, |_| true).await.committed_height;
        wait_until(async || {
            client.list_archives().await.unwrap()[0].confirmation.unwrap().height >= height
        })
        .await;
        height
    }

    async fn assert_pending_proposal_succeeds(&self, client: &Client) {
        let mut file = OperationFile::load(&self.get_path("pending.erin")).unwrap();
        file.merge_approvals(OperationFile::load(&self.get_path("pending.frank")).unwrap())
            .unwrap();
        let time_ms = client.get_cluster_time().await.unwrap();
        let transaction = file.proposal.create_transaction(&file.approvals, time_ms);
        assert!(commit_transaction(client, transaction).await.inclusion.entry.result.is_success());
    }

    fn start_archive_node(&self) -> ArchiveNode {
        self.start_archive_node_at(None)
    }

    fn start_archive_node_at(&self, listener: Option<std::net::TcpListener>) -> ArchiveNode {
        let config = ArchiveConfig {
            endpoints: self.cluster.list_running_endpoints(),
            client_listen_address: "127.0.0.1:0".parse().unwrap(),
            ..self.load_archive_config()
        };
        ArchiveNode::start(&config, listener).unwrap()
    }

    /// Starts a validator that has no data directory, waits until it votes and holds every block,
    /// and stops the cluster.
    async fn assert_catch_up_across_rules(&mut self, index: usize, first_version: RulesVersion) {
        self.cluster.configs[index].endpoints = self.cluster.list_running_endpoints();
        self.cluster.start_node(index, None);
        self.cluster.wait_for_status(index, |status| status.is_voting && status.is_current).await;
        // `history_start` is sampled twice a second, so it can predate the snapshot's download.
        let height = self.cluster.wait_for_status(index, |_| true).await.committed_height;
        self.cluster.wait_for_height(index, height.add_blocks(20)).await;
        self.cluster.wait_for_status(index, |status| status.history_start == Height(1)).await;
        self.stop_validators();
        for index in [0, index] {
            assert_eq!(
                self.replay_blocks(index).rules_versions,
                [first_version, RulesVersion::CURRENT]
            );
        }
    }
}

async fn commit_operation(
    client: &Client,
    key: &PrivateKey,
    operation: Operation,
) -> TransactionResult {
    let transaction = client.create_transaction(key, operation).await.unwrap();
    commit_transaction(client, transaction).await.inclusion.entry.result
}

#[tokio::test]
async fn a_chain_of_release_0_1_0_continues() {
    let mut fixture = Fixture::unpack(RELEASE_0_1_0);
    let client = fixture.restart_validators(1, 5000).await;
    let (bob, auction_id) = (fixture.load_key("bob"), fixture.get_auction_id("open-auction"));
    let bid = Operation::Bid { auction_id, bid_id: 0, version: 1, payload: vec![1] };
    assert_eq!(commit_operation(&client, &bob, bid).await, TransactionResult::BidInTime);
    let account = client.get_account(bob.get_public_key()).await.unwrap();
    assert_eq!(account.value.unwrap().balance_cents, 25_100);
    fixture.assert_released_positions(&client).await;

    // The upgraded chain generates its first sealing key by itself.
    let operator = fixture.load_key("operator");
    wait_until(async || {
        let terms = Box::new(create_auction_terms(fixture.get_last_time_ms().add_ms(86_400_000)));
        commit_operation(&client, &operator, Operation::CreateAuction { terms }).await.is_success()
    })
    .await;
    fixture.assert_catch_up_across_rules(1, RulesVersion::V1).await;
}

#[tokio::test]
async fn a_chain_of_release_0_2_0_continues_with_its_auctions_loans_and_archive() {
    let mut fixture = Fixture::unpack(RELEASE_0_2_0);
    fs::remove_dir_all(&fixture.cluster.configs[3].data_directory).unwrap();
    let client = fixture.restart_validators(3, 5000).await;
    let archive_node = fixture.start_archive_node();
    fixture.assert_released_positions(&client).await;

    let context = fixture.cluster.chain.context.clone();
    let [matured_id, settled_id, open_id] = ["auction-matured", "auction-settled", "auction-open"]
        .map(|name| fixture.get_auction_id(name));
    let list_loan_statuses = async |client: &Client| {
        let mut statuses = Vec::new();
        for (auction_id, loan_count) in [(matured_id, 2), (settled_id, 3)] {
            for index in 0..loan_count {
                let loan = client.get_loan(LoanId { auction_id, index }).await.unwrap();
                statuses.push(loan.value.unwrap().status);
            }
        }
        statuses
    };
    use LoanStatus::{Active, Defaulted, Repaid};
    assert_eq!(list_loan_statuses(&client).await, [Repaid, Defaulted, Active, Repaid, Active]);
    let (bob, auction) = (fixture.load_key("bob"), client.get_sealed_auction(open_id).await);
    let content = BidContent { amount_cents: 1_000_000, rate_ppm: Some(43_500) };
    let bids = [Bid { bid_id: 3, version: 1, content }];
    let bid = seal_bids(&bob, context.chain_id, &auction.unwrap().value.unwrap(), &bids);
    let result = commit_operation(&client, &bob, bid.unwrap().remove(0)).await;
    assert_eq!(result, TransactionResult::BidInTime);

    // The open auction's cutoff passes. Bids of both releases count, under its original rules.
    let client = fixture.restart_validators(3, 180_000).await;
    await_with_timeout(client.wait_for_auction_result(open_id)).await.unwrap();
    let blocks = client.get_auction_history(open_id).await.unwrap();
    let audit_file = AuditFile::new(&client.get_known_configurations(), open_id, blocks).unwrap();
    let audit = audit_file.verify(context).unwrap();
    let result = audit.auction.get_result().unwrap();
    assert_eq!((result.valid_bid_count, result.award_count), (5, 4));
    assert_eq!((result.stop_out_rate_ppm, result.total_awarded_cents), (Some(44_000), 10_000_000));
    // Alice's two noncompetitive bids exceed both limits of the current rules, and are filled.
    assert!(!audit.auction.has_rules_version_2);
    assert_eq!(audit.auction.terms.clearing.noncompetitive_total_cents, None);
    let outcomes = audit.book.iter().map(|entry| &entry.outcome);
    let noncompetitive = outcomes.filter(|outcome| outcome.content.unwrap().rate_ppm.is_none());
    assert!(noncompetitive.map(|outcome| outcome.award.unwrap().amount_cents).eq([3_000_000; 2]));
    assert_eq!(audit.auction.summary.close_status, Some(dalton_types::CloseStatus::Missed));

    // The open loans mature.
    let client = fixture.restart_validators(3, 300_000).await;
    wait_until(async || !list_loan_statuses(&client).await.contains(&Active)).await;
    assert_eq!(list_loan_statuses(&client).await, [Repaid, Defaulted, Repaid, Repaid, Repaid]);

    // A running archive node would keep its sample of the cluster time from before the clock steps.
    drop(archive_node);
    let archive_node = fixture.start_archive_node();
    let height = fixture.cluster.wait_for_status(0, |_| true).await.committed_height;
    wait_until(async || {
        client.list_archives().await.unwrap()[0].confirmation.unwrap().height >= height
    })
    .await;
    fixture.assert_catch_up_across_rules(3, RulesVersion::V1).await;
    drop(archive_node);
    assert!(fixture.verify_archive().await.intact_height >= height);
}

#[tokio::test]
async fn a_chain_of_release_0_3_0_continues_with_its_auction_and_arrears() {
    let mut fixture = Fixture::unpack(RELEASE_0_3_0);
    fs::remove_dir_all(&fixture.cluster.configs[3].data_directory).unwrap();
    let client = fixture.restart_validators(3, 5000).await;
    fixture.assert_released_positions(&client).await;

    fixture.assert_collection_of_arrears(&client).await;

    let client = fixture.restart_validators(3, 180_000).await;
    let open_id = fixture.get_auction_id("auction-open");
    await_with_timeout(client.wait_for_auction_result(open_id)).await.unwrap();
    let blocks = client.get_auction_history(open_id).await.unwrap();
    let audit_file = AuditFile::new(&client.get_known_configurations(), open_id, blocks).unwrap();
    let audit = audit_file.verify(fixture.cluster.chain.context.clone()).unwrap();
    let result = audit.auction.get_result().unwrap();
    assert_eq!((result.stop_out_rate_ppm, result.total_awarded_cents), (Some(44_000), 9_000_000));
    fixture.assert_catch_up_across_rules(3, RulesVersion::V2).await;
}

#[tokio::test]
async fn a_chain_of_release_0_4_0_continues_with_its_sealed_bids_loans_and_archive() {
    let mut fixture = Fixture::unpack(RELEASE_0_4_0);
    fs::remove_dir_all(&fixture.cluster.configs[3].data_directory).unwrap();
    let client = fixture.restart_validators(3, 5000).await;
    fixture.assert_released_positions(&client).await;
    fixture.assert_collection_of_arrears(&client).await;
    let context = fixture.cluster.chain.context.clone();
    let [open_id, lending_id, active_id] = ["auction-open", "auction-lending", "auction-active"]
        .map(|name| fixture.get_auction_id(name));
    let (bob, auction) = (fixture.load_key("bob"), client.get_sealed_auction(open_id).await);
    let content = BidContent { amount_cents: 200_000, rate_ppm: Some(43_500) };
    let bids = [Bid { bid_id: 3, version: 1, content }];
    let bid = seal_bids(&bob, context.chain_id, &auction.unwrap().value.unwrap(), &bids);
    let result = commit_operation(&client, &bob, bid.unwrap().remove(0)).await;
    assert_eq!(result, TransactionResult::BidInTime);

    // The bids of both releases count, except the replaced one and the withdrawn one.
    let client = fixture.restart_validators(3, 180_000).await;
    for (id, expected_rate_ppm, expected_cents) in
        [(open_id, 44_000, &[3_000_000, 6_500_000, 200_000][..]), (lending_id, 56_000, &[800_000])]
    {
        await_with_timeout(client.wait_for_auction_result(id)).await.unwrap();
        let blocks = client.get_auction_history(id).await.unwrap();
        let audit_file = AuditFile::new(&client.get_known_configurations(), id, blocks).unwrap();
        let audit = audit_file.verify(context.clone()).unwrap();
        let awards = audit.book.iter().filter_map(|entry| entry.outcome.award);
        assert_eq!(Vec::from_iter(awards.map(|award| award.amount_cents)), expected_cents);
        assert_eq!(audit.auction.get_result().unwrap().stop_out_rate_ppm, Some(expected_rate_ppm));
    }

    let client = fixture.restart_validators(3, 300_000).await;
    let id = LoanId { auction_id: active_id, index: 0 };
    wait_until(async || {
        client.get_loan(id).await.unwrap().value.unwrap().status == LoanStatus::Repaid
    })
    .await;
    // Alice has received 44,000.00 and the loan of 7,000.00 back, has sent 14,001.00, and lends 65,000.00.
    let interest_cents = client.get_loan(id).await.unwrap().value.unwrap().interest_cents;
    let alice = client.get_account(fixture.load_key("alice").get_public_key()).await.unwrap();
    assert_eq!((alice.value.unwrap().balance_cents, interest_cents), (46_499_900, 0));

    let height = fixture.archive_committed_blocks(&client).await;
    fixture.assert_statements_add_up(&client).await;
    fixture.assert_catch_up_across_rules(3, RulesVersion::V3).await;
    assert!(fixture.verify_archive().await.intact_height >= height);
}

#[tokio::test]
async fn a_chain_of_release_0_5_0_continues_with_its_proposals_references_and_auctions() {
    let mut fixture = Fixture::unpack(RELEASE_0_5_0);
    fs::remove_dir_all(&fixture.cluster.configs[3].data_directory).unwrap();
    let client = fixture.restart_validators(3, 5000).await;
    let [operator, erin] = ["operator", "erin"].map(|name| fixture.load_key(name));
    fixture.assert_released_positions(&client).await;

    fixture.assert_pending_proposal_succeeds(&client).await;
    let (recipient, reference) = (erin.get_public_key(), "FW 1".into());
    let issue = Operation::IssueMoney { recipient, amount_cents: 500_000, reference };
    let result = commit_operation(&client, &operator, issue).await;
    assert_eq!(result, TransactionResult::ReferenceInUse);
    // Erin has received 5,000.00, and three proposals have paid 700.00.
    assert_eq!(client.get_account(recipient).await.unwrap().value.unwrap().balance_cents, 430_000);

    let client = fixture.restart_validators(3, 180_000).await;
    for (name, expected_cents) in [("auction-open", 9_500_000), ("auction-lending", 800_000)] {
        assert_eq!(fixture.audit_result(&client, name).await.total_awarded_cents, expected_cents);
    }

    let height = fixture.archive_committed_blocks(&client).await;
    fixture.assert_catch_up_across_rules(3, RulesVersion::V4).await;
    assert!(fixture.verify_archive().await.intact_height >= height);
}

#[tokio::test]
async fn a_chain_of_release_0_6_0_continues_and_its_open_auctions_keep_their_rules() {
    let mut fixture = Fixture::unpack(RELEASE_0_6_0);
    fs::remove_dir_all(&fixture.cluster.configs[3].data_directory).unwrap();
    let client = fixture.restart_validators(3, 5000).await;
    fixture.assert_released_positions(&client).await;
    fixture.assert_pending_proposal_succeeds(&client).await;
    let (recipient, reference) = (fixture.load_key("erin").get_public_key(), "FW 1".into());
    let issue = Operation::IssueMoney { recipient, amount_cents: 500_000, reference };
    let result = commit_operation(&client, &fixture.load_key("operator"), issue).await;
    assert_eq!(result, TransactionResult::PaymentAlreadyApplied);

    // The cutoffs are 165 to 174 s after the fixture's last transaction.
    let client = fixture.restart_validators(3, 160_000).await;
    for (name, expected_cents, expected_rate_ppm) in [
        ("auction-suspended", 200_000, 38_000),
        // It includes the 1,000.00 that a scoped key lends at -10%.
        ("auction-open", 9_600_000, 44_000),
        // Bob's credit goes to his first bid, and not to the one with the better rate.
        ("auction-lending", 6_000_000, 51_000),
    ] {
        let result = fixture.audit_result(&client, name).await;
        assert_eq!(result.total_awarded_cents, expected_cents);
        assert_eq!(result.stop_out_rate_ppm, Some(expected_rate_ppm));
    }

    let client = fixture.restart_validators(3, 300_000).await;
    let id = LoanId { auction_id: fixture.get_auction_id("auction-extended"), index: 0 };
    wait_until(async || {
        client.get_loan(id).await.unwrap().value.unwrap().status == LoanStatus::Repaid
    })
    .await;
    let height = fixture.archive_committed_blocks(&client).await;
    fixture.assert_catch_up_across_rules(3, RulesVersion::V5).await;
    assert!(fixture.verify_archive().await.intact_height >= height);
}

#[tokio::test]
async fn a_chain_on_which_release_0_5_0_aborts_continues() {
    let mut fixture = Fixture::unpack(RELEASE_0_5_0_ABORTED);
    let client = fixture.restart_validators(4, 60_000).await;
    fixture.assert_released_positions(&client).await;
    let cancellation =
        Operation::CancelAuction { auction_id: fixture.get_auction_id("auction-open") };
    let result = commit_operation(&client, &fixture.load_key("operator"), cancellation).await;
    assert_eq!(result, TransactionResult::AuctionAlreadyCancelled);
    fixture.stop_validators();
    assert_eq!(fixture.replay_blocks(0).rules_versions, [RulesVersion::V4, RulesVersion::CURRENT]);
}

#[tokio::test]
async fn controls_apply_to_the_accounts_and_auctions_of_release_0_4_0_once_validators_approve() {
    use Operation::*;
    use dalton_types::ConfigurationChange::{SetOperatorControls, SetRecoveryRole};

    let mut fixture = Fixture::unpack(RELEASE_0_4_0);
    let client = fixture.restart_validators(4, 5000).await;
    let [operator, alice, bob] = ["operator", "alice", "bob"].map(|name| fixture.load_key(name));
    let [open_id, lending_id, active_id] = ["auction-open", "auction-lending", "auction-active"]
        .map(|name| fixture.get_auction_id(name));
    let (account, new_key) = (bob.get_public_key(), PrivateKey::generate().get_public_key());
    for control in [FreezeAccount { account }, HaltMarket {}] {
        let result = commit_operation(&client, &operator, control).await;
        assert_eq!(result, TransactionResult::ControlsNotEnabled);
    }
    let configurations = client.get_current_configurations().await.unwrap();
    let update = dalton_types::ConfigurationUpdate {
        configuration_hash: configurations.get_latest().configuration_hash,
        changes: vec![
            SetOperatorControls { controls: OperatorControls { recovery_delay_ms: 60_000 } },
            SetRecoveryRole { account: operator.get_public_key(), is_granted: true },
        ],
    };
    let approvals = fixture.cluster.chain.approve_update(&update, 0..3);
    let open = client.get_sealed_auction(open_id).await.unwrap().value.unwrap();
    let cutoff_ms = open.summary.cutoff_ms.add_ms(1000);

    // Alice's only funds at this cutoff are her loan of 7,000.00 to the operator.
    let mut terms = create_auction_terms(cutoff_ms.add_ms(1000));
    (terms.clearing.offering_cents, terms.clearing.open_ms) = (700_000, Timestamp(0));
    terms.refinances = Some(active_id);
    let creation = client.create_transaction(&operator, CreateAuction { terms: terms.into() });
    let new_id =
        commit_transaction(&client, creation.await.unwrap()).await.inclusion.entry.id.into();
    let auction = client.find_sealed_auction(new_id).await.unwrap().unwrap();
    let content = BidContent { amount_cents: 700_000, rate_ppm: Some(0) };
    let bids = [dalton_client::Bid { bid_id: 0, version: 1, content }];
    let mut bids = seal_bids(&alice, client.get_context().chain_id, &auction, &bids).unwrap();
    let balance = client.get_account(alice.get_public_key()).await.unwrap().value.unwrap();
    let (amount_cents, roles) =
        (balance.balance_cents - 6_500_000, Roles { issuer: true, ..Roles::NONE });
    for (key, operation) in [
        (&operator, UpdateConfiguration { update, approvals }),
        (&alice, bids.remove(0)),
        (&operator, SetRoles { account: alice.get_public_key(), roles }),
        (&alice, RedeemMoney { amount_cents, reference: "FW 1".into() }),
        (&alice, IssueMoney { recipient: account, amount_cents: 7, reference: "FW 2".into() }),
        (&operator, CancelAuction { auction_id: lending_id }),
        (&operator, PostponeAuction { auction_id: open_id, cutoff_ms }),
        (&bob, RotateKey { old_key: account, new_key }),
        (&operator, FreezeAccount { account }),
        (&operator, RecoverAccount { account, public_key: account }),
    ] {
        let result = commit_operation(&client, key, operation.clone()).await;
        assert!(result.is_success(), "{operation:?}: {result:?}");
    }

    let elapsed_ms = cutoff_ms.get_ms_since(fixture.get_last_time_ms()) - 10_000;
    let client = fixture.restart_validators(4, elapsed_ms).await;
    for operation in
        [UnfreezeAccount { account, cancels_recovery: false }, HaltMarket {}, ResumeMarket {}]
    {
        assert!(commit_operation(&client, &operator, operation).await.is_success());
    }
    // The rotation has revoked Bob's bid of 30,000.00.
    for (id, expected_cents) in
        [(lending_id, None), (open_id, Some(6_500_000)), (new_id, Some(700_000))]
    {
        await_with_timeout(client.wait_for_auction_result(id)).await.unwrap();
        let blocks = client.get_auction_history(id).await.unwrap();
        let audit_file = AuditFile::new(&client.get_known_configurations(), id, blocks).unwrap();
        let auction = audit_file.verify(fixture.cluster.chain.context.clone()).unwrap().auction;
        assert_eq!(auction.get_result().map(|result| result.total_awarded_cents), expected_cents);
    }
    let supply = client.get_money_supply().await.unwrap().value.unwrap();
    assert_eq!(supply.total_cents, 200_400_000 + 7 - amount_cents);
    fixture.stop_validators();
    fixture.replay_blocks(0);
}

#[tokio::test]
async fn a_confirmation_that_an_earlier_release_can_make_permits_no_pruning() {
    let mut fixture = Fixture::unpack(RELEASE_0_2_0);
    for config in &mut fixture.cluster.configs {
        config.pruning.required_archive_count = 1;
    }
    let client = fixture.restart_validators(4, 3_600_000).await;
    let confirmation = client.list_archives().await.unwrap()[0].confirmation.unwrap();
    let (key, store_id) = (fixture.load_key("archive"), confirmation.store_id);
    // The store is served at a free port, by a node whose key cannot confirm.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (public_key, address) = (key.get_public_key(), listener.local_addr().unwrap().to_string());
    let configurations = client.get_current_configurations().await.unwrap();
    let update = dalton_types::ConfigurationUpdate {
        configuration_hash: configurations.get_latest().configuration_hash,
        changes: vec![dalton_types::ConfigurationChange::SetArchive { public_key, address }],
    };
    let approvals = fixture.cluster.chain.approve_update(&update, 0..4);
    let operation = Operation::UpdateConfiguration { update, approvals };
    assert!(commit_operation(&client, &fixture.load_key("operator"), operation).await.is_success());
    let mut archive_config = fixture.load_archive_config();
    archive_config.endpoints = fixture.cluster.list_running_endpoints();
    archive_config.key_file = fixture.get_path("carol.key");
    // Its key is not registered, so it cannot ask the validators who may read.
    archive_config.read_access = Some(dalton_node::ReadAccess::Public);
    let (hidden, chain_id) =
        (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), client.get_context().chain_id);
    let (port, hello) =
        ((listener, ServerTls::new(&key, chain_id, None)), Hello::new(chain_id, ARCHIVE_INDEX));
    tokio::spawn(relay_replies(
        port,
        hidden.local_addr().unwrap().to_string(),
        (fixture.cluster.create_connector(), hello),
        |_| {},
    ));
    let _archive_node = ArchiveNode::start(&archive_config, Some(hidden)).unwrap();

    let confirm_height = async |height| {
        let operation = Operation::ConfirmArchive { store_id, height };
        assert!(commit_operation(&client, &key, operation).await.is_success());
    };
    let mut height = confirmation.height;
    for _ in 0..2 {
        confirm_height(height).await;
        let status = fixture.cluster.wait_for_status(0, |_| true).await;
        // More than the interval at which a validator prunes.
        height = status.committed_height.add_blocks(120);
        let status = fixture.cluster.wait_for_status(0, |status| status.committed_height > height);
        assert_eq!(status.await.history_start, Height(1));
    }
    // The node cannot fetch later blocks, and validators prune nothing once a lookup of one has failed.
    let last_height = confirmation.height;
    let ranges = vec![dalton_types::HeightRange { first_height: Height(1), last_height }];
    let operation = Operation::ConfirmArchiveRanges { store_id, height, ranges };
    assert!(commit_operation(&client, &key, operation).await.is_success());
    fixture.cluster.wait_for_status(0, |status| status.history_start > Height(1)).await;
}
