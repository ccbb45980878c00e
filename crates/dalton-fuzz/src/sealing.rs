//! Dealings, acknowledgements, dealer logs, partial signatures, stored secrets and sealed bids.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_sealing::testing::TestSealingKey;
use dalton_sealing::*;
use dalton_types::*;
use dalton_validator::PeerMessage;

use crate::cluster::Cluster;
use crate::decode_canonical;
use crate::samples::CHAIN;
use crate::signatures::{CheapKey, ForgeableScheme};

const AUCTION: AuctionId = AuctionId([1; 32]);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Input {
    Message(SealingMessage),
    Log(u8, Vec<u8>),
    Secrets(Vec<u8>),
    Bid(Vec<u8>),
    /// A plaintext, which any bidder can seal.
    Ladder(Vec<u8>),
}

struct Sample {
    shared: SharedKey,
    messages: Vec<SealingMessage>,
    /// Each version that validator 0 stored.
    secrets: Vec<Vec<u8>>,
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let mut cluster = Cluster::start();
    cluster.enable_sealing();
    cluster.run_for(3000);
    let messages = cluster.iter_observed_messages().filter_map(|message| match message {
        PeerMessage::Sealing(message) => Some(message.clone()),
        _ => None,
    });
    Sample {
        shared: cluster.get_validator(0).get_ledger().get_sealing_state().keys[0].clone(),
        messages: messages.collect(),
        secrets: cluster.sealing_secrets,
    }
});

pub fn create_inputs() -> Vec<Vec<u8>> {
    let (key, chain_id) = (TestSealingKey::new(0), CHAIN.context.chain_id);
    let partials = vec![(AUCTION, vec![key.create_opening_key(chain_id, AUCTION).0])];
    let partials =
        SealingMessage { content: Content::Partials(partials), ..SAMPLE.messages[0].clone() };
    let sealer = BidSealer::new(&CHAIN.account_keys[0], chain_id, AUCTION, &key.key).unwrap();
    let messages = SAMPLE.messages.iter().step_by(3).cloned().chain([partials]).map(Input::Message);
    let logs =
        SAMPLE.shared.round.logs.iter().map(|(dealer, log)| Input::Log(*dealer, log.to_vec()));
    let secrets = SAMPLE.secrets.iter().cloned().map(Input::Secrets);
    let bid = Input::Bid(sealer.seal_bid_with_nonce(0, 1, &[7; 32], [0; 24]));
    let steps = [Some(50), None].map(|rate_ppm| BidContent { amount_cents: 700, rate_ppm });
    let ladder = Input::Ladder(encode_ladder_steps(&steps).unwrap());
    messages.chain(logs).chain(secrets).chain([bid, ladder]).map(|input| encode(&input)).collect()
}

/// Gives the input to validator 0 while the round is pending, and again once an auction has closed.
pub fn check_input(bytes: &[u8]) {
    let Some(input) = decode_canonical::<Input>(bytes) else { return };
    let (chain_id, shared) = (CHAIN.context.chain_id, &SAMPLE.shared);
    let mut round = Round { logs: Vec::new(), ..Round::clone(&shared.round) };
    let mut secrets =
        [Secrets::default(), Secrets::decode_bytes(SAMPLE.secrets.last().unwrap()).unwrap()];
    match &input {
        Input::Message(_) => {}
        Input::Log(dealer, log) => {
            let others = shared.round.logs.iter().filter(|(other, _)| other != dealer).cloned();
            round.logs = [(*dealer, Arc::from(&log[..]))].into_iter().chain(others).collect();
        }
        Input::Secrets(bytes) => {
            secrets.fill_with(|| Secrets::decode_bytes(bytes).unwrap_or_default())
        }
        Input::Ladder(plaintext) => {
            let encoding = decode_ladder_steps(plaintext).map(|steps| encode(&steps));
            return assert!(encoding.is_none_or(|encoding| plaintext.starts_with(&encoding)));
        }
        Input::Bid(payload) => {
            let opening_key = TestSealingKey::new(0).create_opening_key(chain_id, AUCTION);
            let (bidder, bid) = (
                CHAIN.account_keys[0].get_public_key(),
                SealedBid { bid_id: Some(0), version: 1, payload },
            );
            let opened = open_bids(&opening_key, chain_id, AUCTION, &bidder, &[bid]);
            return assert!(opened[0].as_ref().is_none_or(|plaintext| *plaintext == [7; 32]));
        }
    }
    let pending = SealingState {
        next_round: RoundNumber(1),
        keys: Vec::new(),
        generation: Some(round.into()),
    };
    let complete = SealingState { keys: vec![shared.clone()], generation: None, ..pending };
    for (state, secrets) in [pending, complete].into_iter().zip(secrets) {
        let signer = Arc::new(CheapKey(CHAIN.genesis.validators[0].public_key));
        let member = Member {
            chain_id,
            index: ValidatorIndex(0),
            signer,
            scheme: Arc::new(ForgeableScheme::default()),
        };
        let mut coordinator = Coordinator::new(member, secrets, &[0; 32]);
        let closed_auctions = vec![(AUCTION, shared.key)];
        coordinator.set_view(LedgerView {
            height: Height(u64::MAX),
            state: state.into(),
            closed_auctions,
        });
        if let Input::Message(message) = &input {
            (1..4).for_each(|sender| {
                coordinator.handle_message(ValidatorIndex(sender), message.clone())
            });
        }
        for lane in [Lane::Generation, Lane::Recovery] {
            while let Some(job) = coordinator.take_job(lane, MonotonicTime(0)) {
                let Ok(outcome) = job.run_job::<Infallible>(|_| Ok(()));
                assert!(outcome.opening_keys.is_empty(), "one share has opened an auction");
                coordinator.handle_outcome(&outcome, Timestamp(0), Timestamp(0), |_| true);
            }
        }
    }
}
