//! Runs [`swarmcast_fuzz::rtmp`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{rtmp, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(rtmp, input));
