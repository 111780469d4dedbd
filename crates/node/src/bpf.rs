//! The instructions of classic BPF, by which Linux lets any process filter and steer its own packets.

use std::io;

use nix::libc::{self, BPF_ABS, BPF_JMP, BPF_LD};
use socket2::{SockFilter, SockRef};

use crate::socket_options::write_option;

pub fn op(code: u32, k: u32) -> SockFilter {
    SockFilter::new(code as u16, 0, 0, k)
}

pub fn load(size: u32, offset: i32) -> SockFilter {
    op(BPF_LD | size | BPF_ABS, offset as u32)
}

pub fn skip_unless(test: u32, k: u32, skip: u8) -> SockFilter {
    SockFilter::new((BPF_JMP | test) as u16, 0, skip, k)
}

pub fn skip_if(test: u32, k: u32, skip: u8) -> SockFilter {
    SockFilter::new((BPF_JMP | test) as u16, skip, 0, k)
}

/// Has `program` choose, by its index, which of the sockets that share a port gets each packet.
pub fn steer_port(socket: &SockRef, program: &mut [SockFilter]) -> io::Result<()> {
    // A `SockFilter` is a `sock_filter` and nothing more.
    let program =
        libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr().cast() };
    write_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}
