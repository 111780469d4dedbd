//! Runs [`swarmcast_fuzz::stun`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{stun, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(stun, input));
