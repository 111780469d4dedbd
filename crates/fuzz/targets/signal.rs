//! Runs [`swarmcast_fuzz::signal`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{signal, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(signal, input));
