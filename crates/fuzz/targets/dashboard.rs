//! Runs [`swarmcast_fuzz::dashboard`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{dashboard, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(dashboard, input));
