//! A full mesh of mutually authenticated, encrypted links that carry opaque frames.
//!
//! A *session* with a peer is two TLS connections, one per [`Priority`], that start and end
//! together. One thread does all I/O and calls the event handler.
//!
//! # Contract
//!
//! - For each peer, [`NetworkEvent::Connected`] and [`NetworkEvent::Disconnected`] alternate, and
//!   frames are delivered only between the two.
//! - In each session and priority, the frames delivered are a prefix of the frames sent.
//! - Whenever a frame may have been lost, the session ends at both ends, and a new one starts as
//!   soon as the peer is reachable. Frames sent without a session are dropped.

mod address;
mod config;
mod connection;
mod delay_line;
mod emulation;
mod error;
mod event_loop;
mod frame;
mod framing;
mod preamble;
mod probe;
mod queues;
mod raw_instant;
mod routes;
mod socket;
#[cfg(feature = "testing")]
pub mod testing;
mod tls;

use std::net::TcpListener;
use std::thread::JoinHandle;

use dalton_types::{ValidatorIndex, ValidatorSet};

pub use config::*;
pub use delay_line::draw_retransmission_delay;
pub use emulation::{EmulationConfig, LinkConditions, LinkEmulator, MAX_LOSS_PERCENT};
pub use error::{EmulationError, FrameTooLarge, StartError};
pub use frame::{Frame, InboundPermit, Priority};
pub use probe::{ProbeError, probe_peer};
pub use queues::NetworkSender;
pub use raw_instant::RawInstant;

#[derive(Debug)]
pub enum NetworkEvent {
    /// A session has started. Frames sent to this peer earlier may have been lost.
    Connected(ValidatorIndex),
    Disconnected(ValidatorIndex),
    Frame(Frame),
}

/// Owns the I/O thread. Dropping it closes every socket and joins the thread.
pub struct Network {
    route_builder: routes::RouteBuilder,
    sender: NetworkSender,
    thread: Option<JoinHandle<()>>,
}

impl Network {
    /// Starts to accept on `listener` and to dial.
    ///
    /// `handle_event` runs on the I/O thread, so it must not block. It may call a
    /// [`NetworkSender`]. To apply backpressure, it keeps each frame's [`InboundPermit`].
    pub fn start(
        config: NetworkConfig,
        listener: TcpListener,
        handle_event: impl FnMut(NetworkEvent) + Send + 'static,
    ) -> Result<Self, StartError> {
        let route_builder = routes::RouteBuilder::new(&config)?;
        let routes = route_builder.build_routes(&config.context.validators, &config.addresses)?;
        let local_index = route_builder.local_index;
        let mut event_loop =
            event_loop::EventLoop::new(config, local_index, listener, Box::new(handle_event))?;
        event_loop.set_routes(routes);
        let sender = event_loop.get_sender();
        let builder = std::thread::Builder::new().name("network".to_owned());
        Ok(Self { route_builder, sender, thread: Some(builder.spawn(move || event_loop.run())?) })
    }

    /// Changes the peers. Only the sessions of removed and rekeyed validators end; a new address
    /// applies to the next dial. `addresses` is as in [`NetworkConfig`].
    pub fn set_validators(
        &self,
        validators: &ValidatorSet,
        addresses: &[String],
    ) -> Result<(), StartError> {
        self.sender.request_routes(self.route_builder.build_routes(validators, addresses)?);
        Ok(())
    }

    pub fn get_sender(&self) -> NetworkSender {
        self.sender.clone()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.sender.request_stop();
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the network thread panicked");
        }
    }
}
