//! Tells the honest validators whose clocks are ahead that it is further ahead, and the others that
//! it is behind, to pull the two halves apart.

use std::time::Duration;

use dalton_types::{MonotonicTime, ValidatorMask};
use dalton_validator::{Action, PeerMessage};
use serde::Deserialize;

use super::clock_offset::shift_probe;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

/// Long enough that an honest validator's own slew does not undo the pull on it.
const SPLIT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EquivocatingProbes {
    offset_ms: f64,
}

impl BehaviourConfig for EquivocatingProbes {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(ProbeInterceptor { offset_ms: self.offset_ms, split: None })
    }
}

struct ProbeInterceptor {
    offset_ms: f64,
    /// The half that is ahead, and when to determine it again.
    split: Option<(ValidatorMask, MonotonicTime)>,
}

impl Interceptor for ProbeInterceptor {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Action::Send { recipient, message: PeerMessage::Heartbeat { probe, .. } } =
            &mut action
            && !context.is_accomplice(*recipient)
        {
            let now = context.now.monotonic;
            self.split.take_if(|(_, expires_at)| *expires_at <= now);
            let (ahead, _) = *self.split.get_or_insert_with(|| {
                context.record_attack(Attack::EquivocatingProbes);
                (find_half_ahead(context), now + SPLIT_INTERVAL)
            });
            shift_probe(
                probe,
                if ahead.contains(*recipient) { self.offset_ms } else { -self.offset_ms },
            );
        }
        context.emit_action(action);
    }
}

/// Splits by index while there are no measurements.
fn find_half_ahead(context: &Context<'_>) -> ValidatorMask {
    let clock = context.validator.get_clock();
    let mut honest: Vec<_> = context.coalition.plan.get_honest().iter_indexes().collect();
    honest.sort_by_cached_key(|&peer| clock.get_peer_clock(peer).map(|clock| clock.offset_ns));
    honest[honest.len() / 2..].iter().copied().collect()
}
