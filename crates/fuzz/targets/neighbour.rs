//! Runs [`swarmcast_fuzz::neighbour`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::neighbour(input));
