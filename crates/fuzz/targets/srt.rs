//! Runs [`swarmcast_fuzz::srt`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{srt, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(srt, input));
