use std::sync::Arc;

use dalton_client::protocol::BlockOutcomes;
use dalton_client::protocol::*;
use dalton_client::*;
use dalton_types::*;
use futures_util::FutureExt;

use crate::mock::*;

const AUCTION_ID: AuctionId = AuctionId([7; 32]);
const SEALING_KEY: SealingKey = SealingKey([1; 48]);

/// Answers from the mock chain's events. A page of history has one block.
pub fn answer_query(mock: &Mock, query: Query) -> Option<Reply> {
    let blocks = mock.ledger.blocks.borrow();
    let get_block = |height: Height| blocks.get(height.0.checked_sub(1)? as usize);
    let content = match query {
        Query::State { query: query @ StateQuery::OpenBids { .. }, height } => {
            let bid = OpenBid { bid_id: 0, version: height.0 as u32, is_withdrawn: false };
            let answer = StateAnswer::OpenBids(vec![bid]);
            return Some(mock.sign_statement(Statement::State { query, height, answer }));
        }
        Query::State { query, height } => {
            let events =
                blocks.get(..height.0 as usize)?.iter().flat_map(|block| block.record.get_events());
            let auction = events.filter_map(LedgerEvent::get_auction).next_back();
            let answer = StateAnswer::SealedAuctions(auction.into_iter().copied().collect());
            return Some(mock.sign_statement(Statement::State { query, height, answer }));
        }
        Query::BlockContent { height, first_index: None } => {
            BlockContent::from_record(&get_block(height)?.record)
        }
        Query::BlockContent { height, first_index: Some(first_index) } => {
            select_transaction_page(get_block(height)?, first_index)
        }
        Query::AuctionHistory { auction_id, last_height } => {
            BlockContent::from_auction(get_block(last_height?)?, auction_id)
        }
        Query::AuctionOutcome { auction_id, final_height, bidder } => {
            let load_block = async |height| {
                let content = BlockContent::from_record(&get_block(height).unwrap().record);
                Ok(BlockOutcomes::new(content).into())
            };
            let outcome = read_auction_outcome(auction_id, final_height?, bidder, load_block);
            outcome.now_or_never()?.ok()?
        }
        _ => return None,
    };
    Some(Reply::BlockContents(vec![content]))
}

fn create_auction(phase: AuctionPhase, last_activity_height: u64) -> Box<SealedAuction> {
    // Zero bytes decode to an auction with every term at its first value.
    let mut auction: SealedAuction =
        borsh::BorshDeserialize::deserialize(&mut &[0; 1000][..]).unwrap();
    auction.summary.id = AUCTION_ID;
    let last_activity_height = Height(last_activity_height);
    Box::new(SealedAuction { phase, last_activity_height, sealing_key: SEALING_KEY, ..auction })
}

fn commit_activity(
    cluster: &Cluster,
    previous: Option<u64>,
    bid_count: u32,
    event: Option<LedgerEvent>,
) {
    let (chain, tip) = (&cluster.ledger.chain, cluster.ledger.get_tip());
    let sign_bid = |bid_id| {
        let bid = Operation::Bid {
            auction_id: AUCTION_ID,
            bid_id,
            version: 1,
            payload: vec![0; MAX_BID_PAYLOAD_BYTES],
        };
        Transaction::create(&chain.account_keys[0], chain.context.chain_id, tip.time_ms, bid)
    };
    // The last bid stands for a refusal that the auction does not record.
    let transactions: Vec<_> =
        (0..=bid_count).map(sign_bid).chain([cluster.sign_transfer(1000)]).collect();
    let activity = LedgerEvent::AuctionActivity {
        auction_id: AUCTION_ID,
        previous_height: previous.map(Height),
        new_event_count: bid_count,
    };
    let batches = vec![chain.create_batch(0, tip.time_ms, &transactions)];
    let events = event.into_iter().chain([activity]).collect();
    let block = Arc::new(chain.commit_block_with_events(&tip, batches, events));
    cluster.ledger.blocks.send_modify(|blocks| blocks.push(block));
}

/// Commits the creation at height 1 and two bids at height 3.
fn open_auction(cluster: &Cluster) {
    let auction = create_auction(AuctionPhase::Open, 1);
    commit_activity(cluster, None, 0, Some(LedgerEvent::AuctionCreated { auction }));
    cluster.ledger.commit_empty_blocks(1);
    commit_activity(cluster, Some(1), 2, None);
}

/// Commits one settlement at each of heights 4 and 5, and the result at height 6.
fn settle_auction(cluster: &Cluster) {
    for index in 0..2 {
        let settlement = BidderSettlement {
            auction_id: AUCTION_ID,
            bidder: PublicKey([index; 32]),
            limits: BidderLimits::default(),
            bids: Vec::new(),
            first_loan_index: 0,
        };
        let event = LedgerEvent::BidderSettled { settlement };
        commit_activity(cluster, Some(3 + u64::from(index)), 0, Some(event));
    }
    let result = AuctionResult {
        stop_out_rate_ppm: None,
        total_awarded_cents: 0,
        proration: Proration::LargestRemainder,
        award_count: 0,
        bidder_count: 2,
        valid_bid_count: 0,
        valid_bid_cents: 0,
    };
    let phase = AuctionPhase::Settled { height: Height(6), time_ms: START_TIME_MS, result };
    let mut auction = create_auction(phase, 6);
    auction.summary.events_hash = Digest(AUCTION_ID.0);
    let bids = BlockContent::from_auction(&cluster.ledger.blocks.borrow()[2], AUCTION_ID);
    for proven in &bids.transactions {
        auction.summary.record_event(proven.inclusion.entry, bids.get_header().time_ms);
    }
    let event = LedgerEvent::AuctionFinished { auction };
    commit_activity(cluster, Some(5), 0, Some(event));
}

fn rewrite_contents(rewrite: fn(&mut Vec<BlockContent>)) -> Fault {
    Fault::rewrite_replies(move |_, reply| {
        if let Reply::BlockContents(contents) = reply {
            rewrite(contents);
        }
    })
}

#[tokio::test]
async fn a_sealing_key_from_one_validator_is_not_used() {
    let false_key = SealingKey([2; 48]);
    let replace_key = Fault::rewrite_replies(move |mock, reply| {
        if let Reply::Signed(signed) = reply
            && let Statement::State { answer: StateAnswer::SealedAuctions(auctions), .. } =
                &mut signed.statement
        {
            auctions[0].sealing_key = false_key;
            *reply = mock.sign_statement(signed.statement.clone());
        }
    });
    let cluster = Cluster::start_with_faulty_entry(replace_key.clone()).await;
    open_auction(&cluster);
    let get_key = async || {
        let state = cluster.create_client().get_sealed_auction(AUCTION_ID).await;
        state.unwrap().value.unwrap().sealing_key
    };
    assert_eq!(get_key().await, SEALING_KEY);
    cluster.set_all_faults(replace_key);
    assert_eq!(get_key().await, false_key);
}

#[tokio::test]
async fn a_validator_cannot_withhold_a_bid_a_block_or_an_event() {
    let rewrites: [fn(&mut Vec<BlockContent>); 7] = [
        |contents| contents[0].retain_events(|event| !event.is_private()),
        |contents| contents[0].transactions.clear(),
        |contents| drop(contents[0].transactions.pop()),
        |contents| contents[0].transactions.reverse(),
        |contents| contents[0].events = None,
        |contents| contents.push(contents[0].clone()),
        Vec::clear,
    ];
    for rewrite in rewrites {
        let cluster = Cluster::start_with_faulty_entry(rewrite_contents(rewrite)).await;
        open_auction(&cluster);
        settle_auction(&cluster);
        let blocks = cluster.create_client().get_auction_history(AUCTION_ID).await.unwrap();
        let describe_block =
            |block: &BlockContent| (block.get_header().height.0, block.transactions.len());
        let found: Vec<_> = blocks.iter().map(describe_block).collect();
        assert_eq!(found, [(1, 0), (3, 2), (4, 0), (5, 0), (6, 0)]);
        assert_eq!(blocks[1].transactions[0].inclusion.index, 0);

        let settlements = cluster.create_client().list_settlements(AUCTION_ID).await.unwrap();
        let heights: Vec<_> = settlements.iter().map(|found| found.block.header.height.0).collect();
        assert_eq!(heights, [4, 5]);
        settlements[0].verify(&cluster.ledger.chain.context).unwrap();
    }
}

#[tokio::test]
async fn a_validator_cannot_deny_a_settlement() {
    let deny_settlement = Fault::rewrite_replies(|mock, reply| {
        if let Reply::BlockContents(_) = reply {
            let (auction_id, final_height) = (AUCTION_ID, Some(Height(6)));
            *reply = answer_query(
                mock,
                Query::AuctionOutcome { auction_id, final_height, bidder: None },
            )
            .unwrap();
        }
    });
    let cluster = Cluster::start_with_faulty_entry(deny_settlement).await;
    open_auction(&cluster);
    settle_auction(&cluster);
    for (bidder, expected) in [(0, Some(4)), (1, Some(5)), (2, None)] {
        let found =
            cluster.create_client().get_settlement(AUCTION_ID, PublicKey([bidder; 32])).await;
        assert_eq!(found.unwrap().map(|certificate| certificate.block.header.height.0), expected);
    }
}

#[tokio::test]
async fn a_validator_cannot_replace_a_bid_by_an_unrecorded_refusal() {
    let replace_bid = Fault::rewrite_replies(|mock, reply| {
        if let Reply::BlockContents(contents) = reply
            && contents[0].get_header().height == Height(3)
        {
            contents[0] = BlockContent::from_range(&mock.ledger.blocks.borrow()[2], 1..3);
        }
    });
    let cluster = Cluster::start_with_faulty_entry(replace_bid).await;
    open_auction(&cluster);
    settle_auction(&cluster);
    let blocks = cluster.create_client().get_auction_history(AUCTION_ID).await.unwrap();
    assert!(blocks[1].transactions.iter().map(|proven| proven.inclusion.index).eq(0..2));
}

#[tokio::test]
async fn a_large_block_is_read_in_complete_pages() {
    let cluster = Cluster::start_with_faulty_entry(rewrite_contents(|contents| {
        drop(contents[0].transactions.pop())
    }))
    .await;
    commit_activity(&cluster, None, MAX_TRANSACTIONS_PER_REPLY + 1, None);
    let content = cluster.create_client().get_block_content(Height(1), true).await.unwrap();
    let indexes = content.transactions.iter().map(|proven| proven.inclusion.index);
    assert!(indexes.eq(0..MAX_TRANSACTIONS_PER_REPLY + 3));
    let load_block = async |_| Ok(cluster.ledger.blocks.borrow()[0].clone());
    let history = read_auction_history(AUCTION_ID, Height(1), load_block).await.unwrap();
    assert!(history[0].transactions.is_empty());
}

#[tokio::test]
async fn waiting_returns_the_certified_result() {
    let cluster = Cluster::start(&[1; 4]).await;
    open_auction(&cluster);
    let client = cluster.create_client();
    let unfinished = client.get_auction_result(AUCTION_ID).await;
    assert_eq!(unfinished, Err(LookupError::UnfinishedAuction(AUCTION_ID)));
    let connection_count = cluster.mocks[0].get_connection_count();
    let settle_once_streaming = async {
        wait_until(|| cluster.mocks[0].get_connection_count() > connection_count).await;
        settle_auction(&cluster);
    };
    let waiting = await_with_timeout(client.wait_for_auction_result(AUCTION_ID));
    let certificate = tokio::join!(waiting, settle_once_streaming).0.unwrap();
    certificate.verify(client.get_context()).unwrap();
    assert_eq!(certificate.block.header.height, Height(6));
    assert_eq!(client.get_auction_result(AUCTION_ID).await, Ok(certificate));
}

#[tokio::test]
async fn waiting_for_a_result_ends_only_when_the_cluster_stops_answering() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.config.lookup_timeout = std::time::Duration::from_secs(3);
    open_auction(&cluster);
    let client = cluster.create_client();
    let mut wait = std::pin::pin!(client.wait_for_auction_result(AUCTION_ID));
    assert!(tokio::time::timeout(2 * cluster.config.lookup_timeout, &mut wait).await.is_err());
    cluster.set_all_faults(Fault::Silence);
    let result = await_with_timeout(wait).await;
    assert!(matches!(result, Err(LookupError::TimedOut { .. })), "{result:?}");
}

#[tokio::test]
async fn an_auction_and_its_bids_are_read_at_one_height() {
    let cluster = Cluster::start(&[1]).await;
    open_auction(&cluster);
    cluster.set_all_faults(Fault::rewrite_replies(|mock, _| mock.ledger.commit_empty_blocks(1)));
    let (state, bids) = cluster
        .create_client()
        .get_auction_with_bids(AUCTION_ID, PublicKey([0; 32]))
        .await
        .unwrap();
    assert_eq!(u64::from(bids[0].version), state.height.0);
}

#[tokio::test]
async fn a_validator_cannot_withhold_a_revocation() {
    let omit_revocations = rewrite_contents(|contents| {
        contents[0].retain_events(|event| event.get_revocation().is_none())
    });
    let cluster = Cluster::start_with_faulty_entry(omit_revocations).await;
    let auction = create_auction(AuctionPhase::Open, 1);
    commit_activity(&cluster, None, 0, Some(LedgerEvent::AuctionCreated { auction }));
    let (auction_id, bidder) = (AUCTION_ID, PublicKey([1; 32]));
    let revocation =
        BidRevocation { auction_id, bidder, event_count: 0, bid_ids: vec![0], has_ladder: false };
    let reason = VoidReason::Cancelled;
    let phase = AuctionPhase::Voided { height: Height(3), time_ms: START_TIME_MS, reason };
    let mut auction = create_auction(phase, 3);
    auction.summary.events_hash = Digest(AUCTION_ID.0);
    auction.summary.record_revocation(RulesVersion::CURRENT);
    commit_activity(&cluster, Some(1), 0, Some(LedgerEvent::BidsRevoked { revocation }));
    commit_activity(&cluster, Some(2), 0, Some(LedgerEvent::AuctionFinished { auction }));
    let blocks = cluster.create_client().get_auction_history(AUCTION_ID).await.unwrap();
    assert_eq!(blocks[1].iter_revocations(AUCTION_ID).count(), 1);
}

/// Each query commits a block, and from height 2 on the earliest cutoff is the latest one.
#[tokio::test]
async fn list_has_an_auction_whose_cutoff_moves_between_two_pages() {
    const AUCTION_COUNT: u8 = PAGE_LENGTH as u8 + 10;
    let cluster = Cluster::start(&[1; 4]).await;
    cluster.ledger.commit_empty_blocks(1);
    cluster.set_all_faults(Fault::rewrite_replies(|mock, reply| {
        if let Reply::Signed(signed) = reply
            && let Statement::State { query, height, .. } = signed.statement
            && let StateQuery::SealedAuctions { after } = query
        {
            let mut auctions = Vec::from_iter((0..AUCTION_COUNT).map(|index| {
                let mut auction = *create_auction(AuctionPhase::Open, 1);
                let is_moved = index == 0 && height > Height(1);
                auction.summary.id = AuctionId([index; 32]);
                auction.summary.cutoff_ms = Timestamp(if is_moved { 1000 } else { index.into() });
                auction
            }));
            auctions.sort_by_key(|auction| std::cmp::Reverse(auction.summary.cutoff_ms));
            auctions.retain(|it| after.is_none_or(|after| it.summary.cutoff_ms < after.cutoff_ms));
            auctions.truncate(PAGE_LENGTH);
            mock.ledger.commit_empty_blocks(1);
            let answer = StateAnswer::SealedAuctions(auctions);
            *reply = mock.sign_statement(Statement::State { query, height, answer });
        }
    }));
    let auctions = cluster.create_client().list_all_sealed_auctions().await.unwrap();
    assert_eq!(auctions.len(), usize::from(AUCTION_COUNT));
}

#[tokio::test]
async fn a_settlement_lookup_holds_one_block_and_stops_at_the_bidder() {
    let cluster = Cluster::start(&[1]).await;
    open_auction(&cluster);
    settle_auction(&cluster);
    let blocks = cluster.ledger.blocks.borrow().clone();
    let get_content =
        |height: Height| BlockContent::from_record(&blocks[height.0 as usize - 1].record);
    // Bidder 2 has no settlement, so it gets the result.
    for (bidder_byte, expected_height, expected_load_count) in [(0, 4, 3), (1, 5, 2), (2, 6, 3)] {
        let loaded = std::cell::RefCell::new(Vec::<std::sync::Weak<_>>::new());
        let load_block = async |height| {
            assert!(loaded.borrow().iter().all(|block| block.strong_count() == 0));
            let block = Arc::new(BlockOutcomes::new(get_content(height)));
            loaded.borrow_mut().push(Arc::downgrade(&block));
            Ok(block)
        };
        let bidder = Some(PublicKey([bidder_byte; 32]));
        let outcome = read_auction_outcome(AUCTION_ID, Height(6), bidder, load_block).await;
        let mut expected = get_content(Height(expected_height));
        expected.retain_events(|event| {
            event.is_outcome_of(AUCTION_ID, bidder) || event.is_result_of(AUCTION_ID)
        });
        assert_eq!((outcome, loaded.borrow().len()), (Ok(expected), expected_load_count));
    }
}
