//! Runs [`swarmcast_fuzz::ticket`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{ticket, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(ticket, input));
