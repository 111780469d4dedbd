//! Runs [`swarmcast_fuzz::ticket`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::ticket(input));
