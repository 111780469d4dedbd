//! Runs [`swarmcast_fuzz::tracker`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::tracker(input));
