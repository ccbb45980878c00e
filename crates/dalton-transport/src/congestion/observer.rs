//! The controller that QUIC sees.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use super::{CongestionController, MIN_LOSS_BURST_DURATION};

pub(crate) struct ObserverFactory;

impl ControllerFactory for ObserverFactory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Observer(Arc::new(Mutex::new(CongestionController::new(now, Duration::ZERO)))))
    }
}

/// Passes QUIC's packet accounting to a [`CongestionController`].
#[derive(Clone)]
pub(super) struct Observer(pub Arc<Mutex<CongestionController>>);

impl Controller for Observer {
    fn on_sent(&mut self, _: Instant, byte_count: u64, _: u64) {
        let controller = &mut *self.0.lock();
        controller.in_flight_bytes += byte_count;
    }

    fn on_ack(&mut self, now: Instant, sent_at: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let controller = &mut *self.0.lock();
        controller.has_new_ack = true;
        if sent_at > controller.acked_until + MIN_LOSS_BURST_DURATION {
            controller.ack_gap = Some(controller.acked_until..sent_at);
        }
        controller.acked_until = controller.acked_until.max(sent_at);
        // A packet from before an outage may have taken another path.
        if controller.last_outage_at.is_none_or(|end| sent_at >= end) {
            let ack_delay = (now - sent_at).saturating_sub(controller.round_trip.base);
            controller.black_hole.record_ack(sent_at, bytes as usize, ack_delay);
            let totals = &mut controller.delivery.totals;
            totals.sent_at = controller.acked_until;
            totals.acked_packet_count += 1;
            totals.acked_bytes += bytes;
        } else {
            controller.abandoned_bytes = controller.abandoned_bytes.saturating_sub(bytes);
        }
    }

    fn on_end_acks(&mut self, _: Instant, in_flight_bytes: u64, _: bool, _: Option<u64>) {
        let controller = &mut *self.0.lock();
        controller.in_flight_bytes = in_flight_bytes;
        controller.abandoned_bytes = controller.abandoned_bytes.min(in_flight_bytes);
    }

    fn on_congestion_event(&mut self, now: Instant, sent_at: Instant, _: bool, lost_bytes: u64) {
        let controller = &mut *self.0.lock();
        controller.in_flight_bytes = controller.in_flight_bytes.saturating_sub(lost_bytes);
        // QUIC declares the oldest packets lost first.
        let abandoned_bytes = controller.abandoned_bytes.min(lost_bytes);
        controller.abandoned_bytes -= abandoned_bytes;
        if controller.last_outage_at.is_none_or(|end| sent_at >= end) {
            (controller.abandoned_bytes, controller.last_loss_at) = (0, Some(now));
            controller.delivery.totals.lost_bytes += lost_bytes - abandoned_bytes;
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// A window above `u32::MAX` also turns QUIC's pacing off.
    fn window(&self) -> u64 {
        1 << 40
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
