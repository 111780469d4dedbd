//! Runs [`swarmcast_fuzz::watch_link`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::watch_link(input));
