//! The result and audit of an auction whose blocks only archives hold.

use dalton_audit::AuditFile;
use dalton_client::protocol::{ARCHIVE_INDEX, Query, QueryError, Reply};
use dalton_client::{Bid, LookupError, seal_bids};
use dalton_types::testing::create_auction_terms;
use dalton_types::{AuctionId, BidContent, Operation, Signer};

use super::{Fixture, RETAINED_HISTORY_SECONDS, VALIDATOR_COUNT};
use crate::harness::{await_with_timeout, commit_transaction, get_unix_time_ms, wait_until};

const CLOCK_STEP_MS: u64 = 1000 * (RETAINED_HISTORY_SECONDS as u64 + 60);

impl Fixture {
    pub async fn advance_clocks(&mut self) {
        (0..VALIDATOR_COUNT).for_each(|index| self.cluster.stop_node(index));
        for config in &mut self.cluster.configs {
            config.emulation.get_or_insert_default().source_clock.offset_ms += CLOCK_STEP_MS as f64;
        }
        self.cluster.start_nodes(0..VALIDATOR_COUNT).await;
        self.client = self.cluster.create_client();
    }

    async fn commit_operation(&self, sender: usize, operation: Operation) -> AuctionId {
        let key = &self.cluster.chain.account_keys[sender];
        let transaction = self.client.create_transaction(key, operation).await.unwrap();
        commit_transaction(&self.client, transaction).await.inclusion.entry.id.into()
    }
}

#[tokio::test]
async fn a_pruned_auction_is_audited_from_the_archives() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, false).await;
    let mut auction = None;
    wait_until(async || {
        let terms = create_auction_terms(get_unix_time_ms().add_ms(CLOCK_STEP_MS / 2)).into();
        let id = fixture.commit_operation(0, Operation::CreateAuction { terms }).await;
        auction = fixture.client.get_sealed_auction(id).await.unwrap().value;
        auction.is_some()
    })
    .await;
    let (auction, context) = (auction.unwrap(), fixture.cluster.chain.context.clone());
    let (auction_id, key) = (auction.summary.id, &fixture.cluster.chain.account_keys[1]);
    let (bidder, content) =
        (key.get_public_key(), BidContent { amount_cents: 500, rate_ppm: Some(10) });
    let bids = [Bid { bid_id: 0, version: 1, content }];
    fixture
        .commit_operation(1, seal_bids(key, context.chain_id, &auction, &bids).unwrap().remove(0))
        .await;
    fixture.advance_clocks().await;
    let result =
        await_with_timeout(fixture.client.wait_for_auction_result(auction_id)).await.unwrap();
    let height = result.block.header.height;
    for index in 0..VALIDATOR_COUNT {
        fixture.cluster.wait_for_height(index, height.add_blocks(3)).await;
    }
    fixture.advance_clocks().await;
    (0..2).for_each(|index| fixture.start_archive(index));
    for index in 0..VALIDATOR_COUNT {
        fixture.cluster.wait_for_status(index, |status| status.history_start > height).await;
    }

    let query = Query::AuctionHistory { auction_id, last_height: None };
    let reply = fixture.cluster.open_connection(0).await.send_query(query).await;
    assert_eq!(reply, Reply::Failed(QueryError::NotRetained));
    let address = fixture.archives[0].listener.local_addr().unwrap();
    let reply = fixture.cluster.connect_to(address, ARCHIVE_INDEX).await.send_query(query).await;
    let Reply::BlockContents(blocks) = reply else { panic!("found {reply:?}") };
    assert_eq!(blocks[0].get_header(), &result.block.header);

    let client = &fixture.client;
    let award = client.get_settlement(auction_id, bidder).await.unwrap().unwrap();
    award.verify(&context).unwrap();
    let blocks = client.get_auction_history(auction_id).await.unwrap();
    let file = AuditFile::new(&client.get_known_configurations(), auction_id, blocks).unwrap();
    assert_eq!(file.configurations.len(), 1);
    assert_eq!(file.verify(context).unwrap().book[0].outcome.content, Some(content));
    let unknown = client.get_auction_result(AuctionId::ZERO).await;
    assert_eq!(unknown, Err(LookupError::UnknownAuction(AuctionId::ZERO)));

    fixture.stop_archive(0);
    let pointer = fixture.get_path(&format!("a/auctions/{:02x}/{auction_id}", auction_id.0[0]));
    std::fs::remove_file(&pointer).unwrap();
    let store = fixture.open_store(0).await;
    store.find_auction_end(auction_id).await.unwrap_err();
    let catalog = std::fs::read(fixture.get_path("progress-0.auctions")).unwrap();
    store.load_auction_catalog(&catalog).unwrap();
    assert_eq!(store.find_auction_end(auction_id).await.unwrap(), height);
    assert_eq!(store.list_suspect_windows().len(), 1);
    fixture.start_archive(0);
    let reply = fixture.cluster.connect_to(address, ARCHIVE_INDEX).await.send_query(query).await;
    assert!(matches!(reply, Reply::BlockContents(_)), "{reply:?}");
    wait_until(async || pointer.exists()).await;
}
