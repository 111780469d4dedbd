//! Runs [`swarmcast_fuzz::dtls`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{dtls, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(dtls, input));
