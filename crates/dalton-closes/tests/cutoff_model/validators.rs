//! What the three honest validators sign. The fourth is Byzantine, and signs anything.

use crate::Defect;

pub const HONEST_COUNT: usize = 3;
/// The second configuration replaces this validator's key, which voids its cutoff vote.
pub const ROTATED_VALIDATOR: usize = 2;

/// How much of a vote a report cites, or a certificate shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Coverage {
    #[default]
    Absent,
    WithoutList,
    Whole,
}

/// By honest voter.
pub type Coverages = [Coverage; HONEST_COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Vote {
    #[default]
    Pending,
    Late,
    Empty,
    ListsBid,
}

impl Vote {
    pub fn list_coverages(self) -> &'static [Coverage] {
        match self {
            Self::Pending | Self::Late => &[Coverage::Absent],
            Self::Empty => &[Coverage::Absent, Coverage::Whole],
            Self::ListsBid => &[Coverage::Absent, Coverage::WithoutList, Coverage::Whole],
        }
    }
}

pub fn combine_coverages([first, second, third]: [&[Coverage]; HONEST_COUNT]) -> Vec<Coverages> {
    let mut combinations = Vec::new();
    for &first in first {
        for &second in second {
            combinations.extend(third.iter().map(|&third| [first, second, third]));
        }
    }
    combinations
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Validator {
    pub holds_bid: bool,
    pub vote: Vote,
    pub has_restarted: bool,
    pub has_signed_missing: bool,
    /// What it has signed in the current configuration, before and after its restart.
    pub reports: [Option<Coverages>; 2],
    /// Whether it believes that it has reported, and that the current leader has the report.
    is_report_signed: bool,
    is_report_sent: bool,
    pub does_leader_hold_report: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub validators: [Validator; HONEST_COUNT],
    pub configuration_number: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    ReceiveBid(usize),
    Close {
        index: usize,
        is_punctual: bool,
    },
    /// Message loss and delay decide which of the others' votes it holds.
    SignReport(usize, Coverages),
    ResendReport(usize),
    SignMissing(usize),
    Restart(usize),
    ChangeView,
    ChangeConfiguration,
}

impl State {
    /// Returns the steps that honest validators take by themselves, sooner or later.
    pub fn list_protocol_actions(&self, defect: Option<Defect>) -> Vec<Action> {
        let mut actions = Vec::new();
        for (index, validator) in self.validators.iter().enumerate() {
            let has_closed = validator.vote != Vote::Pending;
            if !has_closed {
                actions
                    .extend([false, true].map(|is_punctual| Action::Close { index, is_punctual }));
            } else if !validator.is_report_signed {
                let mut options = self.validators.map(|voter| voter.vote.list_coverages());
                let own = options[index];
                options[index] =
                    if validator.has_restarted { &own[..1] } else { &own[own.len() - 1..] };
                let reports = combine_coverages(options).into_iter();
                actions.extend(reports.map(|coverages| Action::SignReport(index, coverages)));
            } else if !validator.is_report_sent {
                actions.push(Action::ResendReport(index));
            }
            if !validator.has_signed_missing
                && (has_closed || defect == Some(Defect::MissingIsSignedBeforeClose))
                && (!validator.holds_bid || defect == Some(Defect::HolderSignsMissing))
                && defect != Some(Defect::MissingIsNeverSigned)
            {
                actions.push(Action::SignMissing(index));
            }
        }
        actions
    }

    pub fn list_environment_actions(&self) -> Vec<Action> {
        let mut actions = Vec::new();
        actions.extend((self.configuration_number == 0).then_some(Action::ChangeConfiguration));
        actions.push(Action::ChangeView);
        let can_restart = !self.validators.iter().any(|validator| validator.has_restarted);
        for (index, validator) in self.validators.iter().enumerate() {
            match validator.vote {
                Vote::Pending if !validator.holds_bid => actions.push(Action::ReceiveBid(index)),
                Vote::Pending => {}
                _ => actions.extend(can_restart.then_some(Action::Restart(index))),
            }
        }
        actions
    }

    pub fn apply_action(mut self, action: Action, defect: Option<Defect>) -> Self {
        match action {
            Action::ReceiveBid(index) => self.validators[index].holds_bid = true,
            Action::Close { index, is_punctual } => {
                let validator = &mut self.validators[index];
                validator.vote = match (is_punctual, validator.holds_bid) {
                    (false, _) => Vote::Late,
                    (true, false) => Vote::Empty,
                    (true, true) => Vote::ListsBid,
                };
            }
            Action::SignReport(index, coverages) => {
                let validator = &mut self.validators[index];
                validator.reports[usize::from(validator.has_restarted)] = Some(coverages);
                validator.is_report_signed = true;
                return self.apply_action(Action::ResendReport(index), defect);
            }
            Action::ResendReport(index) => {
                let validator = &mut self.validators[index];
                (validator.is_report_sent, validator.does_leader_hold_report) = (true, true);
            }
            Action::SignMissing(index) => self.validators[index].has_signed_missing = true,
            Action::Restart(index) => {
                let validator = &mut self.validators[index];
                (validator.has_restarted, validator.holds_bid) = (true, false);
                validator.is_report_signed &= defect == Some(Defect::NoReportAfterRestart);
            }
            Action::ChangeView => {
                for validator in &mut self.validators {
                    validator.does_leader_hold_report = false;
                    validator.is_report_sent &= defect == Some(Defect::NoReportAfterViewChange);
                }
            }
            Action::ChangeConfiguration => {
                self.configuration_number = 1;
                let vote = &mut self.validators[ROTATED_VALIDATOR].vote;
                *vote = if *vote == Vote::Pending { Vote::Pending } else { Vote::Late };
                for validator in &mut self.validators {
                    (validator.reports, validator.does_leader_hold_report) = ([None; 2], false);
                    validator.is_report_signed &=
                        defect == Some(Defect::NoReportInNewConfiguration);
                    validator.is_report_sent = false;
                }
            }
        }
        self
    }

    /// Returns whether two honest validators list the bid, cite each other and keep their memory.
    pub fn is_bid_timely(&self) -> bool {
        let is_timely_with = |index: usize, other: usize| {
            let Validator { vote, has_restarted, reports, .. } = self.validators[index];
            vote == Vote::ListsBid
                && !has_restarted
                && reports.iter().flatten().all(|coverages| coverages[other] == Coverage::Whole)
        };
        let mut pairs = [(0, 1), (0, 2), (1, 2)].into_iter();
        pairs.any(|(first, second)| is_timely_with(first, second) && is_timely_with(second, first))
    }

    pub fn do_all_votes_list_bid(&self) -> bool {
        self.validators.iter().all(|validator| validator.vote != Vote::Empty)
    }

    /// Validator 0 owns the bid's batch, and lists it if it has accepted the bid.
    pub fn may_owner_have_accepted_bid(&self) -> bool {
        self.validators[0].vote != Vote::Empty
    }

    pub fn has_every_fault(&self) -> bool {
        self.configuration_number == 1
            && self.validators.iter().any(|validator| validator.has_restarted)
    }
}
