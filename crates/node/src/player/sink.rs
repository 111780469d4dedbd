//! Writing that keeps a deadline. A write that blocked would finish whenever the player woke, with
//! old video; so room is awaited first, and the write itself is immediate.

use std::fs::File;
use std::io::{self, Write};
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::{AsFd, BorrowedFd};
use rustix::io::Errno;
use swarmcast_proto::Instant;

use crate::clock;

/// How often a full pipe is looked at. The kernel tells when it has some room, but not enough.
/// The wait doubles from the first to the longest, so that a burst is not slowed for a player that reads at once.
const FIRST_RECHECK: Duration = Duration::from_micros(100);
const LONGEST_RECHECK: Duration = Duration::from_millis(10);

/// From now on, a write to a player fails if the process is stopped on its way in until after the deadline.
/// That works only on Linux. It takes the signal `SIGRTMIN`, so it is for a program to call, and not a library.
pub fn cut_off_late_writes() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    super::cutoff::install()?;
    Ok(())
}

/// Writes all of `bytes` and returns `true`, or writes none because `deadline` came first.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn write_by(
    out: &mut (impl Write + AsFd),
    bytes: &[u8],
    deadline: Instant,
) -> io::Result<bool> {
    #[cfg(target_os = "linux")]
    if let Some(cutoff) = super::cutoff::Cutoff::new(out.as_fd(), deadline) {
        let Some(written) = cutoff.write(bytes)? else { return Ok(false) };
        return out.write_all(&bytes[written..]).map(|()| true);
    }
    out.write_all(bytes).map(|()| true)
}

/// The way to a player.
pub trait Sink {
    /// Writes all of `bytes` by `deadline` and returns `true`, or writes none of them.
    /// Of MPEG-TS that is longer than any generation, it may have written the first packets.
    fn offer(&mut self, bytes: &[u8], deadline: Instant) -> io::Result<bool>;

    /// Whether the player is known to have gone. It is asked while there is nothing to write.
    fn has_left(&mut self) -> io::Result<bool> {
        Ok(false)
    }
}

/// Windows has no simple way to ask a pipe for its room. There a write begins in time, but a player that
/// stops reading can hold that one write past its deadline.
#[cfg(windows)]
impl Sink for File {
    fn offer(&mut self, bytes: &[u8], deadline: Instant) -> io::Result<bool> {
        if clock::now() > deadline { Ok(false) } else { self.write_all(bytes).map(|()| true) }
    }
}

#[cfg(unix)]
impl Sink for File {
    fn offer(&mut self, bytes: &[u8], deadline: Instant) -> io::Result<bool> {
        let room = wait_for_room(self.as_fd(), bytes.len(), deadline)?;
        Ok(room && (bytes.is_empty() || write_by(self, bytes, deadline)?))
    }
}

/// Whether, before `deadline`, `fd` could take `len` bytes at once or had an error to report.
pub fn wait_for_room(fd: BorrowedFd<'_>, len: usize, deadline: Instant) -> io::Result<bool> {
    let mut recheck = FIRST_RECHECK;
    loop {
        let mut state = [PollFd::new(&fd, PollFlags::OUT)];
        match poll(&mut state, Some(&Timespec::default())) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let state = state[0].revents();
        let ready = if state == PollFlags::OUT { pipe_fits(fd, len) } else { !state.is_empty() };
        if clock::now() > deadline {
            return Ok(false);
        } else if ready {
            return Ok(true);
        }
        thread::sleep(recheck);
        recheck = LONGEST_RECHECK.min(2 * recheck);
    }
}

/// A pipe calls itself writable with a single page free. Sockets keep a third of their buffer.
#[cfg(target_os = "linux")]
fn pipe_fits(fd: BorrowedFd<'_>, len: usize) -> bool {
    let Ok(capacity) = rustix::pipe::fcntl_getpipe_size(fd) else { return true };
    let unread = rustix::io::ioctl_fionread(fd).unwrap_or(0) as usize;
    // Earlier writes may have left their pages half empty, and a page is partly used at each end.
    let needed = 2 * unread + len + 3 * rustix::param::page_size();
    if unread == 0 && len > capacity {
        // If it may not grow, the write has to wait for the player, who would otherwise get nothing.
        let _ = rustix::pipe::fcntl_setpipe_size(fd, needed);
    }
    unread == 0 || needed <= capacity
}

/// Elsewhere a pipe's capacity is not told, so it must be empty.
#[cfg(all(unix, not(target_os = "linux")))]
fn pipe_fits(fd: BorrowedFd<'_>, _len: usize) -> bool {
    use rustix::fs::{FileType, fstat};
    let is_pipe = fstat(fd).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_fifo());
    !is_pipe || rustix::io::ioctl_fionread(fd).unwrap_or(0) == 0
}

/// Only sockets are polled there.
#[cfg(windows)]
fn pipe_fits(_: BorrowedFd<'_>, _len: usize) -> bool {
    true
}

#[cfg(all(test, unix))]
mod tests {
    use std::io::Read;
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;

    use swarmcast_proto::TimeDelta;

    use super::*;

    /// Offers until one is refused, which never happens if a write blocks. Returns the bytes taken.
    fn fill(sink: &mut File, len: usize) -> usize {
        let soon = || clock::now() + TimeDelta::millis(30);
        assert!(sink.offer(&vec![1; len], Instant::NEVER).unwrap());
        len * (1..).find(|_| !sink.offer(&vec![1; len], soon()).unwrap()).unwrap()
    }

    fn assert_whole_or_nothing(mut reader: impl Read, writer: OwnedFd, len: usize) {
        let taken = fill(&mut File::from(writer), len);
        assert_eq!(reader.read_to_end(&mut Vec::new()).unwrap(), taken);
    }

    #[test]
    fn a_player_that_does_not_read_gets_whole_generations_or_nothing() {
        for len in [188, 2_068, 4_136, 20_116, 37_600] {
            let (reader, writer) = io::pipe().unwrap();
            assert_whole_or_nothing(reader, writer.into(), len);
            let (reader, writer) = UnixStream::pair().unwrap();
            assert_whole_or_nothing(reader, writer.into(), len);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_pipe_too_small_for_a_generation_does_not_hold_the_write_until_the_player_wakes() {
        let (reader, writer) = io::pipe().unwrap();
        rustix::pipe::fcntl_setpipe_size(&writer, 1).unwrap();
        // A write that would have waited now fails instead.
        rustix::io::ioctl_fionbio(&writer, true).unwrap();
        assert_whole_or_nothing(reader, writer.into(), 37_600);
    }

    #[test]
    fn a_burst_is_not_slowed_for_a_player_that_reads_at_once() {
        const LEN: usize = 37_600;
        let (mut reader, writer) = io::pipe().unwrap();
        thread::spawn(move || {
            while reader.read_exact(&mut [0; LEN]).is_ok() {
                thread::sleep(Duration::from_millis(1));
            }
        });
        let mut sink = File::from(OwnedFd::from(writer));
        let mut time_four = || {
            let began = std::time::Instant::now();
            (0..4).for_each(|_| assert!(sink.offer(&[1; LEN], Instant::NEVER).unwrap()));
            began.elapsed()
        };
        // However busy the machine, one try has it to itself.
        assert!((0..1_000).any(|_| time_four() < LONGEST_RECHECK));
    }

    #[test]
    fn nothing_is_written_after_its_deadline_even_if_there_is_room() {
        let mut file = tempfile::tempfile().unwrap();
        assert!(!file.offer(b"old", clock::now() - TimeDelta::micros(1)).unwrap());
        assert_eq!(file.metadata().unwrap().len(), 0);
    }

    #[test]
    fn a_player_that_quits_with_its_pipe_full_is_noticed() {
        let (reader, writer) = io::pipe().unwrap();
        let mut sink = File::from(OwnedFd::from(writer));
        fill(&mut sink, 37_600);
        drop(reader);
        let error = sink.offer(&[1; 37_600], clock::now() + TimeDelta::secs(60)).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::BrokenPipe);
    }
}
