//! Coordinators around one ledger, with links and workers that take no time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_ledger::Ledger;
use dalton_sealing::testing::Coalition;
use dalton_sealing::*;
use dalton_types::testing::TestChain;
use dalton_types::*;

const BLOCK_INTERVAL_MS: u64 = 150;
const MAX_BLOCK_COUNT: usize = 200;

#[derive(Default)]
pub struct Node {
    /// `None` while the validator is down.
    pub coordinator: Option<Coordinator>,
    pub disk: Option<Vec<u8>>,
    pub opening_keys: BTreeMap<AuctionId, OpeningKey>,
    /// The time in jobs, by lane.
    pub busy: [Duration; 2],
}

/// Changes a message from a sender to a recipient, and returns whether it arrives.
pub type Filter = Box<dyn FnMut(usize, usize, &mut Content) -> bool>;

pub struct Cluster {
    pub chain: TestChain,
    pub ledger: Ledger,
    pub nodes: Vec<Node>,
    /// Stands for the ledger's closed auctions.
    pub closed_auctions: Vec<(AuctionId, SealingKey)>,
    pub filter: Filter,
    /// Returns whether a validator restarts after a job has stored its secrets, and so loses the
    /// outcome.
    pub is_crashing: Box<dyn FnMut() -> bool>,
    /// Every operation that a validator has submitted.
    pub submissions: Vec<(usize, Operation)>,
    /// Receives every message to validator 0.
    pub coalition: Coalition,
    transactions: Vec<Transaction>,
    start_count: u64,
}

pub fn convert_index(index: usize) -> ValidatorIndex {
    ValidatorIndex(index as u16)
}

impl Cluster {
    pub fn start(stakes: &[u64]) -> Self {
        let chain = TestChain::new(stakes, 1);
        let mut cluster = Self {
            ledger: Ledger::from_genesis(Arc::clone(&chain.context), &chain.genesis, None).unwrap(),
            chain,
            nodes: stakes.iter().map(|_| Node::default()).collect(),
            closed_auctions: Vec::new(),
            filter: Box::new(|_, _, _| true),
            is_crashing: Box::new(|| false),
            submissions: Vec::new(),
            coalition: Coalition::default(),
            transactions: Vec::new(),
            start_count: 0,
        };
        cluster.start_nodes(0..stakes.len());
        cluster
    }

    pub fn start_nodes(&mut self, indexes: Range<usize>) {
        for index in indexes {
            self.start_count += 1;
            let member = Member {
                chain_id: self.chain.context.chain_id,
                index: convert_index(index),
                signer: Arc::new(self.chain.validator_keys[index].clone()),
                scheme: Arc::new(Ed25519),
            };
            let seed = Digest::hash_value(&self.start_count).0;
            self.nodes[index].coordinator =
                Some(Coordinator::new(member, self.read_secrets(index), &seed));
        }
    }

    pub fn stop_nodes(&mut self, indexes: Range<usize>) {
        self.nodes[indexes].iter_mut().for_each(|node| node.coordinator = None);
    }

    pub fn read_secrets(&self, index: usize) -> Secrets {
        let disk = self.nodes[index].disk.as_deref();
        disk.map(|bytes| Secrets::decode_bytes(bytes).unwrap()).unwrap_or_default()
    }

    pub fn get_state(&self) -> Arc<SealingState> {
        Arc::clone(self.ledger.get_sealing_state())
    }

    pub fn submit_operation(&mut self, signer: &PrivateKey, operation: Operation) {
        let (chain_id, expiry_ms) =
            (self.chain.context.chain_id, self.ledger.get_time_ms().add_ms(1000));
        let transaction = Transaction::create(signer, chain_id, expiry_ms, operation);
        transaction.check_format(chain_id).unwrap();
        self.transactions.push(transaction);
    }

    pub fn run_blocks(&mut self, block_count: usize) {
        (0..block_count).for_each(|_| self.run_block());
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..MAX_BLOCK_COUNT {
            self.run_block();
            if is_done(self) {
                return;
            }
        }
        panic!("the condition does not hold after {MAX_BLOCK_COUNT} blocks");
    }

    /// Runs until no round is pending, and returns the newest key.
    #[track_caller]
    pub fn finish_rounds(&mut self) -> SharedKey {
        self.run_until(|cluster| {
            let state = cluster.get_state();
            !state.keys.is_empty() && state.iter_pending_rounds().next().is_none()
        });
        self.get_state().keys.last().unwrap().clone()
    }

    /// Closes an auction, and runs until each running validator has its verified opening key.
    #[track_caller]
    pub fn open_auction(&mut self, id: AuctionId, key: SealingKey) -> OpeningKey {
        self.closed_auctions.push((id, key));
        self.run_until(|cluster| {
            cluster.iter_running().all(|node| node.opening_keys.contains_key(&id))
        });
        self.closed_auctions.clear();
        let opening_key = self.iter_running().next().unwrap().opening_keys[&id];
        assert!(self.iter_running().all(|node| node.opening_keys[&id] == opening_key));
        assert!(verify_opening_key(&key, self.chain.context.chain_id, id, &opening_key));
        opening_key
    }

    pub fn iter_running(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.coordinator.is_some())
    }

    fn run_block(&mut self) {
        let height = self.ledger.get_height().add_blocks(1);
        let time_ms = self.ledger.get_time_ms().add_ms(BLOCK_INTERVAL_MS);
        let transactions = std::mem::take(&mut self.transactions);
        let id = self.chain.create_batch(0, time_ms, &[]).id;
        let batches = &[CheckedBatch { id, transactions: Some(transactions.into()) }];
        let time_votes = TimeVoteSet::default();
        let input = BlockInput::new(height, time_ms, &time_votes, batches);
        let (_, overlay) = self.ledger.execute_block(&[], &input);
        self.ledger.commit_block(overlay);

        let view = LedgerView {
            height,
            state: self.get_state(),
            closed_auctions: self.closed_auctions.clone(),
        };
        for coordinator in self.nodes.iter_mut().filter_map(|node| node.coordinator.as_mut()) {
            coordinator.set_view(view.clone());
            coordinator.handle_tick();
        }
        let lanes = (0..self.nodes.len())
            .flat_map(|index| [(index, Lane::Generation), (index, Lane::Recovery)]);
        while lanes.clone().filter(|&(index, lane)| self.run_job(index, lane)).count() > 0 {}
    }

    /// Returns whether a job was due.
    fn run_job(&mut self, index: usize, lane: Lane) -> bool {
        let (node, now_ms) = (&mut self.nodes[index], self.ledger.get_time_ms());
        let Some(coordinator) = &mut node.coordinator else { return false };
        let Some(job) = coordinator.take_job(lane, MonotonicTime(now_ms.0 * 1_000_000)) else {
            return false;
        };
        let (start, mut has_stored) = (Instant::now(), false);
        let Ok(outcome) = job.run_job::<Infallible>(|secrets| {
            (node.disk, has_stored) = (Some(secrets.to_vec()), true);
            Ok(())
        });
        node.busy[lane as usize] += start.elapsed();
        if has_stored && (self.is_crashing)() {
            self.start_nodes(index..index + 1);
            return true;
        }
        let mut operations = Vec::new();
        coordinator.handle_outcome(&outcome, now_ms, now_ms, |operation| {
            operations.push(operation.clone());
            true
        });
        node.opening_keys.extend(outcome.opening_keys);
        for operation in operations {
            self.submissions.push((index, operation.clone()));
            self.submit_operation(&self.chain.validator_keys[index].clone(), operation);
        }
        for (recipient, message) in outcome.messages {
            let peers = (0..self.nodes.len()).filter(|&peer| peer != index);
            for peer in
                peers.filter(|&peer| recipient.is_none_or(|recipient| recipient.to_usize() == peer))
            {
                self.deliver_message(index, peer, message.clone());
            }
        }
        true
    }

    fn deliver_message(&mut self, sender: usize, recipient: usize, mut message: SealingMessage) {
        if (self.filter)(sender, recipient, &mut message.content)
            && let Some(coordinator) = &mut self.nodes[recipient].coordinator
        {
            if recipient == 0 {
                self.coalition.add_message(convert_index(sender), message.clone());
            }
            coordinator.handle_message(convert_index(sender), message);
        }
    }
}
