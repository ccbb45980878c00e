//! A client's socket, which counts the buffers of the layers above it against the memory budget.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::input_monitor::InputTimes;
use crate::{MemoryReservation, Origin};

/// The most that TLS and HTTP each buffer in one direction.
const LAYER_BUFFER_BYTES: usize = 64 << 10;
/// After more input without a request, such as TLS key updates, each read ends the task's turn.
const MAX_UNPARSED_BYTES_PER_TURN: usize = 32 << 10;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(60);

pub struct ClientSocket {
    stream: TcpStream,
    origin: Origin,
    times: Option<Arc<InputTimes>>,
    input: UnparsedInput,
    has_yielded: bool,
    /// Positive while a write is blocked.
    output: MemoryReservation,
}

/// Counts the bytes that a socket has received since its last complete request, or part of a body.
#[derive(Clone)]
pub struct UnparsedInput(Arc<Mutex<(usize, MemoryReservation)>>);

impl UnparsedInput {
    /// For a parser that keeps its buffer. The greatest count stays reserved.
    pub fn reset_count(&self) {
        self.0.lock().0 = 0;
    }

    /// For a parser that counts its own buffer.
    pub fn release_memory(&self) {
        let (size_bytes, memory) = &mut *self.0.lock();
        *size_bytes = 0;
        memory.set_size(0);
    }

    fn add_bytes(&self, added_bytes: usize) {
        let (size_bytes, memory) = &mut *self.0.lock();
        *size_bytes = (*size_bytes + added_bytes).min(2 * LAYER_BUFFER_BYTES);
        memory.grow_to(*size_bytes);
    }
}

impl ClientSocket {
    pub(crate) fn new(
        stream: TcpStream,
        origin: &Origin,
        times: Option<Arc<InputTimes>>,
    ) -> io::Result<Self> {
        let socket = SockRef::from(&stream);
        // Keeps a stalled reader's backlog in the process, where it is counted and limited.
        socket.set_tcp_notsent_lowat(128 << 10)?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME))?;
        stream.set_nodelay(true)?;
        let input = UnparsedInput(Arc::new((0, origin.reserve_memory(0)).into()));
        let output = origin.reserve_memory(0);
        Ok(Self { stream, origin: origin.clone(), times, input, has_yielded: false, output })
    }

    pub fn get_stream(&self) -> &TcpStream {
        &self.stream
    }

    pub fn get_unparsed_input(&self) -> UnparsedInput {
        self.input.clone()
    }

    /// The layers above read only when they hold no complete request. So a read ends the wait of the
    /// earlier input, and starts that of its own.
    fn poll_timed_read(
        &mut self,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Some(times) = &self.times else {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        };
        let (arrived_at, read_at, old_length) =
            (times.get_arrival_time(), Instant::now(), buffer.filled().len());
        times.undecoded_since.store_instant(Some(arrived_at));
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        if buffer.filled().len() == old_length {
            times.undecoded_since.store_instant(None);
        } else {
            self.origin.set_arrival_time(arrived_at);
            if buffer.remaining() > 0 {
                times.record_empty_socket(read_at);
            }
        }
        poll
    }

    fn count_output<T>(&mut self, poll: Poll<T>) -> Poll<T> {
        self.output.set_size(if poll.is_pending() { 2 * LAYER_BUFFER_BYTES } else { 0 });
        poll
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let is_turn_used = self.input.0.lock().0 > MAX_UNPARSED_BYTES_PER_TURN;
        self.has_yielded = is_turn_used && !self.has_yielded;
        if self.has_yielded {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let old_length = buffer.filled().len();
        let poll = self.poll_timed_read(context, buffer);
        self.input.add_bytes(buffer.filled().len() - old_length);
        poll
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.count_output(poll)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.count_output(poll)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
