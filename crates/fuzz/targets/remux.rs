//! Runs [`swarmcast_fuzz::remux`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::remux(input));
