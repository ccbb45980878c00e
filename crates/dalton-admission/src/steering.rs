//! Directs the kernel to put the new connections of some addresses into other accept queues.
//!
//! Each socket of an `SO_REUSEPORT` group has a queue, and a classic BPF program returns the index
//! of the socket for each handshake. That needs no privilege.

use std::io;
use std::net::{IpAddr, TcpListener};

use nix::libc::{
    BPF_ABS, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_RSH, BPF_W, SKF_NET_OFF,
    sock_filter, sock_fprog,
};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{SockRef, Socket, Type};

const IPV4_SOURCE_OFFSET: i32 = 12;
const IPV6_SOURCE_OFFSET: i32 = 8;

/// Returns a further listener on the address of `first`. Its index is the next in their group.
///
/// `first` was bound without `SO_REUSEPORT`, so a second node on the same port still fails to start.
pub fn add_listener(first: &TcpListener, backlog: i32) -> io::Result<TcpListener> {
    let first = SockRef::from(first);
    first.set_reuse_port(true)?;
    let address = first.local_addr()?;
    let socket = Socket::new(address.domain(), Type::STREAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(first.only_v6()?)?;
    }
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(true)?;
    socket.bind(&address)?;
    socket.listen(backlog)?;
    Ok(socket.into())
}

/// Directs each address of `routes`, or its IPv6 /64 prefix, to the listener with that index, and all
/// others to the first. `socket` is any listener of the group.
pub fn set_routes(socket: &impl std::os::fd::AsFd, routes: &[(IpAddr, usize)]) -> io::Result<()> {
    let encode_instruction = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let load_header = |size, offset: i32| {
        encode_instruction(BPF_LD | size | BPF_ABS, (SKF_NET_OFF + offset) as u32, 0)
    };
    let skip_unless_equal = |value, count| encode_instruction(BPF_JMP | BPF_JEQ, value, count);
    let mut program = Vec::new();
    for &(address, index) in routes {
        let (version, words) = match address {
            IpAddr::V4(address) => (4, vec![(IPV4_SOURCE_OFFSET, address.to_bits())]),
            IpAddr::V6(address) => {
                let get_word = |shift: u32| (address.to_bits() >> shift) as u32;
                (
                    6,
                    vec![
                        (IPV6_SOURCE_OFFSET, get_word(96)),
                        (IPV6_SOURCE_OFFSET + 4, get_word(64)),
                    ],
                )
            }
        };
        let mut remaining_count = 2 * words.len() as u8 + 1;
        program.extend([
            load_header(BPF_B, 0),
            encode_instruction(BPF_ALU | BPF_RSH, 4, 0),
            skip_unless_equal(version, remaining_count),
        ]);
        for (offset, word) in words {
            remaining_count -= 2;
            program.extend([load_header(BPF_W, offset), skip_unless_equal(word, remaining_count)]);
        }
        program.push(encode_instruction(BPF_RET, index as u32, 0));
    }
    program.push(encode_instruction(BPF_RET, 0, 0));
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}
