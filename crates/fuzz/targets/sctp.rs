//! Runs [`swarmcast_fuzz::sctp`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{sctp, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(sctp, input));
