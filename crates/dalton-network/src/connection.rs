//! One non-blocking TLS connection. Each call moves at most one chunk, so callers can be fair.

use std::io::{self, BufRead, Write};
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use mio::net::TcpStream;

use crate::RawInstant;
use crate::delay_line::DelayLine;
use crate::error::CloseReason;
use crate::framing::{FrameDecoder, FrameEncoder};
use crate::preamble::PREAMBLE_BYTES;
use crate::socket::Socket;

/// Four full TLS records. Encrypting and writing it takes tens of microseconds.
pub(crate) const CHUNK_BYTES: usize = 64 * 1024;

pub(crate) struct Connection {
    pub socket: Socket,
    pub remote_address: SocketAddr,
    preamble: [u8; PREAMBLE_BYTES],
    preamble_length: usize,
    tls: Option<rustls::Connection>,
    delay_line: Option<DelayLine>,
    /// The receive time of the last chunk from `delay_line`.
    emulated_arrival: RawInstant,
    pub encoder: FrameEncoder,
    pub decoder: FrameDecoder,
    /// Whether the inbound stream has ended and all of it has been decoded.
    pub has_ended: bool,
    /// Ticks since bytes last arrived, and since bytes were last sent.
    pub silent_tick_count: u32,
    pub idle_tick_count: u32,
}

impl Connection {
    pub fn new(stream: TcpStream, remote_address: SocketAddr, is_accepted: bool) -> Self {
        Self {
            socket: Socket::new(stream),
            remote_address,
            preamble: [0; PREAMBLE_BYTES],
            preamble_length: 0,
            tls: None,
            delay_line: None,
            encoder: FrameEncoder::default(),
            decoder: FrameDecoder::new(is_accepted),
            has_ended: false,
            silent_tick_count: 0,
            emulated_arrival: RawInstant::now(),
            idle_tick_count: 0,
        }
    }

    /// Returns whether a dial has completed its TCP handshake.
    pub fn check_established(&self) -> io::Result<bool> {
        self.socket.stream.take_error()?.map_or(Ok(self.socket.is_writable), Err)
    }

    /// Must be the first write, so that it fits in the socket's buffer.
    pub fn write_preamble(&mut self, preamble: &[u8]) -> io::Result<()> {
        self.socket.stream.set_nodelay(true)?;
        self.socket.stream.write_all(preamble)
    }

    pub fn has_preamble(&self) -> bool {
        self.preamble_length == PREAMBLE_BYTES
    }

    /// Returns the remote end's preamble once it is complete.
    pub fn read_preamble(&mut self) -> Result<Option<[u8; PREAMBLE_BYTES]>, CloseReason> {
        match self.socket.read_chunk(&mut self.preamble[self.preamble_length..]) {
            Some(([], _)) => return Err(CloseReason::Closed),
            Some((bytes, _)) => self.preamble_length += bytes.len(),
            None => {}
        }
        Ok(self.has_preamble().then_some(self.preamble))
    }

    pub fn start_tls(&mut self, tls: rustls::Connection, delay_line: Option<DelayLine>) {
        self.tls = Some(tls);
        self.delay_line = delay_line;
    }

    pub fn is_authenticated(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| !tls.is_handshaking())
    }

    /// Reads one chunk and, if `may_decode`, passes one to the decoder.
    pub fn receive_chunk(
        &mut self,
        buffer: &mut [u8],
        may_decode: bool,
    ) -> Result<(), CloseReason> {
        let chunk = if self.can_read(may_decode) { self.socket.read_chunk(buffer) } else { None };
        let Some(delay_line) = &mut self.delay_line else {
            return chunk.map_or(Ok(()), |(chunk, _)| self.decrypt_chunk(chunk, RawInstant::now()));
        };
        if let Some((chunk, sent_at)) = chunk {
            delay_line.push_chunk(chunk, sent_at);
        }
        if may_decode && let Some((chunk, arrival)) = delay_line.pop_chunk(Instant::now()) {
            // Reading the age first makes a preemption delay the receive time, never advance it.
            let age = arrival.elapsed();
            self.emulated_arrival = self.emulated_arrival.max(RawInstant::now() - age);
            self.decrypt_chunk(&chunk, self.emulated_arrival)?;
        }
        Ok(())
    }

    /// Returns whether [`Self::receive_chunk`] would read from the socket.
    pub fn can_read(&self, may_decode: bool) -> bool {
        self.socket.is_readable && self.delay_line.as_ref().map_or(may_decode, DelayLine::has_space)
    }

    pub fn get_next_arrival(&self) -> Option<Instant> {
        self.delay_line.as_ref()?.get_next_arrival()
    }

    fn decrypt_chunk(&mut self, mut chunk: &[u8], arrival: RawInstant) -> Result<(), CloseReason> {
        let tls = self.tls.as_mut().expect("TLS starts before the first chunk is received");
        self.silent_tick_count = 0;
        self.has_ended |= chunk.is_empty();
        while !chunk.is_empty() {
            // rustls consumes nothing after a close_notify alert.
            if tls.read_tls(&mut chunk)? == 0 {
                return Err(CloseReason::Closed);
            }
            if let Err(error) = tls.process_new_packets() {
                // The alert lets the remote end log the cause. The connection closes either way.
                let _ = tls.write_tls(&mut self.socket.stream);
                return Err(error.into());
            }
            let mut reader = tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                self.decoder.decode_bytes(plaintext, arrival)?;
                let byte_count = plaintext.len();
                reader.consume(byte_count);
            }
        }
        Ok(())
    }

    /// Encrypts and writes one chunk. Returns whether another call could write more.
    pub fn send_chunk(
        &mut self,
        buffer: &mut Vec<u8>,
        pop_frame: impl FnMut() -> Option<Bytes>,
    ) -> Result<bool, CloseReason> {
        self.flush_ciphertext();
        let Some(tls) = self.tls.as_mut().filter(|_| self.socket.is_writable) else {
            return Ok(false);
        };
        self.encoder.fill_chunk(buffer, CHUNK_BYTES, pop_frame);
        if buffer.is_empty() {
            return Ok(false);
        }
        tls.writer().write_all(buffer)?;
        self.idle_tick_count = 0;
        self.flush_ciphertext();
        Ok(self.socket.is_writable)
    }

    fn flush_ciphertext(&mut self) {
        let Some(tls) = &mut self.tls else { return };
        while self.socket.is_writable && tls.wants_write() {
            // After a fatal error the inbound stream ends too, but only after the data in flight.
            self.socket.is_writable = tls.write_tls(&mut self.socket.stream).is_ok();
        }
    }
}
