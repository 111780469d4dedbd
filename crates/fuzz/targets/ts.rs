//! Runs [`swarmcast_fuzz::ts`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::ts(input));
