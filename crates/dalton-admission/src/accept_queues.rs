//! The kernel's queues of new connections for one port, which are served in turn.
//!
//! A queue is first in, first out, and drops handshakes while it is full. So an address that keeps the
//! shared queue from emptying is moved to a separate one, until that is empty.

use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{unconstrained, yield_now};

use crate::input_monitor::InputTimes;
use crate::{Origin, Origins, Usage, steering};

const LISTEN_BACKLOG: usize = 4096;
const BACKLOG_LIMIT_PATH: &str = "/proc/sys/net/core/somaxconn";
pub const SEPARATE_QUEUE_COUNT: usize = 4;
/// An address is moved after this many of its connections, if the shared queue was never empty.
const MAX_SHARED_CONNECTION_COUNT: usize = 64;
/// The moved addresses. With more, the program could exceed `net.core.optmem_max`.
const MAX_ROUTE_COUNT: usize = 64;
/// The connections that are accepted before other tasks run.
const MAX_ACCEPTS_PER_TURN: usize = 32;

struct Queue {
    socket: TcpListener,
    times: Option<Arc<InputTimes>>,
    /// The connections accepted since the queue was last empty.
    consecutive_count: usize,
}

pub struct AcceptQueues {
    origins: Origins,
    /// The first is the shared one.
    queues: Vec<Queue>,
    backlog: usize,
    next_index: usize,
    turn_accept_count: usize,
    /// The last consecutive connections of the shared queue, up to `backlog`.
    shared_usage: Usage,
    /// Each moved address with the index of its queue.
    routes: Vec<(IpAddr, usize)>,
}

pub struct AcceptedStream {
    pub stream: TcpStream,
    pub origin: Origin,
    /// A lower bound.
    pub arrived_at: Instant,
}

impl AcceptQueues {
    pub fn new(socket: std::net::TcpListener, origins: Origins) -> io::Result<Self> {
        SockRef::from(&socket).listen(LISTEN_BACKLOG as i32)?;
        let add_listener = |_| steering::add_listener(&socket, LISTEN_BACKLOG as i32);
        let separate = (0..SEPARATE_QUEUE_COUNT).map(add_listener).collect::<io::Result<Vec<_>>>();
        let separate = separate.and_then(|it| steering::set_routes(&socket, &[]).map(|()| it));
        let separate = separate.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot add accept queues, so one address's connections can delay another's");
            Vec::new()
        });
        let create_queue = |socket: std::net::TcpListener| {
            socket.set_nonblocking(true)?;
            let times = origins.bid_waits.monitor_socket(&socket, Instant::now())?;
            Ok(Queue { socket: TcpListener::from_std(socket)?, times, consecutive_count: 0 })
        };
        let queues =
            [socket].into_iter().chain(separate).map(create_queue).collect::<io::Result<_>>()?;
        let limit_text = std::fs::read_to_string(BACKLOG_LIMIT_PATH).unwrap_or_default();
        Ok(Self {
            origins,
            queues,
            backlog: LISTEN_BACKLOG.min(limit_text.trim().parse().unwrap_or(LISTEN_BACKLOG)),
            next_index: 0,
            turn_accept_count: 0,
            shared_usage: Usage::default(),
            routes: Vec::new(),
        })
    }

    pub async fn accept_stream(&mut self) -> io::Result<AcceptedStream> {
        self.turn_accept_count = (self.turn_accept_count + 1) % MAX_ACCEPTS_PER_TURN;
        if self.turn_accept_count == 0 {
            yield_now().await;
        }
        // Within Tokio's budget, a queue could be pending although it is not empty.
        unconstrained(poll_fn(|context| {
            let mut polls = (0..self.queues.len()).map(|_| {
                self.next_index = (self.next_index + 1) % self.queues.len();
                self.poll_queue(self.next_index, context)
            });
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        }))
        .await
    }

    fn poll_queue(
        &mut self,
        index: usize,
        context: &mut Context,
    ) -> Poll<io::Result<AcceptedStream>> {
        let (queue, now) = (&mut self.queues[index], Instant::now());
        let arrived_at = queue.times.as_ref().map_or(now, |times| times.get_arrival_time());
        let Poll::Ready((stream, address)) = queue.socket.poll_accept(context)? else {
            // Only the first pending poll after a connection has asked the kernel.
            if std::mem::take(&mut queue.consecutive_count) > 0 {
                queue.times.iter().for_each(|times| times.record_empty_socket(now));
                self.handle_empty_queue();
            }
            return Poll::Pending;
        };
        queue.consecutive_count += 1;
        if queue.consecutive_count >= self.backlog {
            // The queue may have been full, and a dropped handshake may have preceded a bid.
            self.origins.bid_waits.record_refusal();
        }
        let origin = self.origins.create_origin(address.ip(), now);
        if index == 0 {
            self.count_shared_connection(origin.get_address());
        }
        Poll::Ready(Ok(AcceptedStream { stream, origin, arrived_at }))
    }

    fn count_shared_connection(&mut self, address: IpAddr) {
        if self.shared_usage.get_total_amount() >= LISTEN_BACKLOG {
            self.shared_usage = Usage::default();
        }
        self.shared_usage.replace_amount(address, 0, 1);
        let count_routes = |index: &usize| self.routes.iter().filter(|it| it.1 == *index).count();
        if self.shared_usage.get_amount(address) == MAX_SHARED_CONNECTION_COUNT
            && self.routes.len() < MAX_ROUTE_COUNT
            && self.routes.iter().all(|route| route.0 != address)
            && let Some(index) = (1..self.queues.len()).min_by_key(count_routes)
        {
            self.routes.push((address, index));
            self.apply_routes();
        }
    }

    /// Once the shared queue is empty, returns to it each address whose own queue is empty too.
    fn handle_empty_queue(&mut self) {
        if self.queues[0].consecutive_count > 0 {
            return;
        }
        self.shared_usage = Usage::default();
        let route_count = self.routes.len();
        self.routes.retain(|route| self.queues[route.1].consecutive_count > 0);
        if self.routes.len() != route_count {
            self.apply_routes();
        }
    }

    /// After a failure the earlier routes stay. Every queue is served, so no connection is lost.
    fn apply_routes(&self) {
        let _ = steering::set_routes(&self.queues[0].socket, &self.routes);
    }
}
