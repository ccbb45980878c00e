//! Wrappers that change what a node's validator receives or sends.

use dalton_node::WrapValidator;
use dalton_types::{ClockReading, MonotonicTime, Refusal, Transaction};
use dalton_validator::{Action, Event, StateMachine, Validator};

/// The validator misses the events for which `is_dropped` holds.
pub fn drop_events(
    is_dropped: impl FnMut(&Validator, &Event) -> bool + Send + 'static,
) -> WrapValidator {
    let poll_action = Validator::poll_action;
    Box::new(move |validator, _| Box::new(Interceptor { validator, is_dropped, poll_action }))
}

/// The node gets its actions from `poll_action` instead of from the validator.
pub fn replace_actions(
    poll_action: impl FnMut(&mut Validator) -> Option<Action> + Send + 'static,
) -> WrapValidator {
    let is_dropped = |_: &Validator, _: &Event| false;
    Box::new(move |validator, _| Box::new(Interceptor { validator, is_dropped, poll_action }))
}

struct Interceptor<D, P> {
    validator: Validator,
    is_dropped: D,
    poll_action: P,
}

impl<D, P> StateMachine for Interceptor<D, P>
where
    D: FnMut(&Validator, &Event) -> bool + Send,
    P: FnMut(&mut Validator) -> Option<Action> + Send,
{
    fn handle_event(&mut self, now: ClockReading, event: Event) {
        if !(self.is_dropped)(&self.validator, &event) {
            self.validator.handle_event(now, event);
        }
    }

    fn submit_transaction(
        &mut self,
        now: ClockReading,
        transaction: Transaction,
    ) -> Result<(), Refusal> {
        self.validator.submit_transaction(now, transaction)
    }

    fn poll_action(&mut self) -> Option<Action> {
        (self.poll_action)(&mut self.validator)
    }

    fn get_timer_deadline(&self) -> MonotonicTime {
        self.validator.get_timer_deadline()
    }

    fn get_close_deadline(&self) -> Option<MonotonicTime> {
        self.validator.get_close_deadline()
    }

    fn get_validator(&self) -> &Validator {
        &self.validator
    }
}

/// Fails the start of a validator that needs a `Rejoin`.
pub fn assert_log_is_kept() -> WrapValidator {
    Box::new(|validator, _| {
        assert!(!validator.is_awaiting_epoch());
        Box::new(validator)
    })
}
