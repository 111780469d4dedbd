//! Runs [`swarmcast_fuzz::log`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::log(input));
