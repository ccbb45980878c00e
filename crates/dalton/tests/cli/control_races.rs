//! Every control is sent at one instant, with cutoffs on both sides of its deadline, while validators
//! fail. The expected outcomes follow from the certified block times, and so hold for any timing.

use std::time::Duration;

use dalton_audit::AuditFile;
use dalton_client::{Bid, Client, Outcome, seal_bids};
use dalton_testnet::{Launcher, Testnet, query_statuses, read_system_time_ms};
use dalton_types::TransactionResult::*;
use dalton_types::testing::create_auction_terms;
use dalton_types::*;
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::support::{PROGRAM, TIMEOUT, Workspace, create_client_config};

const SETUP_MS: u64 = 8000;
/// From the first cutoff to the controls, and to each cutoff.
const CONTROL_OFFSET_MS: u64 = 100;
const CUTOFF_OFFSETS_MS: [u64; 8] = [0, 200, 400, 1200, 2100, 2300, 3500, 8000];
const POSTPONED_OFFSET_MS: u64 = 9000;
/// Shorter than a commit, so that the fault meets controls that are accepted and not committed.
const FAULT_DELAY: Duration = Duration::from_millis(40);
const LOT_CENTS: u64 = 100;
const RECOVERY_DELAY_MS: u64 = 1000;

#[derive(Clone, Copy)]
enum Fault {
    None,
    LeaderCrash,
    ClusterRestart,
}

#[derive(Clone, Copy, Debug)]
struct Commit {
    id: TransactionId,
    position: (Height, u32),
    time_ms: Timestamp,
    result: TransactionResult,
}

struct Exchange {
    client: Client,
    operator: PrivateKey,
}

impl Exchange {
    async fn commit_transaction(&self, transaction: Transaction) -> Commit {
        let outcome = self.client.submit(transaction).await;
        let Ok(Outcome::Committed(certificate)) = outcome else { panic!("{outcome:?}") };
        let (header, inclusion) = (&certificate.block.header, &certificate.inclusion);
        let (id, result) = (inclusion.entry.id, inclusion.entry.result);
        Commit { id, position: (header.height, inclusion.index), time_ms: header.time_ms, result }
    }

    async fn commit_operation(&self, signer: &dyn Signer, operation: Operation) -> Commit {
        let (chain_id, expiry_ms) =
            (self.client.get_context().chain_id, read_system_time_ms().add_ms(90_000));
        self.commit_transaction(Transaction::create(signer, chain_id, expiry_ms, operation)).await
    }

    async fn apply_operation(&self, signer: &dyn Signer, operation: Operation) -> Commit {
        let commit = self.commit_operation(signer, operation.clone()).await;
        assert!(commit.result.is_success(), "{operation:?}: {commit:?}");
        commit
    }

    /// Returns the owner key of a funded account, and its key for bids.
    async fn create_bidder(&self) -> (PrivateKey, AccountSigner) {
        let (owner, key) = (PrivateKey::generate(), PrivateKey::generate());
        let (account, amount_cents) = (owner.get_public_key(), 1000 * LOT_CENTS);
        for operation in [
            Operation::RegisterAccount { public_key: account, roles: Roles::NONE },
            Operation::Transfer { recipient: account, amount_cents, memo: Vec::new() },
        ] {
            self.apply_operation(&self.operator, operation).await;
        }
        let scopes = Some(Scopes { bid: true, ..Scopes::default() });
        let addition =
            Operation::AddKey { key: AccountKey { public_key: key.get_public_key(), scopes } };
        self.apply_operation(&owner, addition).await;
        (owner, AccountSigner { account, key: std::sync::Arc::new(key) })
    }

    /// Bidder `index` bids `2^index` lots, so that the total award shows whose bids counted.
    async fn create_auction(&self, cutoff_ms: Timestamp, bidders: &[AccountSigner]) -> AuctionId {
        let id = self.apply_operation(&self.operator, create_creation(cutoff_ms)).await.id.into();
        let auction = self.client.find_sealed_auction(id).await.unwrap().unwrap();
        let chain_id = self.client.get_context().chain_id;
        join_all(bidders.iter().enumerate().map(|(index, bidder)| {
            let content = BidContent { amount_cents: LOT_CENTS << index, rate_ppm: Some(0) };
            let bids = [Bid { bid_id: 0, version: 1, content }];
            self.apply_operation(
                bidder,
                seal_bids(bidder, chain_id, &auction, &bids).unwrap().remove(0),
            )
        }))
        .await;
        id
    }

    async fn audit_auction(&self, id: AuctionId, halt: Option<[Commit; 2]>) -> AuctionHistory {
        self.client.wait_for_auction_result(id).await.unwrap();
        let blocks = self.client.get_auction_history(id).await.unwrap();
        let mut cutoffs = Vec::new();
        for block in &blocks {
            for event in block.get_events() {
                if let LedgerEvent::AuctionCreated { auction }
                | LedgerEvent::AuctionExtended { auction } = event
                    && auction.summary.id == id
                {
                    cutoffs.push((block.get_header().height, auction.summary.cutoff_ms));
                }
            }
        }
        let file = AuditFile::new(&self.client.get_known_configurations(), id, blocks).unwrap();
        let auction = file.verify(self.client.get_context().clone()).unwrap().auction;
        if let Some([halt, resumption]) = halt.filter(|_| auction.opening_key.is_some()) {
            let held_ms = halt.time_ms.add_ms(2000)..resumption.time_ms.add_ms(10_000);
            assert!(!held_ms.contains(&auction.summary.cutoff_ms), "{auction:?} in {held_ms:?}");
        }
        AuctionHistory { auction, cutoffs, halt }
    }
}

fn create_creation(cutoff_ms: Timestamp) -> Operation {
    let mut terms = create_auction_terms(cutoff_ms);
    terms.clearing.offering_cents = 100 * LOT_CENTS;
    terms.outage_rule = OutageRule::from_extension(3000);
    Operation::CreateAuction { terms: Box::new(terms) }
}

#[derive(Debug)]
struct AuctionHistory {
    auction: SealedAuction,
    /// Each cutoff, with the height that set it.
    cutoffs: Vec<(Height, Timestamp)>,
    /// The halt and the resumption, which follows every other control.
    halt: Option<[Commit; 2]>,
}

impl AuctionHistory {
    fn get_cutoff_at(&self, commit: Commit) -> Timestamp {
        let earlier = self.cutoffs.iter().filter(|(height, _)| *height <= commit.position.0);
        earlier.max().unwrap().1
    }

    fn is_before_deadline(&self, commit: Commit) -> bool {
        let halt = self.halt.map(|[halt, _]| halt).filter(|halt| halt.position < commit.position);
        halt.unwrap_or(commit).time_ms.add_ms(2000) <= self.get_cutoff_at(commit)
    }

    fn count_awarded_lots(&self) -> Option<u64> {
        self.auction.get_result().map(|result| result.total_awarded_cents / LOT_CENTS)
    }
}

async fn sleep_until(time_ms: Timestamp) {
    sleep(Duration::from_millis(time_ms.get_ms_since(read_system_time_ms()))).await;
}

async fn inject_fault(testnet: &mut Testnet, fault: Fault) {
    let (statuses, ()) = tokio::join!(query_statuses(testnet.get_layout()), sleep(FAULT_DELAY));
    match fault {
        Fault::None => {}
        Fault::LeaderCrash => {
            let leader = statuses.iter().flatten().find_map(|status| status.leader);
            testnet.kill_validators(&[leader.unwrap_or(ValidatorIndex(0))]).unwrap();
        }
        Fault::ClusterRestart => {
            testnet
                .kill_validators(&Vec::from_iter(testnet.get_layout().iter_validators()))
                .unwrap();
            testnet.start_all(&Launcher::new(PROGRAM, ["node", "start", "--config"])).unwrap();
        }
    }
}

async fn race_controls(exchange: &Exchange, testnet: &mut Testnet, fault: Fault, has_halt: bool) {
    let Exchange { client, operator } = exchange;
    let (owners, bidders): (Vec<_>, Vec<_>) =
        join_all((0..5).map(|_| exchange.create_bidder())).await.into_iter().unzip();
    let (recipient, recovered) = (bidders[0].account, bidders[4].account);
    exchange.apply_operation(operator, Operation::FreezeAccount { account: recovered }).await;
    let distant = create_creation(read_system_time_ms().add_ms(3_600_000));
    while exchange.commit_operation(operator, distant.clone()).await.result == SealingKeyUnavailable
    {
    }

    let start_ms = read_system_time_ms().add_ms(SETUP_MS);
    let create_auctions = |bidders| {
        join_all(CUTOFF_OFFSETS_MS.map(|ms| exchange.create_auction(start_ms.add_ms(ms), bidders)))
    };
    let (revoked_ids, cancelled_ids, postponed_ids) = tokio::join!(
        create_auctions(&bidders[..4]),
        create_auctions(&bidders[..1]),
        create_auctions(&bidders[..1])
    );

    let (new_key, cutoff_ms) =
        (PrivateKey::generate().get_public_key(), start_ms.add_ms(POSTPONED_OFFSET_MS));
    let issue = Operation::IssueMoney { recipient, amount_cents: 7, reference: "FW 1".into() };
    let naming = Operation::SetAccountName { account: recipient, name: "Bank".into() };
    let (chain_id, expiry_ms) = (client.get_context().chain_id, start_ms.add_ms(3_600_000));
    let proposal = OperationProposal::new(chain_id, operator.get_public_key(), expiry_ms, naming);
    let approvals = [proposal.sign_approval(operator)];
    let mut controls = vec![
        (operator, Operation::FreezeAccount { account: bidders[1].account }),
        (&owners[2], Operation::RemoveKey { public_key: bidders[2].get_public_key() }),
        (&owners[3], Operation::RotateKey { old_key: bidders[3].get_public_key(), new_key }),
        (operator, Operation::RecoverAccount { account: recovered, public_key: new_key }),
    ];
    controls.extend(has_halt.then_some((operator, Operation::HaltMarket {})));
    let commit = |operation| exchange.commit_operation(operator, operation);
    let cancel = |&auction_id| commit(Operation::CancelAuction { auction_id });
    let postpone = |&auction_id| commit(Operation::PostponeAuction { auction_id, cutoff_ms });
    let submit_proposal = |ms| {
        exchange.commit_transaction(proposal.create_transaction(&approvals, start_ms.add_ms(ms)))
    };
    sleep_until(start_ms.add_ms(CONTROL_OFFSET_MS)).await;
    let (controls, cancellations, postponements, issues, submissions, ()) = tokio::join!(
        join_all(controls.into_iter().map(|(key, control)| exchange.apply_operation(key, control))),
        join_all(cancelled_ids.iter().map(cancel)),
        join_all(postponed_ids.iter().map(postpone)),
        join_all([issue.clone(), issue.clone()].map(commit)),
        join_all([0, PROPOSAL_EXPIRY_STEP_MS].map(submit_proposal)),
        inject_fault(testnet, fault)
    );
    sleep_until(cutoff_ms).await;
    let mut halt = None;
    if has_halt {
        halt = Some([
            controls[4],
            exchange.apply_operation(operator, Operation::ResumeMarket {}).await,
        ]);
    }

    for id in revoked_ids {
        let history = exchange.audit_auction(id, halt).await;
        let is_late = |commit: Commit| commit.time_ms >= history.get_cutoff_at(commit);
        let are_counted = [
            true,
            !history.is_before_deadline(controls[0]),
            is_late(controls[1]),
            is_late(controls[2]),
        ];
        let expected = (0..4).map(|index| u64::from(are_counted[index]) << index).sum();
        assert_eq!(history.count_awarded_lots(), Some(expected), "{controls:?} {history:?}");
    }
    for (id, commit) in cancelled_ids.into_iter().zip(cancellations) {
        let history = exchange.audit_auction(id, halt).await;
        let expected = match history.is_before_deadline(commit) {
            true => (Applied, None, false),
            false => (CutoffTooNear, Some(1), true),
        };
        let is_opened = history.auction.opening_key.is_some();
        assert_eq!(
            (commit.result, history.count_awarded_lots(), is_opened),
            expected,
            "{history:?}"
        );
    }
    for (id, commit) in postponed_ids.into_iter().zip(postponements) {
        let mut history = exchange.audit_auction(id, halt).await;
        let is_own = |entry: &mut _| *entry == (commit.position.0, cutoff_ms);
        let is_moved = history.cutoffs.extract_if(.., is_own).count() == 1;
        assert_eq!(commit.result == Applied, is_moved, "{commit:?} {history:?}");
        assert_eq!(
            commit.result != CutoffTooNear,
            history.is_before_deadline(commit),
            "{history:?}"
        );
        assert!(!is_moved || history.auction.summary.cutoff_ms >= cutoff_ms, "{history:?}");
        assert_eq!(history.count_awarded_lots(), Some(1));
    }
    let count_applied =
        |commits: &[Commit]| commits.iter().filter(|it| it.result == Applied).count();
    assert_eq!(count_applied(&issues) + count_applied(&[commit(issue).await]), 1);
    assert_eq!(client.get_money_supply().await.unwrap().value.unwrap().issued_cents, 7);
    assert_eq!(count_applied(&submissions), 1);
    client.get_block_at(controls[3].time_ms.add_ms(RECOVERY_DELAY_MS)).await.unwrap();
    let profile = client.get_account_profile(recovered).await.unwrap().value.unwrap();
    assert_eq!(profile.keys, [AccountKey { public_key: new_key, scopes: None }]);
}

fn check_controls(fault: Fault) {
    std::thread::scope(|scope| {
        for has_halt in [false, true] {
            scope.spawn(move || run_exchange(fault, has_halt));
        }
    });
}

fn run_exchange(fault: Fault, has_halt: bool) {
    let (workspace, operator) = (Workspace::new(), PrivateKey::generate());
    let adjust_spec = |spec: &mut dalton_testnet::TestnetSpec| {
        spec.parameters.operator_controls =
            Some(OperatorControls { recovery_delay_ms: RECOVERY_DELAY_MS });
        spec.accounts.push(GenesisAccount {
            public_key: operator.get_public_key(),
            balance_cents: 10_000 * LOT_CENTS,
            roles: Roles {
                operator: true,
                auctioneer: true,
                issuer: true,
                recovery: true,
                ..Roles::NONE
            },
        });
    };
    let mut testnet = workspace.start_testnet_with(4, adjust_spec, |_| {});
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let layout = testnet.get_layout();
        let client = Client::new(layout.get_context().clone(), create_client_config(layout));
        let exchange = Exchange { client: client.unwrap(), operator };
        let race = Box::pin(race_controls(&exchange, &mut testnet, fault, has_halt));
        timeout(2 * TIMEOUT, race).await.unwrap();
    });
}

#[test]
fn controls_race_cutoffs() {
    check_controls(Fault::None);
}

#[test]
fn controls_race_cutoffs_and_a_leader_crash() {
    check_controls(Fault::LeaderCrash);
}

#[test]
fn controls_race_cutoffs_and_a_restart_of_all_validators() {
    check_controls(Fault::ClusterRestart);
}
