//! The controller that QUIC sees.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use super::{CongestionController, MAX_ACK_DELAY};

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
        controller.round_peak_bytes = controller.round_peak_bytes.max(controller.get_used_bytes());
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent_at: Instant,
        bytes: u64,
        _: bool,
        estimator: &RttEstimator,
    ) {
        let controller = &mut *self.0.lock();
        controller.has_new_ack = true;
        controller.acked_until = controller.acked_until.max(sent_at);
        // A packet from before an outage may have taken another path.
        if controller.last_outage_at.is_none_or(|end| sent_at >= end) {
            let ack_delay = (now - sent_at).saturating_sub(controller.base_round_trip);
            controller.black_hole.record_ack(sent_at, bytes as usize, ack_delay);
            controller.bottleneck.record_ack(now, sent_at, bytes);
            controller.raw_round_trip = (now - sent_at).saturating_sub(MAX_ACK_DELAY);
        }
        if sent_at < controller.measured_from {
            controller.abandoned_bytes = controller.abandoned_bytes.saturating_sub(bytes);
            return;
        }
        controller.loss_sample.acked_packet_count += 1;
        controller.loss_sample.acked_bytes += bytes;
        // QUIC's smoothed estimate excludes the time for which the peer delays acknowledgements.
        let sample = estimator.get().min(now - sent_at);
        controller.latest_round_trip = sample;
        controller.round_min_round_trip = controller.round_min_round_trip.min(sample);
        controller.round_samples.0 += sample;
        controller.round_samples.1 += 1;
        controller.is_round_complete |= sent_at >= controller.round_started_at;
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
        if sent_at >= controller.measured_from {
            controller.abandoned_bytes = 0;
            controller.loss_sample.lost_bytes += lost_bytes - abandoned_bytes;
        }
        if controller.last_outage_at.is_none_or(|end| sent_at >= end) {
            controller.last_loss_at = Some(now);
            controller.record_overflow(now, sent_at, lost_bytes);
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
