//! Having Linux sort a port's datagrams among its sockets. See journals 1083 and 1172.

use std::io;

use nix::libc::{
    BPF_A, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_JA, BPF_JEQ, BPF_JMP, BPF_MOD, BPF_MUL, BPF_RET,
    BPF_RSH, BPF_W, SKF_NET_OFF,
};
use socket2::{SockRef, Socket, Type};

use crate::bpf::{load, op, skip_if, skip_unless, steer_port};

/// The first word of a STUN binding request, but for its length.
const BINDING_REQUEST: u32 = 0x0001_0000;
/// A connectivity check has more bytes of attributes than this, since it has a name and a MAC.
const MOST_ATTRIBUTE_BYTES: u32 = 0x1f;

/// So many more sockets on the port of `first`, which get the binding requests that are not checks.
/// All from one address go to the same, since that remembers which ports have asked.
pub(super) fn open_for_stun(first: SockRef, count: usize) -> io::Result<Vec<Socket>> {
    let address = first.local_addr()?;
    // The first was bound without this, so a server that is started twice still finds its port taken.
    first.set_reuse_port(true)?;
    let open = |_| {
        let other = Socket::new(address.domain(), Type::DGRAM, None)?;
        if address.is_ipv6() {
            other.set_only_v6(first.only_v6()?)?;
        }
        other.set_reuse_port(true)?;
        other.bind(&address).map(|()| other)
    };
    let others = (0..count).map(open).collect::<io::Result<_>>()?;
    let mut program = [
        load(BPF_W, 0),
        op(BPF_ALU | BPF_AND, !MOST_ATTRIBUTE_BYTES),
        skip_if(BPF_JEQ, BINDING_REQUEST, 1),
        op(BPF_RET, 0),
        // The last word of the source's address, in either version of IP.
        load(BPF_B, SKF_NET_OFF),
        op(BPF_ALU | BPF_RSH, 4),
        skip_unless(BPF_JEQ, 4, 2),
        load(BPF_W, SKF_NET_OFF + 12),
        op(BPF_JMP | BPF_JA, 1),
        load(BPF_W, SKF_NET_OFF + 20),
        // Its socket, by Fibonacci hashing.
        op(BPF_ALU | BPF_MUL, 0x9e37_79b9),
        op(BPF_ALU | BPF_RSH, 16),
        op(BPF_ALU | BPF_MOD, count as u32),
        op(BPF_ALU | BPF_ADD, 1),
        op(BPF_RET | BPF_A, 0),
    ];
    steer_port(&first, &mut program).map(|()| others)
}
