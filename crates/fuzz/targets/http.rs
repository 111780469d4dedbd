//! Runs [`swarmcast_fuzz::http`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{http, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(http, input));
