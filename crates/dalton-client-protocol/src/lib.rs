//! The protocol between a client and a validator: length-prefixed Borsh frames over TCP or HTTP.
//!
//! Each side first sends a [`Hello`], without waiting for the other's, and closes the connection
//! if [`Hello::check_peer`] fails. After it, the client sends [`Request`]s, pipelined, and the
//! validator sends [`Response`]s. Responses to different requests can come in any order.
//!
//! [`submitter`] decides where and when a client sends its transactions.
//!
//! A variant's position is its encoding: add variants only at the end.

mod access;
mod archive;
mod frame;
mod handshake;
mod history;
mod http;
mod message;
mod misdirection;
mod state;
mod statement_line;
mod statement_page;
pub mod submitter;
mod token;

pub use access::*;
pub use archive::*;
pub use frame::*;
pub use handshake::*;
pub use history::*;
pub use http::*;
pub use message::*;
pub use misdirection::Misdirection;
pub use state::*;
pub use statement_line::StatementLine;
pub use statement_page::*;
pub use token::*;

/// The limit on the payload of a client's frame. It exceeds the transaction limit, so that an
/// oversized transaction gets a refusal instead of a closed connection.
pub const MAX_REQUEST_BYTES: usize = 64 << 10;
/// The limit on the payload of a validator's frame. It fits a block with 1.5 million entries.
pub const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// The most unexpired submissions that may await a proof on one connection. A further one is
/// refused as overloaded.
pub const MAX_AWAITED_TRANSACTIONS: usize = 1 << 18;
/// The most unanswered queries on one connection. A further one fails as overloaded.
pub const MAX_PENDING_QUERIES: usize = 64;
/// The most configuration proofs in one reply.
pub const MAX_PROOFS_PER_REPLY: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("this port requires TLS")]
    TlsRequired,
    #[error(transparent)]
    Token(#[from] TokenError),
    #[error("a frame has {size_bytes} bytes; the limit is {limit_bytes}")]
    OversizedFrame { size_bytes: usize, limit_bytes: usize },
    #[error(transparent)]
    MalformedFrame(#[from] dalton_types::DecodeError),
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
}
