//! Runs [`swarmcast_fuzz::edge`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| swarmcast_fuzz::edge(input));
