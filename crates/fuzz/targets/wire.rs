//! Runs [`swarmcast_fuzz::wire`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{time_limited, wire};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(wire, input));
