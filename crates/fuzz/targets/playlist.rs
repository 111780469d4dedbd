//! Runs [`swarmcast_fuzz::playlist`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    swarmcast_fuzz::time_limited(swarmcast_fuzz::playlist, input)
});
