//! Runs [`swarmcast_fuzz::input`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::input(input));
