//! What Linux tells an unprivileged process about its TCP traffic, and how to hold that back.

use std::fs::File;
use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::libc::{
    self, BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JGT, BPF_JMP,
    BPF_JSET, BPF_LD, BPF_LSH, BPF_MISC, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X,
    SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF,
};
use socket2::{SockFilter, SockRef};
use swarmcast_proto::TimeDelta;

use super::flood::Sampling;
use super::stream::TcpInfo;

/// A connection ends once its peer has acknowledged nothing, or had no room, for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Options for a listener, which its connections inherit.
pub fn tune(listener: SockRef) -> io::Result<()> {
    // The kernel takes no more from us until it has sent what it has.
    listener.set_tcp_notsent_lowat(1)?;
    listener.set_tcp_user_timeout(Some(STALL_TIMEOUT))
}

/// `struct tcp_info`, as far as `tcpi_bytes_sent`. `None` before Linux 4.19, which added that.
pub fn tcp_info(socket: SockRef) -> Option<TcpInfo> {
    let mut raw = [0_u8; 208];
    let mut len = raw.len() as libc::socklen_t;
    // No safe wrapper in `rustix`, `nix` or `socket2` offers this option.
    #[allow(unsafe_code)]
    // SAFETY: the kernel writes at most `len` bytes to `raw`, and any bytes are valid there.
    let status = unsafe {
        let (fd, buffer) = (socket.as_raw_fd(), raw.as_mut_ptr().cast());
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut len)
    };
    if status != 0 || len as usize != raw.len() {
        return None;
    }
    let u32_at = |at: usize| Some(u32::from_ne_bytes(*raw[at..].first_chunk()?) as usize);
    let u64_at = |at: usize| Some(u64::from_ne_bytes(*raw[at..].first_chunk()?) as usize);
    const CLOSE: u8 = 7;
    Some(TcpInfo {
        is_closed: raw[0] == CLOSE,
        mss: u32_at(16)?,
        bytes_acked: u64_at(120)?,
        min_rtt: TimeDelta::micros(u32_at(148)? as i64),
        segments_sent: u32_at(136)?,
        bytes_sent: u64_at(200)?,
    })
}

/// Has the kernel ignore SYNs from the prefixes of the `blocked` addresses, and whatever
/// `sampling` says of all that comes to the listener.
pub fn set_filter(listener: SockRef, sampling: Sampling, blocked: &[IpAddr]) {
    const SYN: u32 = 2;
    let op = |code: u32, k: u32| SockFilter::new(code as u16, 0, 0, k);
    let load = |size, offset: i32| op(BPF_LD | size | BPF_ABS, offset as u32);
    let skip_unless = |test: u32, k, skip| SockFilter::new((BPF_JMP | test) as u16, 0, skip, k);
    let skip_if = |test: u32, k, skip| SockFilter::new((BPF_JMP | test) as u16, skip, 0, k);
    let (drop, accept) = (|| op(BPF_RET, 0), || op(BPF_RET, u32::MAX));

    // Offsets count from the TCP header, and with `SKF_NET_OFF` from the IP header.
    let load_ip_version = || [load(BPF_B, SKF_NET_OFF), op(BPF_ALU | BPF_RSH, 4)];

    let mut program = Vec::from(load_ip_version());
    program.extend([
        // The source's /24 or /32.
        skip_unless(BPF_JEQ, 4, 3),
        load(BPF_W, SKF_NET_OFF + 12),
        op(BPF_ALU | BPF_RSH, 8),
        op(BPF_JMP | BPF_JA, 1),
        load(BPF_W, SKF_NET_OFF + 8),
        // Its group's bit, by Fibonacci hashing.
        op(BPF_ALU | BPF_MUL, 0x9e37_79b9),
        op(BPF_ALU | BPF_RSH, 27),
        op(BPF_MISC | BPF_TAX, 0),
        op(BPF_LD | BPF_IMM, 1),
        op(BPF_ALU | BPF_LSH | BPF_X, 0),
        // Suspects pass only if sampled.
        skip_unless(BPF_JSET, sampling.suspects, 4),
        skip_unless(BPF_JSET, sampling.sampled, 2),
        load(BPF_W, SKF_AD_OFF + SKF_AD_RANDOM),
        skip_unless(BPF_JGT, (sampling.pass_share * f64::from(u32::MAX)) as u32, 1),
        drop(),
        // Handshakes that have begun may finish.
        load(BPF_B, 13),
        skip_if(BPF_JSET, SYN, 1),
        accept(),
    ]);
    for ip in blocked {
        program.extend(load_ip_version());
        match ip.to_canonical() {
            IpAddr::V4(ip) => program.extend([
                skip_unless(BPF_JEQ, 4, 4),
                load(BPF_W, SKF_NET_OFF + 12),
                op(BPF_ALU | BPF_AND, !0xff),
                skip_unless(BPF_JEQ, ip.to_bits() & !0xff, 1),
            ]),
            IpAddr::V6(ip) => program.extend([
                skip_unless(BPF_JEQ, 6, 5),
                load(BPF_W, SKF_NET_OFF + 8),
                skip_unless(BPF_JEQ, (ip.to_bits() >> 96) as u32, 3),
                load(BPF_H, SKF_NET_OFF + 12),
                skip_unless(BPF_JEQ, ip.segments()[2].into(), 1),
            ]),
        }
        program.push(drop());
    }
    program.push(accept());
    // A sandbox may forbid filters. Connections over their limits are then reset instead.
    let _ = listener.attach_filter(&program);
}

pub fn clear_filter(socket: SockRef) {
    let _ = socket.detach_filter();
}

/// The kernel counts nothing for one listener, but it does for the whole network namespace.
/// The counters read here stay near zero unless something is flooded or scanned.
pub struct HostCounters {
    files: [File; 2],
    buffer: Vec<u8>,
    last: usize,
}

impl HostCounters {
    /// Resets, and the SYN-ACKs of handshakes that were not completed.
    const REPLIES: [&str; 4] = ["OutRsts", "SyncookiesSent", "EmbryonicRsts", "TCPSynRetrans"];

    pub fn open() -> Option<Self> {
        let files = [File::open("/proc/net/snmp").ok()?, File::open("/proc/net/netstat").ok()?];
        let mut counters = Self { files, buffer: vec![0; 16 << 10], last: 0 };
        counters.take_unconnected_replies();
        Some(counters)
    }

    /// How many such packets the host has sent since the last call.
    pub fn take_unconnected_replies(&mut self) -> usize {
        let mut total = 0;
        for file in &self.files {
            let Ok(len) = file.read_at(&mut self.buffer, 0) else { return 0 };
            // A line of names is followed by a line of values.
            let text = String::from_utf8_lossy(&self.buffer[..len]);
            let mut lines = text.lines().filter(|line| line.starts_with("Tcp"));
            let Some((names, values)) = lines.next().zip(lines.next()) else { return 0 };
            let counters = names.split(' ').zip(values.split(' '));
            let replies = counters.filter(|(name, _)| Self::REPLIES.contains(name));
            total += replies.filter_map(|(_, value)| value.parse::<usize>().ok()).sum::<usize>();
        }
        total.saturating_sub(std::mem::replace(&mut self.last, total))
    }
}
