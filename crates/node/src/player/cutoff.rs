//! Makes a write fail if it has not begun by its deadline, though the process be stopped on its way in.
//!
//! No reading of the clock can do that, since the stop may come just after it. So the write goes to a
//! copy of the descriptor, and a timer's signal replaces that copy with one that cannot be written to.
//! The kernel delivers the signal before the woken thread runs anything else. See journal 378.

// No safe wrapper offers a handler that is given its timer's value.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, PipeReader, Write};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::OnceLock;
use std::{mem, ptr};

use nix::libc;
use swarmcast_proto::Instant;

use crate::clock;

/// A descriptor that refuses writes. It is set once the handler is in place.
static UNWRITABLE: OnceLock<PipeReader> = OnceLock::new();

/// Takes the signal `SIGRTMIN` for this process.
pub fn install() -> io::Result<()> {
    let (reader, _) = io::pipe()?;
    // SAFETY: zeroes are a valid `sigaction`, and the handler is safe to run at any moment.
    let status = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = on_deadline as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
        libc::sigaction(libc::SIGRTMIN(), &action, ptr::null_mut())
    };
    if status != 0 {
        return Err(io::Error::last_os_error());
    }
    let _ = UNWRITABLE.set(reader);
    Ok(())
}

extern "C" fn on_deadline(_: libc::c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    let Some(unwritable) = UNWRITABLE.get() else { return };
    // SAFETY: the kernel gives a valid `info`. A timer's value is a `Cutoff`'s own descriptor, which
    // is open: the signal goes to its thread, and so comes no later than the timer's deletion.
    unsafe {
        if (*info).si_code == libc::SI_TIMER {
            let copy = (*info).si_value().sival_ptr.addr() as libc::c_int;
            libc::dup3(unwritable.as_raw_fd(), copy, libc::O_CLOEXEC);
        }
    }
}

/// A copy of a descriptor that works until a deadline. It stays on the thread that made it.
pub struct Cutoff {
    copy: File,
    timer: libc::timer_t,
    deadline: Instant,
}

impl Cutoff {
    /// `None` unless [`install`] has been called, and the system has a descriptor and a timer to spare.
    pub fn new(fd: BorrowedFd<'_>, deadline: Instant) -> Option<Self> {
        UNWRITABLE.get()?;
        let copy = File::from(fd.try_clone_to_owned().ok()?);
        let left = clock::until(deadline);
        // SAFETY: zeroes are valid for these structures, and each pointer is to one of them.
        unsafe {
            let (mut event, mut timer): (libc::sigevent, libc::timer_t) = mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::syscall(libc::SYS_gettid) as libc::c_int;
            event.sigev_value.sival_ptr = ptr::without_provenance_mut(copy.as_raw_fd() as usize);
            if libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) != 0 {
                return None;
            }
            let cutoff = Self { copy, timer, deadline };
            let mut when: libc::itimerspec = mem::zeroed();
            when.it_value.tv_sec = left.as_secs().min(i32::MAX as u64) as _;
            when.it_value.tv_nsec = left.subsec_nanos() as _;
            (libc::timer_settime(timer, 0, &when, ptr::null_mut()) == 0).then_some(cutoff)
        }
    }

    /// Writes some of `bytes` and says how many, or says `None` if the deadline came first.
    pub fn write(mut self, bytes: &[u8]) -> io::Result<Option<usize>> {
        // A stop before the timer was set has made that late too.
        if clock::now() >= self.deadline {
            return Ok(None);
        }
        loop {
            match self.copy.write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(_) if clock::now() >= self.deadline => return Ok(None),
                written => return written.map(Some),
            }
        }
    }
}

impl Drop for Cutoff {
    fn drop(&mut self) {
        // SAFETY: the timer is ours, and is deleted once.
        unsafe { libc::timer_delete(self.timer) };
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsFd;
    use std::time::Duration;

    use swarmcast_proto::TimeDelta;

    use super::*;

    #[test]
    fn a_write_that_is_held_up_after_its_last_look_at_the_clock_writes_nothing() {
        install().unwrap();
        let (mut reader, mut writer) = io::pipe().unwrap();
        let timely = Cutoff::new(writer.as_fd(), Instant::NEVER).unwrap();
        assert_eq!(timely.write(b"fresh ").unwrap(), Some(6));

        let mut held = loop {
            let held = Cutoff::new(writer.as_fd(), clock::now() + TimeDelta::millis(50)).unwrap();
            if clock::now() < held.deadline {
                break held;
            }
        };
        std::thread::sleep(Duration::from_millis(200));
        assert!(held.copy.write(b"old ").is_err());
        drop(held);

        writer.write_all(b"next").unwrap();
        drop(writer);
        let mut read = String::new();
        reader.read_to_string(&mut read).unwrap();
        assert_eq!(read, "fresh next");
    }
}
