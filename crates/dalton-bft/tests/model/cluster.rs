//! The transition system: three honest validators, and a Byzantine one that leads every view.
//!
//! The Byzantine validator has no state, because it has signed everything. So two honest votes
//! make a certificate, and any block can be proposed to anyone.
//!
//! Three reductions keep the search finite and small:
//!
//! - A message is delivered in the step that acts on it. No message leaves the network, so an
//!   earlier delivery enables nothing more.
//! - The honest validators are interchangeable, so a state lists them in a canonical order.
//! - A step depends on no later round, so any execution can be reordered for
//!   [`Search::RoundByRound`], provided that a validator never signs in a round that it has left
//!   and that its memory allows nothing that a delivery would not. [`Search::Interleaved`] assumes
//!   neither, at smaller bounds.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use dalton_bft::safety::VotingRules;
use dalton_bft::{NewViewSignature, StartView};
use dalton_replica::Participation;
use dalton_types::testing::TestChain;
use dalton_types::{
    ChainContext, Phase, Signature, SignatureCheck, SignatureScheme, ValidatorIndex, View,
    VotingState,
};
use stateright::{Model, Property};

use crate::blocks::{BlockId, GENESIS, Kind, Round, Target, Tree};
use crate::properties::list_properties;
use crate::validator::{Message, Validator, create_certificate};

const HONEST_COUNT: usize = 3;
const BYZANTINE_INDEX: usize = HONEST_COUNT;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// With a `Rejoin` in it, one validator can lose its disk, once.
    pub tree: Tree,
    pub view_count: u8,
    pub search: Search,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// Every round is open, and a validator keeps its memory until it crashes.
    Interleaved,
    /// One round is open, and its `NewView` messages precede its votes. A validator reloads its
    /// rules from the log after every signature: what it forgets can be delivered again.
    RoundByRound,
}

/// A rule that the model leaves out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    SendBeforeSync,
    QuorumOneShort,
    StartBelowHighestCertificate,
    /// A validator that has a certificate accepts a start without a quorum.
    StartWithoutQuorumAfterCertificate,
    VoteAfterWipe,
    /// A wiped validator adopts the highest certificate of *all* peers, and skips their view.
    AskPeersAfterWipe,
    /// A wiped validator takes any epoch's end for its own `Rejoin`.
    RejoinWithoutNonce,
    ChildInEndedEpoch,
}

/// A validator with its hash, which is both the sort key and most of a state's fingerprint.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Hashed(u64, Arc<Validator>);

impl Hashed {
    fn new(validator: Validator) -> Self {
        Self(foldhash::quality::FixedState::default().hash_one(&validator), Arc::new(validator))
    }
}

impl Hash for Hashed {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    validators: [Hashed; HONEST_COUNT],
    closed_round_count: usize,
    /// Replaces the `NewView` messages of the one open round, once its votes begin.
    justified_starts: Option<Vec<Option<Target>>>,
    /// The prepare certificates of the epochs that have an open round.
    pub prepared: BTreeSet<Target>,
    /// The blocks with a commit certificate.
    pub committed: BTreeSet<BlockId>,
}

impl State {
    pub fn iter_validators(&self) -> impl Iterator<Item = &Validator> + Clone {
        self.validators.iter().map(|validator| &*validator.1)
    }

    /// Returns the prepare certificates of the epoch of `round`, up to that round.
    fn iter_certificates(&self, round: Round) -> impl Iterator<Item = Target> {
        let certificates = self.prepared.iter().copied();
        certificates
            .filter(move |target| target.round.epoch == round.epoch && target.round <= round)
    }

    fn has_wipe(&self) -> bool {
        self.iter_validators().any(|validator| validator.was_wiped)
    }
}

/// What a validator receives before it signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Certificate(Target),
    /// A justified `StartView` with this certificate.
    StartView(Option<Target>),
    /// A `StartView` without a quorum. A `Replica` accepts it in one view, and the model in all.
    EpochStart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    NewView,
    Vote(Phase, BlockId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Without `is_synced`, the process crashes and the write of the signing step is lost.
    Sign {
        round: Round,
        delivery: Option<Delivery>,
        intent: Intent,
        is_synced: bool,
    },
    EndEpoch(BlockId),
    /// The block store may have lost its unsynced blocks.
    Restart {
        last_block: BlockId,
    },
    Wipe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Validator(usize, Step),
    BeginVotes,
    CloseRound,
}

/// The model passes only signatures that exist, so all of them are valid.
struct TrustingScheme;

impl SignatureScheme for TrustingScheme {
    fn verify_all(&self, _: &[SignatureCheck]) -> bool {
        true
    }
}

pub struct Cluster {
    pub bounds: Bounds,
    pub defect: Option<Defect>,
    rounds: Vec<Round>,
    /// By epoch.
    contexts: Vec<ChainContext>,
}

impl Cluster {
    pub fn new(bounds: Bounds, defect: Option<Defect>) -> Self {
        let tree = bounds.tree;
        let epochs: BTreeSet<_> = tree.iter_blocks().map(|block| tree.get_epoch(block)).collect();
        let list_rounds = |epoch| (1..=bounds.view_count).map(move |view| Round { epoch, view });
        let rounds = epochs.iter().flat_map(|epoch| list_rounds(epoch.0 as u8)).collect();
        let context = TestChain::new(&[1; HONEST_COUNT + 1], 1).context;
        let create_context =
            |epoch| ChainContext { epoch, scheme: Arc::new(TrustingScheme), ..(*context).clone() };
        Self { bounds, defect, rounds, contexts: epochs.into_iter().map(create_context).collect() }
    }

    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn has_quorum(&self, state: &State, vote: Message) -> bool {
        let voters = state.iter_validators().enumerate();
        let voters = voters.filter(|(_, voter)| voter.sent.contains(&vote)).map(|(index, _)| index);
        let validators = &self.contexts[0].validators;
        let indexes = voters.chain([BYZANTINE_INDEX]).map(|index| ValidatorIndex(index as u16));
        let missing_stake = u64::from(self.has_defect(Defect::QuorumOneShort));
        validators.sum_stake(indexes).0 + missing_stake >= validators.get_quorum_stake().0
    }

    /// Returns whether the leader can build a `StartView` that the production check accepts.
    fn can_justify(&self, state: &State, round: Round, start: Option<Target>) -> bool {
        let (tree, signature) = (self.bounds.tree, Signature::ZERO);
        let mut subsets = vec![Vec::new()];
        for (index, validator) in state.iter_validators().enumerate() {
            let mut extended = Vec::new();
            for highest in validator.iter_new_views(round) {
                let highest =
                    highest.filter(|_| !self.has_defect(Defect::StartBelowHighestCertificate));
                extended.extend(subsets.iter().map(|set| [set, &[(index, highest)][..]].concat()));
            }
            subsets.extend(extended);
        }
        let certificate = start.map(|target| {
            let mut certificate = (*create_certificate(tree, target)).clone();
            let sign = |index| dalton_types::VoteSignature {
                validator: ValidatorIndex(index),
                timestamp_ms: Default::default(),
                signature,
            };
            certificate.signers = (0..=HONEST_COUNT as u16).map(sign).collect();
            Arc::new(certificate)
        });
        subsets.into_iter().any(|subset| {
            let signers = subset.into_iter().chain([(BYZANTINE_INDEX, None)]);
            let new_views = signers.map(|(index, highest)| NewViewSignature {
                validator: ValidatorIndex(index as u16),
                highest_target: highest.map(|target| tree.create_vote_target(target)),
                signature,
            });
            let (view, certificate) = (round.get_view(), certificate.clone());
            StartView { view, new_views: new_views.collect(), certificate }
                .is_justified(&self.contexts[usize::from(round.epoch)])
        })
    }

    fn list_justified_starts(&self, state: &State, round: Round) -> Vec<Option<Target>> {
        let starts = state.iter_certificates(round).map(Some).chain([None]);
        starts.filter(|&start| self.can_justify(state, round, start)).collect()
    }

    /// Lists what a validator might sign in `round`. The rules decide whether it does.
    fn list_signing_steps(&self, state: &State, round: Round) -> Vec<(Option<Delivery>, Intent)> {
        let tree = self.bounds.tree;
        let certificates = || state.iter_certificates(round);
        let starts = match (&state.justified_starts, self.bounds.search) {
            (Some(starts), _) => starts.clone(),
            (None, Search::Interleaved) => self.list_justified_starts(state, round),
            (None, Search::RoundByRound) => Vec::new(),
        };
        let deliveries: Vec<_> = (starts.into_iter().map(Delivery::StartView))
            .chain([Delivery::EpochStart])
            .chain(certificates().map(Delivery::Certificate))
            .collect();

        let mut steps = vec![(None, Intent::NewView)];
        for target in certificates() {
            let delivery = Some(Delivery::Certificate(target));
            steps.push((delivery, Intent::Vote(Phase::Commit, target.block)));
            steps.extend((target.round < round).then_some((delivery, Intent::NewView)));
        }
        for block in tree.iter_blocks() {
            let is_in_epoch = tree.get_epoch(block) == round.get_epoch()
                || self.has_defect(Defect::ChildInEndedEpoch);
            if !is_in_epoch || (tree.get_kind(block) == Kind::Rejoin && !state.has_wipe()) {
                continue;
            }
            // Any other certificate can wait for the step that it concerns.
            let is_relevant = |delivery: &Delivery| match delivery {
                Delivery::Certificate(target) => target.block == tree.get_parent(block),
                Delivery::StartView(_) | Delivery::EpochStart => true,
            };
            let deliveries = deliveries.iter().copied().filter(is_relevant).map(Some);
            let intent = Intent::Vote(Phase::Prepare, block);
            steps.extend(deliveries.chain([None]).map(|delivery| (delivery, intent)));
        }
        if self.bounds.search == Search::RoundByRound {
            let have_votes_begun = state.justified_starts.is_some();
            steps.retain(|(_, intent)| (*intent != Intent::NewView) == have_votes_begun);
        }
        steps
    }

    /// Returns the signed message, if the rules allow one.
    fn sign_message(
        &self,
        validator: &mut Validator,
        round: Round,
        delivery: Option<Delivery>,
        intent: Intent,
    ) -> Option<Message> {
        let tree = self.bounds.tree;
        validator.enter_round(round);
        let rules = &mut validator.rules;
        if let Some(Delivery::StartView(start)) = delivery {
            let block = start.map_or(validator.epoch_start, |target| target.block);
            rules.set_start_block(tree.get_height_and_hash(block));
        }
        if delivery == Some(Delivery::EpochStart)
            && (rules.can_start_without_quorum()
                || self.has_defect(Defect::StartWithoutQuorumAfterCertificate))
        {
            rules.set_start_block(tree.get_height_and_hash(validator.epoch_start));
        }
        if let Some(Delivery::Certificate(target) | Delivery::StartView(Some(target))) = delivery {
            rules.record_certificate(&create_certificate(tree, target));
        }
        match intent {
            Intent::NewView => {
                let highest = rules.get_highest_target().map(Target::from);
                // A repeated or late `NewView` names a higher certificate, which justifies less.
                let is_first = !validator.sent.iter().any(|sent| sent.get_round() == round);
                (is_first && rules.get_view() == round.get_view())
                    .then_some(Message::NewView { round, highest })
            }
            Intent::Vote(Phase::Prepare, block) => {
                let target = tree.create_vote_target(Target { round, block });
                let (_, parent_hash) = tree.get_height_and_hash(tree.get_parent(block));
                rules.can_prepare(target, parent_hash).then(|| {
                    rules.record_prepare(target, parent_hash);
                    Message::Vote(Phase::Prepare, Target { round, block })
                })
            }
            Intent::Vote(Phase::Commit, block) => {
                let target = Target { round, block };
                let is_allowed = rules.can_commit(tree.create_vote_target(target));
                is_allowed.then_some(Message::Vote(Phase::Commit, target))
            }
        }
    }

    fn apply_step(&self, state: &State, index: usize, step: Step) -> Option<State> {
        let tree = self.bounds.tree;
        let mut validator = (*state.validators[index].1).clone();
        let mut sent_message = None;
        match step {
            Step::Sign { round, delivery, intent, is_synced } => {
                let message = self.sign_message(&mut validator, round, delivery, intent)?;
                if is_synced {
                    validator.sync_log();
                    if self.bounds.search == Search::RoundByRound {
                        validator.rules = VotingRules::new(validator.log.clone());
                    }
                } else {
                    validator.restart(tree, validator.epoch_start);
                }
                if is_synced || self.has_defect(Defect::SendBeforeSync) {
                    validator.send_message(message);
                    sent_message = Some(message);
                }
            }
            Step::EndEpoch(block) => {
                if let Participation::Rejoining { is_nonce_committed } =
                    &mut validator.participation
                {
                    *is_nonce_committed |= self.has_defect(Defect::RejoinWithoutNonce);
                }
                validator.end_epoch(tree, block);
            }
            Step::Restart { last_block } => validator.restart(tree, last_block),
            Step::Wipe => {
                validator.log = self.create_log_after_wipe(state, index);
                validator.restart(tree, GENESIS);
                (validator.owns_rejoin, validator.was_wiped) = (true, true);
            }
        }
        let mut next = state.clone();
        next.validators[index] = Hashed::new(validator);
        match sent_message.filter(|&message| self.has_quorum(&next, message)) {
            Some(Message::Vote(Phase::Prepare, target)) => next.prepared.extend([target]),
            Some(Message::Vote(Phase::Commit, target)) => next.committed.extend([target.block]),
            _ => {}
        }
        Some(next)
    }

    fn create_log_after_wipe(&self, state: &State, wiped_index: usize) -> VotingState {
        match self.defect {
            Some(Defect::VoteAfterWipe) => VotingState::default(),
            Some(Defect::AskPeersAfterWipe) => {
                let peers = state.iter_validators().enumerate();
                let logs = peers.filter(|(index, _)| *index != wiped_index).map(|peer| &peer.1.log);
                let latest = logs.clone().map(|log| (log.epoch, log.view)).max();
                let (epoch, View(view)) = latest.expect("there are two peers");
                let highest_certificate = logs
                    .filter_map(|log| log.highest_certificate.clone())
                    .max_by_key(|certificate| certificate.target);
                VotingState {
                    epoch,
                    view: View(view + 1),
                    highest_certificate,
                    ..Default::default()
                }
            }
            _ => VotingState::create_for_rejoin(),
        }
    }

    fn begin_votes(&self, state: &State) -> State {
        let starts = self.list_justified_starts(state, self.rounds[state.closed_round_count]);
        let mut next = State { justified_starts: Some(starts), ..state.clone() };
        for hashed in &mut next.validators {
            *hashed = Hashed::new(Validator { sent: Vec::new(), ..(*hashed.1).clone() });
        }
        next
    }

    /// Forgets what no later round can use, so that equivalent states merge.
    fn close_round(&self, state: &State) -> State {
        let round = self.rounds[state.closed_round_count];
        let is_last_view = round.view == self.bounds.view_count;
        let mut next = state.clone();
        next.closed_round_count += 1;
        next.justified_starts = None;
        next.prepared.retain(|target| !is_last_view || target.round.epoch > round.epoch);
        for hashed in &mut next.validators {
            let mut validator = (*hashed.1).clone();
            validator.sent.retain(|message| message.get_round() > round);
            let log = &mut validator.log;
            if !log.requires_rejoin
                && log.epoch == round.get_epoch()
                && log.view <= round.get_view()
            {
                (log.view, log.last_prepared) = (View(round.get_view().0 + 1), None);
                log.highest_certificate.take_if(|_| is_last_view);
                validator.restart(self.bounds.tree, validator.epoch_start);
            }
            *hashed = Hashed::new(validator);
        }
        next
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            validators: std::array::from_fn(|_| Hashed::new(Validator::new())),
            closed_round_count: 0,
            justified_starts: None,
            prepared: BTreeSet::new(),
            committed: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let tree = self.bounds.tree;
        let unclosed_rounds = &self.rounds[state.closed_round_count..];
        let open_rounds = match self.bounds.search {
            Search::Interleaved => unclosed_rounds,
            Search::RoundByRound => &unclosed_rounds[..1],
        };
        for &round in open_rounds {
            let steps = self.list_signing_steps(state, round);
            for (index, validator) in state.iter_validators().enumerate() {
                for &(delivery, intent) in steps.iter().filter(|_| validator.can_vote_in(round)) {
                    actions.extend([true, false].map(|is_synced| {
                        Action::Validator(index, Step::Sign { round, delivery, intent, is_synced })
                    }));
                }
            }
        }
        for (index, validator) in state.iter_validators().enumerate() {
            let epoch = tree.get_child_epoch(validator.epoch_start);
            let committed = state.committed.iter().flat_map(|&block| tree.iter_chain(block));
            let epoch_ends = committed.filter(|&block| {
                tree.get_kind(block) != Kind::Ordinary && tree.get_epoch(block) == epoch
            });
            let stored = tree.iter_chain(validator.epoch_start).chain([GENESIS]);
            let steps = (epoch_ends.map(Step::EndEpoch))
                .chain(stored.map(|last_block| Step::Restart { last_block }))
                .chain((tree.has_rejoin() && !state.has_wipe()).then_some(Step::Wipe));
            actions.extend(steps.map(|step| Action::Validator(index, step)));
        }
        if self.bounds.search == Search::RoundByRound && state.justified_starts.is_none() {
            actions.push(Action::BeginVotes);
        } else if unclosed_rounds.len() > open_rounds.len() {
            actions.push(Action::CloseRound);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = match action {
            Action::Validator(index, step) => self.apply_step(state, index, step)?,
            Action::BeginVotes => self.begin_votes(state),
            Action::CloseRound => self.close_round(state),
        };
        next.validators.sort_unstable_by_key(|validator| validator.0);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties(self)
    }
}
