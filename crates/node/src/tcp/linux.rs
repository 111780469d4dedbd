//! What Linux tells an unprivileged process about its TCP traffic, and how to hold that back.

use std::fs::File;
use std::io;
use std::net::IpAddr;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::libc::{
    self, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_JSET,
    BPF_LD, BPF_LSH, BPF_MEM, BPF_MISC, BPF_MUL, BPF_RET, BPF_RSH, BPF_ST, BPF_TAX, BPF_W, BPF_X,
    BPF_XOR, SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF,
};
use socket2::{SockFilter, SockRef, Socket, Type};
use swarmcast_proto::TimeDelta;

use super::flood::{CLEAR_SAMPLE, Sampling};
use super::info::TcpInfo;
use super::rules::ListenerRules;
use crate::admission::AddressBits;
use crate::bpf::{load, op, skip_if, skip_unless, steer_port};
use crate::socket_options::{read_option, write_option};

/// A connection ends once its peer has acknowledged nothing, or had no room, for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Like all that is unacknowledged, it has room kept for it in the cap.
const BACKLOG_BYTES: u32 = 256 << 10;

/// Options for a listener, which its connections inherit.
pub fn tune(listener: SockRef) -> io::Result<()> {
    // The kernel takes no more from us until it has sent what it has.
    listener.set_tcp_notsent_lowat(1)?;
    listener.set_tcp_user_timeout(Some(STALL_TIMEOUT))
}

/// Has the kernel take a whole object ahead of sending it, or stop doing so.
pub fn take_backlog(socket: SockRef, takes: bool) {
    let _ = socket.set_tcp_notsent_lowat(if takes { BACKLOG_BYTES } else { 1 });
}

/// Has the kernel drop every segment that has crossed a router, or stop doing so (RFC 5082).
pub fn drop_routed(socket: &SockRef, drops: bool) {
    let least_hops: libc::c_int = if drops { 255 } else { 0 };
    // A socket for IPv6 may carry IPv4. One for IPv4 refuses the second option, which does no harm.
    for (level, name) in
        [(libc::IPPROTO_IP, libc::IP_MINTTL), (libc::IPPROTO_IPV6, libc::IPV6_MINHOPCOUNT)]
    {
        let _ = write_option(socket, level, name, &least_hops);
    }
}

/// Has the kernel drop every segment that lacks a signature (RFC 2385) by a key that nobody has, or
/// stop doing so. Returns whether it could.
pub fn drop_unsigned(socket: &SockRef, drops: bool) -> bool {
    const TCP_MD5SIG_EXT: i32 = 32;
    const FOR_A_PREFIX: u8 = 1;
    let mut key = [0; 32];
    let (Ok(local), Ok(())) = (socket.local_addr(), getrandom::fill(&mut key)) else {
        return false;
    };
    let set = |&is_mapped: &bool| {
        // A `struct tcp_md5sig`, for the prefix of length 0.
        let mut option = [0_u8; 216];
        option[..2].copy_from_slice(&local.family().to_ne_bytes());
        option[18..20].fill(if is_mapped { 0xff } else { 0 });
        option[128] = FOR_A_PREFIX;
        option[130..132].copy_from_slice(&(if drops { key.len() as u16 } else { 0 }).to_ne_bytes());
        option[136..][..key.len()].copy_from_slice(&key);
        write_option(socket, libc::IPPROTO_TCP, TCP_MD5SIG_EXT, &option).is_ok()
    };
    // A socket for IPv6 may carry IPv4, under mapped addresses.
    let families: &[bool] = if local.is_ipv6() { &[false, true] } else { &[false] };
    families.iter().copied().filter(set).count() > 0
}

/// How many segments have come to a listener and led to nothing. It wraps around.
pub fn dropped_segments(listener: SockRef) -> Option<u32> {
    // `SK_MEMINFO_DROPS` is the ninth counter.
    let counters: [u8; 9 * 4] = read_option(listener, libc::SOL_SOCKET, libc::SO_MEMINFO)?;
    counters.last_chunk().copied().map(u32::from_ne_bytes)
}

/// How many connections wait in a listener's queue.
pub fn unaccepted(listener: SockRef) -> usize {
    // That is what `tcpi_unacked` means for a listener.
    let info: Option<[u8; 28]> = read_option(listener, libc::IPPROTO_TCP, libc::TCP_INFO);
    info.and_then(|it| it.last_chunk().copied()).map_or(0, u32::from_ne_bytes) as usize
}

/// `struct tcp_info`, as far as `tcpi_bytes_sent`. `None` before Linux 4.19, which added that.
pub fn tcp_info(socket: SockRef) -> Option<TcpInfo> {
    let raw: [u8; 208] = read_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO)?;
    let u32_at = |at: usize| Some(u32::from_ne_bytes(*raw[at..].first_chunk()?) as usize);
    let u64_at = |at: usize| Some(u64::from_ne_bytes(*raw[at..].first_chunk()?) as usize);
    const CLOSE: u8 = 7;
    Some(TcpInfo {
        is_closed: raw[0] == CLOSE,
        mss: u32_at(16)?,
        bytes_acked: u64_at(120)?,
        min_rtt: TimeDelta::micros(u32_at(148)? as i64),
        segments_sent: u32_at(136)?,
        bare_segments: u32_at(136)?.saturating_sub(u32_at(156)?),
        bytes_sent: u64_at(200)?,
    })
}

/// The offset of the flags in a TCP header, and two of them.
const FLAGS: i32 = 13;
const FIN: u32 = 1;
const SYN: u32 = 2;

/// The instruction with which a program ends.
type Verdict = fn() -> SockFilter;

fn discard() -> SockFilter {
    op(BPF_RET, 0)
}

fn keep_whole() -> SockFilter {
    op(BPF_RET, u32::MAX)
}

/// A filter returns how many bytes to keep, and TCP never keeps less than its header.
fn keep_header() -> SockFilter {
    op(BPF_RET, 1)
}

fn discard_if_fin() -> [SockFilter; 3] {
    [load(BPF_B, FLAGS), skip_unless(BPF_JSET, FIN, 1), discard()]
}

/// Offsets count from the TCP header, and with `SKF_NET_OFF` from the IP header.
fn load_ip_version() -> [SockFilter; 2] {
    [load(BPF_B, SKF_NET_OFF), op(BPF_ALU | BPF_RSH, 4)]
}

/// Loads the bit of the source's group.
fn load_group() -> impl Iterator<Item = SockFilter> {
    load_ip_version().into_iter().chain([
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
    ])
}

/// Discards all but a `pass_share` of segments, unless their source is among the `spared`.
fn shed(pass_share: f64, spared: &AddressBits, discard: Verdict) -> Vec<SockFilter> {
    let mut program = Vec::from(load_ip_version());
    program.extend([
        // The source's place, as `AddressBits::insert` finds it.
        skip_unless(BPF_JEQ, 4, 2),
        load(BPF_W, SKF_NET_OFF + 12),
        op(BPF_JMP | BPF_JA, 4),
        load(BPF_W, SKF_NET_OFF + 8),
        op(BPF_MISC | BPF_TAX, 0),
        load(BPF_W, SKF_NET_OFF + 12),
        op(BPF_ALU | BPF_XOR | BPF_X, 0),
        op(BPF_ALU | BPF_MUL, AddressBits::MULTIPLIER),
        op(BPF_ALU | BPF_RSH, 27 - AddressBits::INDEX_BITS),
        op(BPF_ST, 0),
        // Its bit goes in X, and its word's index in A.
        op(BPF_ALU | BPF_AND, 31),
        op(BPF_MISC | BPF_TAX, 0),
        op(BPF_LD | BPF_IMM, 1),
        op(BPF_ALU | BPF_LSH | BPF_X, 0),
        op(BPF_MISC | BPF_TAX, 0),
        op(BPF_LD | BPF_MEM, 0),
        op(BPF_ALU | BPF_RSH, 5),
    ]);
    // A filter has no arrays, so each word is a branch.
    for (index, &word) in (0..).zip(&spared.0) {
        let to_end = op(BPF_JMP | BPF_JA, 3 * (spared.0.len() as u32 - 1 - index));
        program.extend([skip_unless(BPF_JEQ, index, 2), op(BPF_LD | BPF_IMM, word), to_end]);
    }
    program.push(skip_if(BPF_JSET | BPF_X, 0, 3));
    program.extend(discard_all_but(pass_share, discard));
    program
}

fn discard_all_but(share: f64, discard: Verdict) -> [SockFilter; 3] {
    let most = (share * f64::from(u32::MAX)) as u32;
    [load(BPF_W, SKF_AD_OFF + SKF_AD_RANDOM), skip_unless(BPF_JGT, most, 1), discard()]
}

/// Returns whether the kernel allowed it.
fn attach(socket: &SockRef, program: &[SockFilter]) -> bool {
    socket.attach_filter(program).is_ok()
}

pub fn drop_everything(socket: &SockRef) -> bool {
    attach(socket, &[discard()])
}

pub fn drop_fins(socket: &SockRef) -> bool {
    attach(socket, &Vec::from_iter(discard_if_fin().into_iter().chain([keep_whole()])))
}

/// A connection inherits this filter, and has it until it is accepted and [cleared](clear_filter).
/// Returns whether the kernel allowed it.
pub fn set_filter(listener: SockRef, rules: &ListenerRules) -> bool {
    let accept = if rules.only_handshakes { keep_header } else { keep_whole };
    let mut program = if rules.only_handshakes { Vec::from(discard_if_fin()) } else { Vec::new() };
    program.extend(discard_suspects(&rules.sampling, discard));
    // Handshakes that have begun may finish.
    program.extend([load(BPF_B, FLAGS), skip_if(BPF_JSET, SYN, 1), accept()]);
    program.extend(discard_unwanted_callers(rules, discard));
    program.push(accept());
    attach(&listener, &program)
}

/// Suspects pass only if sampled.
fn discard_suspects(sampling: &Sampling, discard: Verdict) -> Vec<SockFilter> {
    let mut program = Vec::from_iter(load_group());
    program.push(skip_unless(BPF_JSET, sampling.suspects, 4));
    program.push(skip_unless(BPF_JSET, sampling.sampled, 2));
    program.extend(discard_all_but(sampling.pass_share, discard));
    program
}

fn discard_unwanted_callers(rules: &ListenerRules, discard: Verdict) -> Vec<SockFilter> {
    let (ListenerRules { blocked, shedding, .. }, mut program) = (rules, Vec::new());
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
        program.push(discard());
    }
    program.extend(
        shedding.iter().flat_map(|(pass_share, spared)| shed(*pass_share, spared, discard)),
    );
    program
}

/// Another listener on the same port, which drops all that is [steered](steer) to it.
pub fn open_sink(listener: &SockRef) -> Option<Socket> {
    let address = listener.local_addr().ok()?;
    let sink = Socket::new(address.domain(), Type::STREAM, None).ok()?;
    if address.is_ipv6() {
        sink.set_only_v6(listener.only_v6().ok()?).ok()?;
    }
    if !drop_everything(&(&sink).into()) {
        // The first works on every kernel, and the second for hosts on our own link too.
        drop_routed(&(&sink).into(), true);
        drop_unsigned(&(&sink).into(), true);
    }
    sink.set_reuse_address(true).ok()?;
    listener.set_reuse_port(true).and_then(|()| sink.set_reuse_port(true)).ok()?;
    sink.bind(&address).and_then(|()| sink.listen(1)).ok().map(|()| sink)
}

/// Divides segments between a listener and its [sinks](open_sink), in the order that those were opened.
///
/// With `rules`, the first sink gets what they forbid. With a sampling to be `gauged`, the next gets
/// half of the sampled suspects' segments, and the last a few from groups that are not suspects.
pub fn steer(
    listener: &SockRef,
    rules: Option<&ListenerRules>,
    gauged: Option<&Sampling>,
) -> io::Result<()> {
    let mut program = Vec::new();
    if let Some(sampling) = gauged {
        let one_in = |count: u32, sink| {
            let random = load(BPF_W, SKF_AD_OFF + SKF_AD_RANDOM);
            [
                random,
                skip_if(BPF_JGT, u32::MAX / count, 1),
                op(BPF_RET, sink + u32::from(rules.is_some())),
            ]
        };
        program.extend(load_group());
        program.push(skip_if(BPF_JSET, sampling.suspects, 4));
        program.extend(one_in(CLEAR_SAMPLE, 2));
        program.extend([op(BPF_JMP | BPF_JA, 4), skip_unless(BPF_JSET, sampling.sampled, 3)]);
        program.extend(one_in(2, 1));
    }
    if let Some(rules) = rules {
        let divert = || op(BPF_RET, 1);
        program.extend(discard_suspects(&rules.sampling, divert));
        program.extend(discard_unwanted_callers(rules, divert));
    }
    program.push(op(BPF_RET, 0));
    steer_port(listener, &mut program)
}

pub fn clear_filter(socket: SockRef) {
    let _ = socket.detach_filter();
}

/// The sum of the TCP counters with these `names`, in one of the kernel's tables.
fn sum_counters(table: &File, names: &[&str], buffer: &mut [u8]) -> Option<usize> {
    let len = table.read_at(buffer, 0).ok()?;
    // A line of names is followed by a line of values.
    let text = String::from_utf8_lossy(&buffer[..len]);
    let mut lines = text.lines().filter(|line| line.starts_with("Tcp"));
    let counters = lines.next()?.split(' ').zip(lines.next()?.split(' '));
    let named = counters.filter(|(name, _)| names.contains(name));
    Some(named.filter_map(|(_, value)| value.parse::<usize>().ok()).sum())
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
        let sum = |table| sum_counters(table, &Self::REPLIES, &mut self.buffer);
        let Some(total) = self.files.iter().map(sum).sum::<Option<usize>>() else { return 0 };
        total.saturating_sub(std::mem::replace(&mut self.last, total))
    }
}

/// Counts every TCP segment that leaves the network namespace, whoever sends it.
pub struct SegmentCounter {
    table: File,
    buffer: Vec<u8>,
}

impl SegmentCounter {
    pub fn open() -> Option<Self> {
        Some(Self { table: File::open("/proc/net/snmp").ok()?, buffer: vec![0; 16 << 10] })
    }

    /// `None` in a sandbox that shows the table and counts nothing in it.
    pub fn read(&mut self) -> Option<usize> {
        sum_counters(&self.table, &["OutSegs", "RetransSegs"], &mut self.buffer)
            .filter(|&segments| segments > 0)
    }
}
