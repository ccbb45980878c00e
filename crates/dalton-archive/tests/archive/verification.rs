//! Blocks that have a valid checksum in the archive, and break a rule of the chain.

use std::sync::Arc;

use dalton_archive::testing::append_blocks;
use dalton_archive::*;
use dalton_ledger::Ledger;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

use crate::support::*;

/// Archives `history` and an empty block after it, with `change` applied to its last block. The
/// changed header is certified again, unless `change` replaced the proof.
async fn archive_changed_block(
    mut history: History,
    change: impl FnOnce(&History, &mut BlockRecord),
) -> (History, TestStore, Archive) {
    let mut block = Arc::unwrap_or_clone(history.blocks.pop().unwrap());
    let original_proof = block.record.proof.clone();
    change(&history, &mut block.record);
    block.record.header.time_votes_hash = block.record.time_votes.get_hash();
    if block.record.proof == original_proof {
        block.record.proof = history.builder.sign_commit_proof(&block.record.header);
    }
    history.builder.last_header = block.record.header.clone();
    history.blocks.push(Arc::new(block));
    history.add_transfers(WINDOW_MS, 0);
    let store = TestStore::new();
    let archive = Archive::open_or_create(store.store.clone(), history.get_context(), WINDOW_MS);
    let archive = archive.await.unwrap();
    append_blocks(&archive, &history.blocks).await.unwrap();
    (history, store, archive)
}

fn create_short_history() -> History {
    let mut history = History::new();
    history.add_transfers(1000, 1);
    history.add_transfers(2000, 1);
    history
}

async fn assert_rejected(expected: &str, change: impl FnOnce(&History, &mut BlockRecord)) {
    let (history, _store, archive) = archive_changed_block(create_short_history(), change).await;
    let errors = run_scrub(&archive, Vec::new()).await.1;
    assert!(errors[0].contains("block 2") && errors[0].contains(expected), "{errors:?}");
    let (parent, record) = (&history.blocks[0].record.header, &history.blocks[1].record);
    assert!(verify_block(&archive.get_configurations(), parent, record).is_err());
}

/// Replaces the time votes with ones that list no batch.
fn replace_time_votes(history: &History, record: &mut BlockRecord, previous_close_ms: Timestamp) {
    let chain = &history.builder.chain;
    let votes = chain.sign_time_votes(previous_close_ms, record.header.time_ms, &[]);
    record.time_votes = Arc::new(TimeVoteSet::pack(&votes).into());
}

#[tokio::test]
async fn a_block_that_breaks_the_time_rule_is_rejected() {
    assert_rejected("its time votes give", |_, record| record.header.time_ms.0 += 1).await;
    assert_rejected("a quorum needs", |_, record| {
        Arc::make_mut(&mut record.time_votes).quorum.votes.pop();
    })
    .await;
    assert_rejected("signature is invalid", |_, record| {
        Arc::make_mut(&mut record.time_votes).quorum.votes[0].reading.previous_close_ms.0 -= 1;
    })
    .await;
    assert_rejected("not eligible", |history, record| {
        replace_time_votes(history, record, GENESIS_TIME_MS.add_ms(1500));
    })
    .await;
    assert_rejected("too little stake", |history, record| {
        replace_time_votes(history, record, GENESIS_TIME_MS);
    })
    .await;
}

#[tokio::test]
async fn a_block_without_a_valid_certificate_is_neither_verified_nor_served() {
    let remove_signer = |_: &History, record: &mut BlockRecord| {
        Arc::make_mut(&mut record.proof.votes).signers.pop();
    };
    assert_rejected("a quorum needs", remove_signer).await;
    let (_, _store, archive) = archive_changed_block(create_short_history(), remove_signer).await;
    assert!(archive.read_block(Height(2)).await.unwrap_err().is_damage());
}

#[tokio::test]
async fn only_execution_finds_a_wrong_state() {
    let change = |_: &History, record: &mut BlockRecord| record.header.state_changes_hash.0[9] ^= 1;
    let (history, _store, archive) = archive_changed_block(create_short_history(), change).await;
    assert!(run_scrub(&archive, Vec::new()).await.1.is_empty());
    let ledger = Ledger::from_genesis(history.get_context(), &history.builder.chain.genesis, None);
    let scrub = Scrub { ledger: Some(ledger.unwrap()), ..create_scrub(&archive) };
    let error = archive.run_scrub(scrub, drop).await.unwrap_err().to_string();
    assert!(error.contains("block 2") && error.contains("state_changes_hash"), "{error}");
}

#[tokio::test]
async fn execution_and_client_signatures_pass_across_a_configuration_change() {
    let (history, store) = (History::with_outage(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let ledger = Ledger::from_genesis(history.get_context(), &history.builder.chain.genesis, None);
    let scrub = Scrub { ledger: ledger.ok(), client_signatures: true, ..create_scrub(&archive) };
    let summary = archive.run_scrub(scrub, drop).await.unwrap();
    assert_eq!((summary.intact_height, summary.transaction_count), (Height(8), 13));
}

#[tokio::test]
async fn only_the_signature_check_finds_a_forged_transaction() {
    let mut history = History::new();
    let signed = history.builder.chain.sign_transfer(1, GENESIS_TIME_MS.add_ms(5000));
    history
        .add_block(1000, &[Transaction::from_parts(signed.get_body().clone(), Signature([1; 64]))]);
    let (_, _store, archive) = archive_changed_block(history, |_, _| {}).await;
    for (client_signatures, expected_count) in [(false, 0), (true, 1)] {
        let scrub = Scrub { client_signatures, ..create_scrub(&archive) };
        assert_eq!(archive.run_scrub(scrub, drop).await.unwrap().damaged_count, expected_count);
    }
}

#[tokio::test]
async fn a_valid_window_of_another_branch_is_rejected() {
    let stores = [TestStore::new(), TestStore::new()];
    let history = History::with_outage();
    let archive = history.write_archive(&stores[0].store, WINDOW_MS).await.unwrap();
    History::with_outage().write_archive(&stores[1].store, WINDOW_MS).await.unwrap();
    let index_path = stores[1].list_paths("indexes").await.swap_remove(1);
    for path in stores[1].list_paths("segments").await.into_iter().chain([index_path]) {
        stores[0].set_object(&path, Some(stores[1].read_object(&path).await)).await;
    }
    assert!(run_scrub(&archive, Vec::new()).await.1[0].contains("does not continue"));
}

#[tokio::test]
async fn the_writer_refuses_a_gap_an_unknown_configuration_and_another_chain() {
    let (history, store) = (History::with_outage(), TestStore::new());
    let archive = Archive::open_or_create(store.store.clone(), history.get_context(), WINDOW_MS);
    let mut writer = ArchiveWriter::new(archive.await.unwrap());
    for (index, is_accepted) in [(1, false), (0, true), (1, true), (2, true), (3, false)] {
        assert_eq!(writer.append_block(history.blocks[index].clone()).await.is_ok(), is_accepted);
    }
    assert_eq!(writer.get_next_height(), Height(4));
    let result = Archive::open(store.store.clone(), TestChain::new(&[1; 5], 1).context).await;
    assert!(matches!(result, Err(ArchiveError::WrongChain { .. })));
}

#[tokio::test]
async fn a_block_of_a_retired_configuration_is_not_served() {
    let (history, mut fork, store) = (History::with_outage(), History::new(), TestStore::new());
    (1..=5).for_each(|height| fork.add_transfers(height * 1000, 0));
    fork.add_transfers(WINDOW_MS, 0);
    let archive = fork.write_archive(&store.store, WINDOW_MS).await.unwrap();
    assert!(archive.read_block(Height(5)).await.is_ok());
    // The proof ends the term of the genesis configuration at height 3.
    archive.store_configurations(&history.builder.proofs).await.unwrap();
    assert!(archive.read_block(Height(5)).await.unwrap_err().is_damage());
}
