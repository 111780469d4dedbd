//! Runs [`swarmcast_fuzz::player_http`] under libFuzzer.
#![no_main]

use swarmcast_fuzz::{player_http, time_limited};

libfuzzer_sys::fuzz_target!(|input: &[u8]| time_limited(player_http, input));
