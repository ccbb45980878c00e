//! The in-memory connection between the adapter and its host.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use dalton_admission::{BidWait, MemoryReservation, Origin};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};

/// One direction. Its buffer keeps the size of its greatest backlog until both ends are dropped.
struct Backlog {
    written_bytes: AtomicUsize,
    read_bytes: AtomicUsize,
    memory: Mutex<MemoryReservation>,
}

/// One end of a pipe whose buffers count against the memory budget.
pub struct Pipe {
    stream: DuplexStream,
    input: Arc<Backlog>,
    output: Arc<Backlog>,
    /// Ends when a read finds no input, and so the host has decoded all.
    pub(crate) bid_wait: Option<BidWait>,
}

impl Pipe {
    pub(crate) fn create_pair(origin: &Origin, capacity_bytes: usize) -> (Self, Self) {
        let (first, second) = tokio::io::duplex(capacity_bytes);
        let [input, output] = [(); 2].map(|()| {
            let memory = origin.reserve_memory(0).into();
            Arc::new(Backlog { written_bytes: 0.into(), read_bytes: 0.into(), memory })
        });
        let first =
            Self { stream: first, input: input.clone(), output: output.clone(), bid_wait: None };
        (first, Self { stream: second, input: output, output: input, bid_wait: None })
    }
}

impl AsyncRead for Pipe {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.input.read_bytes.load(Relaxed) == self.input.written_bytes.load(Relaxed) {
            self.bid_wait = None;
        }
        let old_length = buffer.filled().len();
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.input.read_bytes.fetch_add(buffer.filled().len() - old_length, Relaxed);
        poll
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let read_bytes = self.output.read_bytes.load(Relaxed);
        let size_bytes = ready!(Pin::new(&mut self.stream).poll_write(context, bytes))?;
        let written_bytes = self.output.written_bytes.fetch_add(size_bytes, Relaxed) + size_bytes;
        self.output.memory.lock().grow_to(written_bytes.saturating_sub(read_bytes));
        Poll::Ready(Ok(size_bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
