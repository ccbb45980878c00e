//! The client protocol in both directions.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_client_protocol::*;
use dalton_types::{
    ConfigurationChain, Height, MerkleTree, Refusal, TransactionCertificate, ValidatorIndex, encode,
};
use futures_util::FutureExt;

use crate::cluster::Cluster;
use crate::samples::{
    BLOCKS, CHAIN, create_certificate, create_configuration_proof, create_transactions,
};

fn create_hello() -> Hello {
    Hello::new(CHAIN.context.chain_id, ValidatorIndex(0))
}

fn encode_connection(message: impl BorshSerialize) -> Vec<u8> {
    [encode_frame(&create_hello()), encode_frame(&message), encode_frame(&message)].concat()
}

/// Returns the frames after the handshake, up to the first error.
fn read_frames<T: BorshDeserialize>(input: &[u8], limit_bytes: usize) -> Vec<T> {
    let read_connection = async {
        let (mut reader, mut frames) = (FrameReader::new(input, limit_bytes), Vec::new());
        if reader.read_hello(&create_hello()).await.is_ok() {
            while let Ok(frame) = reader.read_frame().await {
                frames.push(frame);
            }
        }
        frames
    };
    // Outside of a runtime, nothing limits how often a task polls.
    read_connection.now_or_never().expect("a slice is always ready")
}

pub fn create_requests() -> Vec<Vec<u8>> {
    let (transactions, height) = (create_transactions(), Height(1));
    let (archive, time_ms) = (transactions[0].get_body().sender, BLOCKS[0].record.header.time_ms);
    let selection = DataSelection::Blocks { first_height: height };
    let token =
        ReadToken::sign(&CHAIN.context, &CHAIN.account_keys[0], Audience::TlsSession([0; 32]));
    let queries = [
        Query::Status,
        Query::Transaction(transactions[0].get_id()),
        Query::Block { height: Some(height), include_entries: true },
        Query::Account { public_key: transactions[0].get_body().sender, height },
        Query::Auction { auction_id: transactions[0].get_id().into(), height },
        Query::Configurations { after_number: 0 },
        Query::Archives,
        Query::BlockAt { time_ms },
        Query::AccountStatement {
            account: archive,
            start: time_ms.into(),
            end_ms: time_ms,
            max_entry_count: 1,
        },
        Query::BookedBalance { account: archive, time_ms },
        Query::State { query: StateQuery::SealedAuctions { after: None }, height },
        Query::BlockContent { height, first_index: Some(0) },
        Query::AuctionHistory { auction_id: transactions[0].get_id().into(), last_height: None },
    ];
    let submit = |transaction| Request::Submit { request_id: 1, transaction };
    let submissions = transactions.iter().map(|transaction| submit(encode(transaction).into()));
    let stream =
        Request::StreamBlocks { request_id: 2, first_height: height, include_entries: true };
    let queries = queries.map(|query| Request::Query { request_id: 3, query });
    submissions
        .chain(queries)
        .chain([
            stream,
            Request::StreamData { request_id: 4, selection },
            Request::Authenticate(token.into()),
        ])
        .map(encode_connection)
        .collect()
}

pub fn check_requests(input: &[u8]) {
    for request in read_frames(input, MAX_REQUEST_BYTES) {
        if let Request::Submit { transaction: bytes, .. } = request
            && let Ok(transaction) = decode_submission(&bytes)
        {
            assert_eq!(encode(&transaction), bytes);
            assert_eq!(transaction.get_size_bytes(), bytes.len());
            let _ = transaction.verify(&CHAIN.context);
        }
    }
}

pub fn create_responses() -> Vec<Vec<u8>> {
    let (certificate, transaction) = (create_certificate(), create_transactions().remove(2));
    let statement = Statement::Expired(transaction.get_id());
    let cluster = Cluster::start();
    let (record, sender) = (&BLOCKS[0].record, transaction.get_body().sender);
    let committed = CommittedTransaction { certificate: certificate.clone(), transaction };
    let entries = vec![StatementEntry::Transaction(committed.clone().into())];
    let replies = [
        Reply::Archives(vec![dalton_types::ArchiveEntry {
            public_key: sender,
            address: "a:1".into(),
            confirmation: None,
        }]),
        Reply::AccountStatement(StatementPage {
            entries,
            next: record.header.time_ms.into(),
            is_last: true,
        }),
        Reply::BlockAt {
            parent: CHAIN.context.genesis_header.clone().into(),
            block: Block::from_record(record, None),
        },
        Reply::Data(DataPart::Record(record.clone().into())),
        Reply::Data(DataPart::Batch(BLOCKS[0].batches[0].clone())),
        Reply::Status(cluster.get_status(0)),
        Reply::ClockStatus(Box::new(cluster.get_validator(0).get_clock_status())),
        Reply::Block(Block::from_record(&BLOCKS[0].record, Some(BLOCKS[0].body.entries.clone()))),
        Reply::Signed(
            SignedStatement::sign(&CHAIN.context, &CHAIN.validator_keys[0], statement).into(),
        ),
        Reply::Failed(QueryError::NotRetained),
        Reply::BlockContents(crate::audit::get_audit_file().blocks),
        Reply::Configurations(vec![create_configuration_proof()]),
        Reply::Committed(committed.into()),
    ];
    let others = [
        Response::Header(certificate.block),
        Response::Included(certificate.inclusion),
        Response::Refused { request_id: 1, refusal: Refusal::Malformed { detail: "x".into() } },
        Response::Closing { reason: "idle".into() },
    ];
    let replies = replies.into_iter().map(|reply| Response::Reply { request_id: 1, reply });
    replies.chain(others).map(encode_connection).collect()
}

pub fn check_responses(input: &[u8]) {
    let (context, first_block) = (&CHAIN.context, &BLOCKS[0]);
    for response in read_frames(input, MAX_RESPONSE_BYTES) {
        match response {
            Response::Header(certified) => _ = certified.verify(context),
            Response::Included(proof) if proof.verify(&first_block.record.header).is_ok() => {
                assert_eq!(first_block.body.prove_entry(proof.index), Some(proof));
            }
            Response::Reply { reply: Reply::Committed(committed), .. } => {
                check_certificate(&committed.certificate)
            }
            Response::Reply { reply: Reply::Block(block), .. } => {
                if block.time_votes.verify(context).is_ok() {
                    assert!(block.time_votes.find_time_ms(context).is_some());
                }
                block.entries.map(|entries| MerkleTree::new(&entries).get_root());
            }
            Response::Reply { reply: Reply::BlockContents(contents), .. } => {
                contents.iter().for_each(|content| _ = content.verify_against_header(context));
            }
            Response::Reply { reply: Reply::Configurations(proofs), .. } => {
                let _ = ConfigurationChain::new(Arc::clone(context)).append_proofs(&proofs);
            }
            _ => {}
        }
    }
}

/// Signatures can be forged here, but hashes cannot: the votes' target fixes all the rest.
pub fn check_certificate(certificate: &TransactionCertificate) {
    let signed_hash = certificate.block.proof.votes.target.header_hash;
    if certificate.verify(&CHAIN.context).is_ok()
        && BLOCKS.iter().any(|block| block.record.header.get_hash() == signed_hash)
    {
        let (header, inclusion) = (&certificate.block.header, &certificate.inclusion);
        let block = BLOCKS.iter().find(|block| block.record.header == *header);
        let expected = block.and_then(|block| block.body.prove_entry(inclusion.index));
        assert_eq!(expected.as_ref(), Some(inclusion));
    }
}
