//! Socket creation, and the UDP sockets of the peer port.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use bytes::BytesMut;
use dalton_transport::Transmit;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use socket2::{Domain, SockRef, Socket, Type};

use crate::retry_queue::is_queue_full;

/// Holds about 1.3 s of the reference load, as the kernel counts it.
const TOTAL_BUFFER_BYTES: usize = 32 << 20;
pub const MAX_SOCKET_COUNT: usize = 20;
/// Receive offload joins packets up to this size.
const MAX_MESSAGE_BYTES: usize = 1 << 16;
/// Covers a QUIC short header's connection id.
const QUOTED_BYTES: usize = 32;
const MAX_SEND_ATTEMPT_COUNT: usize = 4;

pub(crate) struct Packet {
    pub remote: SocketAddr,
    pub local_ip: Option<IpAddr>,
    pub content: BytesMut,
    /// Whether `content` is the start of a sent packet, quoted by an ICMP "port unreachable".
    pub is_unreachable_error: bool,
    /// The time since the kernel received it, by the system clock, which can step.
    pub age: Duration,
}

struct Member {
    socket: UdpSocket,
    state: UdpSocketState,
    is_readable: bool,
    has_errors: bool,
}

/// Sockets that share one port. An unprivileged process often gets only 416 KB of buffer per
/// socket, so it opens several, and the kernel assigns each peer to one.
pub(crate) struct SocketGroup {
    members: Vec<Member>,
    buffers: [Vec<u8>; BATCH_SIZE],
}

impl SocketGroup {
    /// Registers the sockets under tokens below [`MAX_SOCKET_COUNT`].
    pub fn new(first: UdpSocket, registry: &Registry) -> io::Result<Self> {
        // The kernel doubles the requested size.
        let request_bytes = TOTAL_BUFFER_BYTES / 2;
        Self::with_buffers(first, registry, |socket| {
            SockRef::from(socket).set_send_buffer_size(request_bytes)?;
            // Only CAP_NET_ADMIN may exceed `net.core.rmem_max`.
            setsockopt(socket, sockopt::RcvBufForce, &request_bytes)
                .or_else(|_| SockRef::from(socket).set_recv_buffer_size(request_bytes))
        })
    }

    fn with_buffers(
        first: UdpSocket,
        registry: &Registry,
        set_buffer_sizes: impl Fn(&UdpSocket) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (address, options) = (first.local_addr()?, SockRef::from(&first));
        set_buffer_sizes(&first)?;
        let socket_count = TOTAL_BUFFER_BYTES.div_ceil(options.recv_buffer_size()?);
        // `first` was bound without this option, so a second validator on the port still fails.
        options.set_reuse_port(socket_count > 1)?;
        let mut sockets = vec![first];
        for _ in 1..socket_count.min(MAX_SOCKET_COUNT) {
            let socket = create_socket(address, Type::DGRAM)?;
            socket.set_reuse_port(true)?;
            socket.bind(&address.into())?;
            sockets.push(socket.into());
        }
        let create_member = |(index, socket): (usize, UdpSocket)| {
            let state = UdpSocketState::new((&socket).into())?;
            set_buffer_sizes(&socket)?;
            state.enable_transport_errors((&socket).into())?;
            let descriptor = socket.as_raw_fd();
            registry.register(&mut SourceFd(&descriptor), Token(index), Interest::READABLE)?;
            Ok(Member { socket, state, is_readable: true, has_errors: true })
        };
        Ok(Self {
            members: sockets
                .into_iter()
                .enumerate()
                .map(create_member)
                .collect::<io::Result<_>>()?,
            buffers: std::array::from_fn(|_| vec![0; MAX_MESSAGE_BYTES]),
        })
    }

    pub fn record_event(&mut self, event: &mio::event::Event) {
        if let Some(member) = self.members.get_mut(event.token().0) {
            member.is_readable |= event.is_readable();
            member.has_errors |= event.is_error();
        }
    }

    /// Returns whether there may be input for which no further event will be raised.
    pub fn has_unread_input(&self) -> bool {
        self.members.iter().any(|member| member.is_readable || member.has_errors)
    }

    pub fn get_max_segment_count(&self) -> usize {
        self.members.iter().map(|member| member.state.max_gso_segments()).min().unwrap_or(1)
    }

    /// Appends about `max_message_count` messages at most, equally from the readable sockets.
    pub fn receive_packets(&mut self, packets: &mut Vec<Packet>, max_message_count: usize) {
        let readable_count = self.members.iter().filter(|member| member.is_readable).count();
        let max_batch_count = max_message_count.div_ceil(BATCH_SIZE * readable_count.max(1));
        for member in &mut self.members {
            for _ in 0..max_batch_count {
                if member.is_readable {
                    member.receive_batch(&mut self.buffers, packets);
                }
            }
            // A process's last packets must precede the error that reports its end.
            if member.has_errors && !member.is_readable {
                member.receive_errors(packets);
            }
        }
    }

    /// A full send buffer, or a full queue at the interface, is an error for which [`is_queue_full`] holds.
    pub fn send_packets(&self, transmit: &Transmit, contents: &[u8]) -> io::Result<()> {
        let index = transmit.peer.map_or(0, |peer| peer.to_usize() % self.members.len());
        let Member { socket, state, .. } = &self.members[index];
        let message = quinn_udp::Transmit {
            destination: transmit.destination,
            ecn: None,
            contents,
            segment_size: transmit.segment_bytes,
            src_ip: transmit.source_ip,
        };
        // After an ICMP error about any destination, the next call reports it and sends nothing.
        let send_message = || state.try_send(socket.into(), &message);
        (1..MAX_SEND_ATTEMPT_COUNT).fold(send_message(), |result, _| match result {
            Err(error) if !is_queue_full(&error) => send_message(),
            result => result,
        })
    }
}

impl Member {
    fn receive_batch(&mut self, buffers: &mut [Vec<u8>; BATCH_SIZE], packets: &mut Vec<Packet>) {
        let mut slices = buffers.each_mut().map(|buffer| IoSliceMut::new(buffer));
        let mut messages = [RecvMeta::default(); BATCH_SIZE];
        let result = self.state.recv((&self.socket).into(), &mut slices, &mut messages);
        // An ICMP error also shortens a batch, but raises a new event.
        self.is_readable = match &result {
            Ok(message_count) => *message_count == BATCH_SIZE,
            Err(error) => error.kind() != ErrorKind::WouldBlock,
        };
        let system_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        for (message, buffer) in messages.iter().zip(&slices).take(result.unwrap_or(0)) {
            packets.extend(buffer[..message.len].chunks(message.stride.max(1)).map(|content| {
                Packet {
                    remote: canonicalize_address(message.addr),
                    local_ip: message.dst_ip.map(|ip| ip.to_canonical()),
                    content: content.into(),
                    is_unreachable_error: false,
                    age: system_time.saturating_sub(message.timestamp.unwrap_or(system_time)),
                }
            }));
        }
    }

    fn receive_errors(&mut self, packets: &mut Vec<Packet>) {
        self.has_errors = (0..BATCH_SIZE)
            .all(|_| self.receive_error().map(|packet| packets.extend(packet)).is_ok());
    }

    /// `quinn-udp` reads this queue too, but omits the quoted packet.
    fn receive_error(&self) -> nix::Result<Option<Packet>> {
        let (mut quoted, mut control) = ([0; QUOTED_BYTES], vec![0; 512]);
        let mut slices = [IoSliceMut::new(&mut quoted)];
        let (descriptor, flags) = (self.socket.as_raw_fd(), MsgFlags::MSG_ERRQUEUE);
        let message =
            recvmsg::<SockaddrStorage>(descriptor, &mut slices, Some(&mut control), flags)?;
        let is_port_closed = message.cmsgs()?.any(|control| match control {
            ControlMessageOwned::Ipv4RecvErr(error, _)
            | ControlMessageOwned::Ipv6RecvErr(error, _) => {
                error.ee_errno == Errno::ECONNREFUSED as u32
            }
            _ => false,
        });
        let remote = message.address.filter(|_| is_port_closed).and_then(|address| {
            let ipv4 = address.as_sockaddr_in().map(|&address| SocketAddr::V4(address.into()));
            ipv4.or(address.as_sockaddr_in6().map(|&address| SocketAddr::V6(address.into())))
        });
        let byte_count = message.bytes;
        Ok(remote.map(|remote| Packet {
            remote: canonicalize_address(remote),
            local_ip: None,
            content: quoted[..byte_count].into(),
            is_unreachable_error: true,
            age: Duration::ZERO,
        }))
    }
}

/// Converts the IPv4 addresses that a dual-stack socket reports as IPv6.
pub(crate) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

/// An IPv6 socket also serves IPv4, whatever `net.ipv6.bindv6only` says.
fn create_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

/// Acts as [`UdpSocket::bind`], but `[::]` always includes IPv4.
pub fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = create_socket(address, Type::DGRAM)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Acts as [`TcpListener::bind`], but `[::]` always includes IPv4.
pub fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    // The kernel limits the backlog to `net.core.somaxconn`.
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

/// Returns a socket on an ephemeral port that exchanges packets with `address` only.
pub(crate) fn connect_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = create_socket(address, Type::DGRAM)?;
    socket.connect(&address.into())?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_socket_buffers_together_hold_a_burst_and_keep_the_port_exclusive() {
        let (mut poll, first) =
            (mio::Poll::new().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let address = first.local_addr().unwrap();
        let set_size = |socket: &UdpSocket| SockRef::from(socket).set_recv_buffer_size(212_992);
        let mut group = SocketGroup::with_buffers(first, poll.registry(), set_size).unwrap();
        assert_eq!(UdpSocket::bind(address).unwrap_err().kind(), ErrorKind::AddrInUse);
        // One such buffer holds under 200 of these packets.
        for peer in [(); 200].map(|()| connect_socket(address).unwrap()) {
            (0..4).for_each(|_| assert_eq!(peer.send(&[0; 1400]).unwrap(), 1400));
        }
        let (mut packets, mut events) = (Vec::new(), mio::Events::with_capacity(64));
        while packets.len() < 800 {
            if !group.has_unread_input() {
                poll.poll(&mut events, Some(Duration::from_secs(10))).unwrap();
                assert!(!events.is_empty(), "only {} packets arrived", packets.len());
                events.iter().for_each(|event| group.record_event(event));
            }
            group.receive_packets(&mut packets, 512);
        }
    }
}
