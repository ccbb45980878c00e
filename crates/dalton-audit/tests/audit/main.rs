//! Audit files of auctions that a real ledger ran, intact and changed.

mod chain;
mod ladders;

use std::io::Read;
use std::sync::{Arc, LazyLock};

use dalton_auction::AuditError;
use dalton_audit::*;
use dalton_types::testing::TestChain;
use dalton_types::*;

use crate::chain::{AuctionChain, LOT_CENTS};

/// Indexes in the file's blocks.
const BID_BLOCK: usize = 1;
const AMENDMENT_BLOCK: usize = 2;

fn collect_bids() -> AuctionChain {
    let mut chain = AuctionChain::new(4, 4, 10, 3000);
    let auction_id = chain.auction_id;
    chain.add_bids(1, &[(0, 1, 6, 42_000), (1, 1, 1, 42_001)]);
    chain.add_operation(
        1,
        Operation::RegisterAccount { public_key: PublicKey::ZERO, roles: Roles::default() },
    );
    chain.add_bids(2, &[(0, 1, 9, 42_500), (1, 1, 9, 40_000)]);
    chain.add_operation(
        3,
        Operation::Bid { auction_id, bid_id: 0, version: 1, payload: b"=1+1".into() },
    );
    chain.commit_block();
    chain.commit_block();
    chain.add_bids(2, &[(0, 2, 8, 42_150), (0, 2, 1, 42_150)]);
    chain.add_operation(2, Operation::WithdrawBid { auction_id, bid_id: 1, version: 2 });
    chain.pass_cutoff();
    chain.add_bids(4, &[(0, 1, 10, 10_000)]);
    chain
}

static SETTLED: LazyLock<(AuctionChain, AuditFile)> = LazyLock::new(|| {
    let mut chain = collect_bids();
    chain.add_opening_key();
    let file = chain.export_audit_file();
    (chain, file)
});

fn verify_changed(change_file: impl FnOnce(&mut AuditFile)) -> Result<Audit, AuditFileError> {
    let mut file = SETTLED.1.clone();
    change_file(&mut file);
    verify_bytes(&file.to_bytes())
}

/// Requires the same verdict in memory and from a stream.
fn verify_bytes(bytes: &[u8]) -> Result<Audit, AuditFileError> {
    let context = &SETTLED.0.chain.context;
    let expected = AuditFile::from_bytes(bytes).and_then(|file| file.verify(context.clone()));
    let result = verify_stream(bytes, context.clone()).unwrap();
    assert_eq!(result.as_ref().ok(), expected.as_ref().ok());
    result
}

#[track_caller]
fn assert_rejected(expected_cause: &str, change_file: impl FnOnce(&mut AuditFile)) {
    let message = verify_changed(change_file).unwrap_err().to_string();
    assert!(message.contains(expected_cause), "{message:?} lacks {expected_cause:?}");
}

/// Gives the block a valid certificate for a changed header, as a dishonest quorum could.
fn recertify_header(block: &mut BlockContent, change_header: impl FnOnce(&mut BlockHeader)) {
    let mut header = block.get_header().clone();
    change_header(&mut header);
    block.certified = SETTLED.0.certify_header(header);
}

fn recertify_events(block: &mut BlockContent, change_events: impl FnOnce(&mut Vec<LedgerEvent>)) {
    let mut events = block.get_events().to_vec();
    change_events(&mut events);
    let (hash, events) = BlockEvents::commit_events(Digest::ZERO, events, None);
    block.events = events;
    recertify_header(block, |header| header.state_changes_hash = hash);
}

fn verify_with_false_events(change_event: impl Fn(&mut LedgerEvent)) -> AuditFileError {
    let change_block =
        |block| recertify_events(block, |events| events.iter_mut().for_each(&change_event));
    let mut blocks = SETTLED.1.blocks.clone();
    blocks.iter_mut().for_each(change_block);
    verify_changed(|file| file.blocks = blocks).unwrap_err()
}

#[test]
fn the_book_has_every_event_with_its_status_and_award() {
    use EventStatus::*;
    let audit = verify_changed(|_| {}).unwrap();
    let statuses: Vec<_> = audit.book.iter().map(|entry| entry.outcome.status).collect();
    let expected_statuses = [
        Valid,
        InvalidRateTick,
        Superseded,
        Withdrawn,
        MalformedPayload,
        Valid,
        StaleVersion,
        WithdrawalApplied,
        Late,
    ];
    assert_eq!(statuses, expected_statuses);
    let awards: Vec<_> = audit.book.iter().filter_map(|entry| entry.outcome.award).collect();
    let create_award =
        |lot_count| BidAward { amount_cents: lot_count * LOT_CENTS, rate_ppm: 42_150 };
    assert_eq!(awards, [6, 4].map(create_award));
    assert_eq!((audit.book[2].height, audit.book[2].index), (Height(3), 3));
    assert_eq!(audit.signed_timestamp_count, 4 * audit.block_count);
    assert!(audit.block_count < SETTLED.0.blocks.len() / 2);
}

#[test]
fn a_voided_auction_has_a_complete_book_and_no_opened_bid() {
    let mut chain = collect_bids();
    let audit = chain.export_audit_file().verify(chain.chain.context.clone()).unwrap();
    assert!(matches!(audit.auction.phase, AuctionPhase::Voided { .. }));
    assert_eq!(audit.book.len(), 9);
    assert!(audit.book.iter().all(|entry| entry.outcome.content.is_none()));
}

#[test]
fn a_repeated_proposal_is_no_event_of_its_auction() {
    let mut chain = AuctionChain::new(4, 1, 10, 3000);
    let withdrawal = Operation::WithdrawBid { auction_id: chain.auction_id, bid_id: 0, version: 2 };
    chain.add_repeated_proposal(1, withdrawal);
    chain.add_bids(1, &[(0, 1, 6, 42_000)]);
    chain.commit_block();
    let results = &chain.blocks.last().unwrap().record.results;
    assert_eq!(results[1], Some(TransactionResult::ProposalAlreadyExecuted));
    chain.pass_cutoff();
    chain.add_opening_key();
    let audit = chain.export_audit_file().verify(chain.chain.context.clone()).unwrap();
    assert_eq!(audit.book.len(), 2);
    assert_eq!(audit.book[1].outcome.status, EventStatus::StaleVersion);
}

#[test]
fn refused_bids_are_hashes_and_their_number_is_bounded() {
    let mut chain = AuctionChain::new(4, 1, 10, 3000);
    let auction_id = chain.auction_id;
    // The auctioneer is not eligible.
    let add_refusals = |chain: &mut AuctionChain, bid_count, payload_bytes| {
        let bid = Operation::Bid {
            auction_id,
            bid_id: 0,
            version: 1,
            payload: vec![0xab; payload_bytes],
        };
        (0..bid_count).for_each(|_| _ = chain.add_operation(0, bid.clone()));
    };
    add_refusals(&mut chain, 4, MAX_BID_PAYLOAD_BYTES);
    for _ in 0..MAX_RECORDED_REFUSALS / 2048 {
        chain.commit_block();
        add_refusals(&mut chain, 2048, 0);
    }
    chain.add_bids(1, &[(0, 1, 6, 42_000)]);
    chain.commit_block();
    add_refusals(&mut chain, 1, 0);
    chain.pass_cutoff();
    chain.add_opening_key();
    let bytes = chain.export_audit_file().to_bytes();
    assert!(!bytes.windows(32).any(|window| window == [0xab; 32]));
    assert!(bytes.len() < 8 << 20, "the file has {} bytes", bytes.len());
    let audit = AuditFile::from_bytes(&bytes).unwrap().verify(chain.chain.context).unwrap();
    assert_eq!(audit.book.len() as u64, MAX_RECORDED_REFUSALS + 1);
    assert!(audit.book.last().unwrap().outcome.award.is_some());
    assert!(!audit.auction.records_refusals());
}

#[test]
fn a_refused_bid_cannot_be_omitted_or_added_nor_an_accepted_one_reduced_to_its_hash() {
    assert_eq!(SETTLED.1.refused_bids.len(), 2);
    assert_rejected("are given", |file| drop(file.refused_bids.pop()));
    assert_rejected("out of order", |file| file.refused_bids.push(file.refused_bids[0].clone()));
    assert_rejected("content of transaction", |file| {
        let block = &mut file.blocks[BID_BLOCK];
        let (height, inclusion) =
            (block.get_header().height, block.transactions.remove(0).inclusion);
        file.refused_bids.insert(0, RefusedBid { height, inclusion });
    });
}

#[test]
fn omitting_any_block_or_transaction_fails() {
    for (index, block) in SETTLED.1.blocks.iter().enumerate() {
        let is_last = index + 1 == SETTLED.1.blocks.len();
        let expected_cause = if is_last { "the auction's result" } else { "one is missing" };
        assert_rejected(expected_cause, |file| drop(file.blocks.remove(index)));
        assert_rejected("events do not match", |file| file.blocks[index].events = None);
        for position in 0..block.transactions.len() {
            assert_rejected("are given", |file| {
                drop(file.blocks[index].transactions.remove(position))
            });
        }
    }
    assert_rejected("the auction's result", |file| file.blocks.clear());
}

#[test]
fn repeating_reordering_or_substituting_fails() {
    assert_rejected("misplaced", |file| file.blocks.swap(BID_BLOCK, AMENDMENT_BLOCK));
    assert_rejected("misplaced", |file| file.blocks.push(file.blocks.last().unwrap().clone()));
    assert_rejected("out of order", |file| file.blocks[BID_BLOCK].transactions.swap(0, 1));
    assert_rejected("repeated", |file| {
        let transactions = &mut file.blocks[BID_BLOCK].transactions;
        transactions[1] = transactions[0].clone();
    });
    assert_rejected("not an event of the auction", |file| {
        let foreign = BlockContent::from_range(&SETTLED.0.blocks[2], 2..3).transactions.remove(0);
        file.blocks[BID_BLOCK].transactions[2] = foreign;
    });
    assert_rejected("not the certified one", |file| {
        let transaction = file.blocks[AMENDMENT_BLOCK].transactions[0].transaction.clone();
        file.blocks[BID_BLOCK].transactions[0].transaction = transaction;
    });
    assert_rejected("no activity", |file| file.auction_id = AuctionId::ZERO);
    let other_context = TestChain::new(&[1; 5], 1).context;
    assert!(matches!(SETTLED.1.verify(other_context), Err(AuditFileError::WrongChain { .. })));
}

#[test]
fn stream_is_verified_block_by_block_and_a_read_error_is_no_verdict() {
    struct FailingReader;
    impl Read for FailingReader {
        fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
            Err(std::io::Error::other("injected read error"))
        }
    }
    let verify_prefix = |file: &AuditFile| {
        let bytes = file.to_bytes();
        let reader = bytes[..bytes.len() - 1].chain(FailingReader);
        verify_stream(reader, SETTLED.0.chain.context.clone())
    };
    let mut file = SETTLED.1.clone();
    assert_eq!(verify_prefix(&file).unwrap_err().to_string(), "injected read error");
    file.blocks[BID_BLOCK].events = None;
    assert!(matches!(verify_prefix(&file), Ok(Err(AuditFileError::InvalidBlock { .. }))));
}

#[test]
fn changing_any_byte_fails() {
    let bytes = SETTLED.1.to_bytes();
    // A stride below the size of every hash, key, signature and time reaches each of them.
    for index in (0..bytes.len()).step_by(7) {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        assert!(verify_bytes(&changed).is_err(), "byte {index} is not verified");
    }
    assert!(matches!(verify_bytes(&bytes[..bytes.len() - 1]), Err(AuditFileError::Malformed(_))));
    assert!(matches!(
        verify_bytes(&[&bytes[..], &[0]].concat()),
        Err(AuditFileError::Malformed(_))
    ));
    assert_eq!(AuditFile::from_bytes(b"daltonau\x03"), Err(AuditFileError::UnsupportedVersion(3)));
}

#[test]
fn a_quorum_cannot_certify_a_time_other_than_the_median() {
    assert_rejected("does not follow from the time votes", |file| {
        recertify_header(&mut file.blocks[BID_BLOCK], |header| header.time_ms.0 -= 1);
    });
    assert_rejected("invalid time votes", |file| {
        let block = &mut file.blocks[BID_BLOCK];
        Arc::make_mut(&mut block.time_votes).quorum.votes.truncate(2);
        let hash = block.time_votes.get_hash();
        recertify_header(block, |header| header.time_votes_hash = hash);
    });
}

#[test]
fn a_quorum_cannot_certify_a_false_decryption_award_or_result() {
    let settlement_changes: [fn(&mut BidOutcome); 3] = [
        |bid| bid.content.iter_mut().for_each(|content| content.amount_cents += LOT_CENTS),
        |bid| bid.award.iter_mut().for_each(|award| award.amount_cents -= LOT_CENTS),
        |bid| bid.status = EventStatus::Valid,
    ];
    for change_bid in settlement_changes {
        let error = verify_with_false_events(|event| {
            if let LedgerEvent::BidderSettled { settlement } = event {
                change_bid(&mut settlement.bids[0]);
            }
        });
        assert!(matches!(error, AuditFileError::WrongOutcome(AuditError::WrongSettlement(_))));
    }
    type Change = fn(&mut SealedAuction);
    let auction_changes: [(&str, Change); 3] = [
        ("opening key", |auction| {
            auction.sealing_key = dalton_sealing::testing::TestSealingKey::new(2).key
        }),
        ("events_hash", |auction| auction.summary.events_hash = Digest::ZERO),
        ("the bids give", |auction| {
            if let AuctionPhase::Settled { result, .. } = &mut auction.phase {
                result.stop_out_rate_ppm = Some(42_200);
            }
        }),
    ];
    for (expected_cause, change_auction) in auction_changes {
        let error = verify_with_false_events(|event| {
            if let LedgerEvent::AuctionFinished { auction } = event {
                change_auction(auction);
            }
        });
        assert!(error.to_string().contains(expected_cause), "{error}");
    }
}

#[test]
fn an_event_certificate_proves_only_its_own_event() {
    let context = &SETTLED.0.chain.context;
    let (block, chain) =
        (SETTLED.1.blocks.last().unwrap(), ConfigurationChain::new(context.clone()));
    let certificates = block.certify_events(&chain, |_| true).unwrap();
    assert!(certificates.len() > 2);
    for (certificate, other) in certificates.iter().zip(certificates.iter().cycle().skip(1)) {
        assert_eq!(certificate.verify(context), Ok(()));
        let mut changed = certificate.clone();
        changed.event_proof.event = other.get_event().clone();
        assert_eq!(
            changed.verify(context),
            Err(CertificateError::InvalidEventProof(changed.event_proof.index))
        );
        let moved = EventCertificate {
            block: SETTLED.1.blocks[0].certified.clone(),
            ..certificate.clone()
        };
        assert!(moved.verify(context).is_err());
    }
}

#[test]
fn a_record_keeps_its_events_and_none_can_be_removed() {
    let chain_id = SETTLED.1.chain_id;
    for block in &SETTLED.0.blocks {
        let record: BlockRecord = decode(&encode(&block.record)).unwrap();
        assert_eq!(record, block.record);
        assert!(
            CommittedBlock::assemble(chain_id, record.clone(), block.batches.clone()).is_some()
        );
        let stripped = BlockRecord { events: None, ..record };
        let is_accepted =
            CommittedBlock::assemble(chain_id, stripped, block.batches.clone()).is_some();
        assert_eq!(is_accepted, block.record.get_events().is_empty());
    }
    let mut marked = Digest::ZERO;
    marked.0[..6].copy_from_slice(b"events");
    let (state_changes_hash, events) = BlockEvents::commit_events(marked, Vec::new(), None);
    let header =
        BlockHeader { state_changes_hash, ..SETTLED.0.chain.context.genesis_header.clone() };
    assert!(BlockEvents::matches_header(events.as_deref(), &header));
}

/// A failure here means that a format changed, which needs a new version number.
#[test]
fn the_vectors_verify() {
    let vectors: serde_json::Value = serde_json::from_str(include_str!("../vectors.json")).unwrap();
    let decode_hex = |value: &serde_json::Value| hex::decode(value.as_str().unwrap()).unwrap();
    let genesis: Genesis = serde_json::from_value(vectors["genesis"].clone()).unwrap();
    let context = Arc::new(genesis.create_context().unwrap());
    let file = AuditFile::from_bytes(&decode_hex(&vectors["audit_file"])).unwrap();
    let book = file.verify(context.clone()).unwrap().book;
    let statuses: Vec<_> = book.iter().map(|entry| entry.outcome.status).collect();
    assert_eq!(serde_json::json!(statuses), vectors["statuses"]);
    for vector in vectors["certificates"].as_array().unwrap() {
        let certificate: EventCertificate = decode(&decode_hex(&vector["encoding"])).unwrap();
        assert_eq!(certificate.verify(&context), Ok(()));
        assert_eq!(serde_json::json!(certificate), vector["json"]);
    }
}

#[test]
fn a_proof_shows_no_hash_against_which_another_event_can_be_guessed() {
    let blocks = SETTLED.1.blocks.iter().filter(|block| block.get_events().len() > 1);
    let mut proof_count = 0;
    for events in blocks.filter_map(|block| block.events.as_ref()) {
        let guesses = Vec::from_iter(
            events.get_events().chunks(1).map(|event| MerkleTree::new(event).get_root()),
        );
        for proof in events.prove_events(|_| true) {
            assert!(!proof.path.iter().any(|hash| guesses.contains(hash)), "{proof:?}");
            proof_count += 1;
        }
    }
    assert!(proof_count > 2);
}

#[test]
fn a_selection_of_events_verifies_only_with_every_settlement() {
    let verify_selection = |is_selected: fn(&LedgerEvent) -> bool| {
        let mut file = SETTLED.1.clone();
        for block in &mut file.blocks {
            block.retain_events(is_selected);
            assert!(!BlockEvents::matches_header(block.events.as_deref(), block.get_header()));
        }
        AuditFile::from_bytes(&file.to_bytes())?.verify(SETTLED.0.chain.context.clone())
    };
    verify_selection(|_| true).unwrap();
    verify_selection(|event| !event.is_private()).unwrap_err();
}
