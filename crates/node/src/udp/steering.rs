//! Having Linux sort a port's datagrams between two sockets. See journal 1083.

use std::io;

use nix::libc::{BPF_ALU, BPF_AND, BPF_JEQ, BPF_RET, BPF_W};
use socket2::{SockRef, Socket, Type};

use crate::bpf::{load, op, skip_unless, steer_port};

/// The first word of a STUN binding request, but for its length.
const BINDING_REQUEST: u32 = 0x0001_0000;
/// A connectivity check has more bytes of attributes than this, since it has a name and a MAC.
const MOST_ATTRIBUTE_BYTES: u32 = 0x1f;

/// Another socket on the port of `first`, which gets the binding requests that are not checks.
pub(super) fn open_for_stun(first: SockRef) -> io::Result<Socket> {
    let address = first.local_addr()?;
    let second = Socket::new(address.domain(), Type::DGRAM, None)?;
    if address.is_ipv6() {
        second.set_only_v6(first.only_v6()?)?;
    }
    // The first was bound without this, so a server that is started twice still finds its port taken.
    first.set_reuse_port(true)?;
    second.set_reuse_port(true)?;
    second.bind(&address)?;
    let mut program = [
        load(BPF_W, 0),
        op(BPF_ALU | BPF_AND, !MOST_ATTRIBUTE_BYTES),
        skip_unless(BPF_JEQ, BINDING_REQUEST, 1),
        op(BPF_RET, 1),
        op(BPF_RET, 0),
    ];
    steer_port(&first, &mut program).map(|()| second)
}
