//! What each reader gets of one transaction with ladders for the auctions of two auctioneers.

use std::sync::Arc;
use std::time::Duration;

use dalton_client::protocol::{Query, Reply, StateAnswer, StateQuery, Statement};
use dalton_client::{NodeConnection, files};
use dalton_sealing::{BidSealer, SealedBid};
use dalton_types::{
    AuctionId, BidContent, Height, Ladder, Operation, Signer, TransactionResult, encode,
};
use tokio::runtime::Runtime;

use super::fixture::{describe_validator, start_archive, wait_for_archive};
use crate::support::{Workspace, get_text, restart_with_clock_offset};

fn contains_bytes(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

#[test]
fn auctioneer_reads_and_audits_only_the_ladders_that_its_own_auctions_applied() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let mut testnet = workspace.start_testnet_with(
        1,
        |spec| spec.parameters.operator_controls = Some(Default::default()),
        |config| config.read_access = None,
    );
    let context = testnet.get_layout().get_context().clone();
    let run_command = |command: &str| workspace.run_json(0, command);
    let load_key =
        |name| files::load_private_key(&workspace.get_path(&format!("{name}.key"))).unwrap();
    let send_query = |endpoint, reader, query| {
        runtime.block_on(async {
            let reader: Arc<dyn Signer> = Arc::new(load_key(reader));
            let connection =
                NodeConnection::open(context.clone(), endpoint, None, None, Some(reader));
            connection.await.unwrap().send_query(query).await.unwrap()
        })
    };
    for (name, roles) in [("bob", "none"), ("rival", "auctioneer"), ("auditor", "auditor")] {
        workspace.generate_key(&format!("{name}.key"));
        run_command(&format!("account register {name}.key --roles {roles} --key operator.key"));
    }
    let auctioneers = ["operator", "operator", "rival", "rival"];
    let sealers = auctioneers.map(|auctioneer| {
        let created = run_command(&format!(
            "auction create --key {auctioneer}.key --offering 30 --reserve-rate 9% --lot 10 \
             --maturity +30d --cutoff +1h --direction borrow"
        ));
        let id: AuctionId = get_text(&created["auction_id"]).parse().unwrap();
        let shown = run_command(&format!("auction show {id}"));
        let sealing_key = get_text(&shown["auction"]["sealing_key"]).parse().unwrap();
        BidSealer::new(&load_key("alice"), context.chain_id, id, &sealing_key).unwrap()
    });
    let steps = [30_000, 40_000].map(|it| BidContent { amount_cents: 1000, rate_ppm: Some(it) });
    let ladders = sealers.each_ref().map(|sealer| sealer.seal_ladder(1, &steps).unwrap());
    let ids = ladders.each_ref().map(|ladder| ladder.auction_id);
    let create_empty = |auction_id| Ladder { auction_id, version: 2, payload: Vec::new() };
    // The last ladder is stale, and one more names no auction.
    workspace.execute_operation("alice.key", Operation::from_ladders(vec![create_empty(ids[3])]));
    let all_ladders = [&ladders[..], &[create_empty(AuctionId([1; 32]))]].concat();
    let entry = workspace.execute_operation("alice.key", Operation::from_ladders(all_ladders));
    assert_eq!(entry.result, TransactionResult::BidInTime);
    let report = run_command(&format!("transaction get {} --key alice.key", entry.id));
    let height = Height(report["height"].as_u64().unwrap());

    let validator = describe_validator(&testnet).endpoint;
    let query =
        StateQuery::StoredBids { auction_id: ids[0], bidder: load_key("alice").get_account() };
    let reply = send_query(&validator, "alice", Query::State { query, height });
    let Reply::Signed(signed) = &reply else { panic!("{reply:?}") };
    let Statement::State { answer: StateAnswer::StoredBids(bids), .. } = &signed.statement else {
        panic!("{reply:?}")
    };
    assert_eq!(sealers[0].open_steps(SealedBid::from(&bids[0])), Some(steps.into()));

    restart_with_clock_offset(&mut testnet, Duration::from_secs(3601));
    let results = ids.map(|id| run_command(&format!("auction show {id} --wait")));
    let archive = start_archive(&workspace, &mut testnet).endpoint;
    let last_height =
        results.iter().map(|it| it["auction"]["phase"]["height"].as_u64().unwrap()).max();
    wait_for_archive(&workspace, "stored_height", Height(last_height.unwrap()));
    // An auction's id is public, so only the payloads show what a reader got.
    let list_disclosed = |bytes: &[u8]| {
        Vec::from_iter((0..4).filter(|&index| contains_bytes(bytes, &ladders[index].payload)))
    };
    for (endpoint, option) in
        [(&validator, String::new()), (&archive, format!("--archive {}", archive.address))]
    {
        for (reader, expected) in [
            ("alice", &[0, 1, 2, 3][..]),
            ("auditor", &[0, 1, 2, 3]),
            ("operator", &[0, 1]),
            ("rival", &[2]),
            ("bob", &[]),
        ] {
            let page = Query::BlockContent { height, first_index: Some(0) };
            for query in [Query::Transaction(entry.id), page] {
                let bytes = encode(&send_query(endpoint, reader, query));
                assert_eq!(list_disclosed(&bytes), expected, "{reader}, {query:?}, {endpoint}");
                // Only the transaction and its event `ladders_skipped` name the unknown auction.
                assert_eq!(contains_bytes(&bytes, &[1; 32]), expected.len() == 4);
            }
        }
        for (index, (id, auctioneer)) in ids.into_iter().zip(auctioneers).enumerate() {
            for reader in [auctioneer, "auditor"] {
                let name = format!("{reader}-{index}-{}.bin", option.len());
                run_command(&format!(
                    "auction audit {id} --output {name} --key {reader}.key {option}"
                ));
                let bytes = std::fs::read(workspace.get_path(&name)).unwrap();
                assert_eq!(list_disclosed(&bytes), Vec::from_iter((index < 3).then_some(index)));
                assert!(ids.iter().all(|other| contains_bytes(&bytes, &other.0) == (*other == id)));
            }
        }
    }
}
