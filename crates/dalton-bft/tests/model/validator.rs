//! An honest validator: the production rules, and the calls that a `Replica` makes on them.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use dalton_bft::safety::VotingRules;
use dalton_replica::Participation;
use dalton_types::{Phase, QuorumCertificate, VotingState};

use crate::blocks::{BlockId, GENESIS, Kind, Round, Target, Tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    NewView { round: Round, highest: Option<Target> },
    Vote(Phase, Target),
}

impl Message {
    pub fn get_round(self) -> Round {
        match self {
            Self::NewView { round, .. } | Self::Vote(_, Target { round, .. }) => round,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Validator {
    pub rules: VotingRules,
    pub participation: Participation,
    /// The synced content of the write-ahead log.
    pub log: VotingState,
    /// The committed block from which the current epoch starts.
    pub epoch_start: BlockId,
    /// Whether the current process drew the nonce of the tree's `Rejoin`.
    pub owns_rejoin: bool,
    pub was_wiped: bool,
    /// What it has sent in the open rounds, sorted. This is the network: a crash or a wipe leaves
    /// it, and anyone may receive each message at any later time, or never.
    pub sent: Vec<Message>,
}

impl Hash for Validator {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        // `AwaitingEpoch` holds a copy of `log`.
        let is_nonce_committed =
            self.participation == Participation::Rejoining { is_nonce_committed: true };
        (std::mem::discriminant(&self.participation), is_nonce_committed).hash(hasher);
        (&self.rules, &self.log, self.epoch_start, self.owns_rejoin, self.was_wiped, &self.sent)
            .hash(hasher);
    }
}

/// The model forms a certificate only from a quorum of votes, so it needs no signatures.
pub fn create_certificate(tree: Tree, target: Target) -> Arc<QuorumCertificate> {
    let target = tree.create_vote_target(target);
    Arc::new(QuorumCertificate { phase: Phase::Prepare, target, signers: Vec::new() })
}

impl Validator {
    pub fn new() -> Self {
        Self {
            rules: VotingRules::new(VotingState::default()),
            participation: Participation::Voting,
            log: VotingState::default(),
            epoch_start: GENESIS,
            owns_rejoin: false,
            was_wiped: false,
            sent: Vec::new(),
        }
    }

    /// Whether it has left `round` is for the production rules to decide.
    pub fn can_vote_in(&self, round: Round) -> bool {
        self.participation == Participation::Voting
            && self.rules.get_state().epoch == round.get_epoch()
    }

    pub fn enter_round(&mut self, round: Round) {
        if round.get_view() > self.rules.get_view() {
            self.rules.enter_view(round.get_view());
        }
    }

    /// Starts a process from the log and a block store that ends with `last_block`.
    pub fn restart(&mut self, tree: Tree, last_block: BlockId) {
        self.owns_rejoin = false;
        self.participation = Participation::from_log(self.log.clone(), Vec::new());
        self.enter_epoch(tree, last_block);
    }

    /// Commits `block`, which ends the current epoch.
    pub fn end_epoch(&mut self, tree: Tree, block: BlockId) {
        if let Participation::Rejoining { is_nonce_committed } = &mut self.participation {
            *is_nonce_committed |= self.owns_rejoin && tree.get_kind(block) == Kind::Rejoin;
        }
        self.sync_log();
        self.enter_epoch(tree, block);
    }

    pub fn sync_log(&mut self) {
        self.log = self.participation.get_logged_state(self.rules.get_state());
    }

    pub fn send_message(&mut self, message: Message) {
        if let Err(index) = self.sent.binary_search(&message) {
            self.sent.insert(index, message);
        }
    }

    pub fn iter_votes(&self) -> impl Iterator<Item = (Phase, Target)> {
        self.sent.iter().filter_map(|message| match *message {
            Message::Vote(phase, target) => Some((phase, target)),
            Message::NewView { .. } => None,
        })
    }

    pub fn iter_new_views(&self, round: Round) -> impl Iterator<Item = Option<Target>> {
        self.sent.iter().filter_map(move |message| match *message {
            Message::NewView { round: signed, highest } if signed == round => Some(highest),
            _ => None,
        })
    }

    fn enter_epoch(&mut self, tree: Tree, epoch_start: BlockId) {
        self.epoch_start = epoch_start;
        let log = self.participation.enter_epoch(tree.get_child_epoch(epoch_start));
        self.rules = VotingRules::new(log.voting_state);
    }
}
