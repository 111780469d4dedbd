//! A limit on processor time, for the targets that parse what strangers send.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// For a target's own set-up, such as a DTLS handshake, in an instrumented build.
const FIXED_LIMIT: Duration = Duration::from_millis(20);
/// Work that grows faster than the input exceeds this well within the longest input, 64 KiB.
const LIMIT_PER_BYTE: Duration = Duration::from_micros(2);
/// Only an input that is slow every time counts. The first run may also set up shared state.
const ATTEMPTS: usize = 3;

/// Of the whole process, since some targets have threads. Waiting for a core does not count.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("processor time is not negative")
}

/// Runs `target`, and panics if it takes more processor time than the length of `input` justifies.
pub fn time_limited(target: fn(&[u8]), input: &[u8]) {
    let limit = FIXED_LIMIT + LIMIT_PER_BYTE * input.len() as u32;
    let mut least = Duration::MAX;
    for _ in 0..ATTEMPTS {
        let began = processor_time();
        target(input);
        least = least.min(processor_time() - began);
        if least <= limit {
            return;
        }
    }
    panic!("{} bytes took {least:?} of processor time, and {limit:?} is allowed", input.len());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "of processor time")]
    fn a_slow_target_fails() {
        let spin = |_: &[u8]| {
            let began = processor_time();
            while processor_time() - began < FIXED_LIMIT * 2 {}
        };
        time_limited(spin, &[]);
    }
}
