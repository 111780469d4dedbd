//! Threads that a server cannot do without. See journal 1714.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{self, JoinHandle};

/// The status of a Rust program whose main thread has panicked.
const PANICKED: i32 = 101;

/// Starts a thread whose panic ends the process, so that its standby takes over and it is restarted.
pub fn spawn(work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    thread::spawn(move || run(work))
}

/// The same, on this thread.
pub(crate) fn run(work: impl FnOnce()) {
    if catch_unwind(AssertUnwindSafe(work)).is_err() {
        std::process::exit(PANICKED);
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    #[test]
    fn a_panic_ends_the_process() {
        const IS_CHILD: &str = "VITAL_TEST_CHILD";
        if env::var_os(IS_CHILD).is_some() {
            return drop(super::spawn(|| panic!("on purpose")).join());
        }
        let mut child = Command::new(env::current_exe().unwrap());
        child.arg("vital::tests::a_panic_ends_the_process").env(IS_CHILD, "1");
        assert_eq!(child.output().unwrap().status.code(), Some(super::PANICKED));
    }
}
