//! Runs the target that `FUZZ_TARGET` names under libFuzzer. All are in one program, since each link takes minutes.
#![no_main]

use std::env;
use std::sync::LazyLock;

use swarmcast_fuzz::*;

static NAME: LazyLock<String> = LazyLock::new(|| env::var("FUZZ_TARGET").unwrap_or_default());

libfuzzer_sys::fuzz_target!(|input: &[u8]| match NAME.as_str() {
    "api" => api(input),
    "archive" => archive(input),
    "control" => control(input),
    "dashboard" => time_limited(dashboard, input),
    "dtls" => time_limited(dtls, input),
    "edge" => edge(input),
    "folder" => folder(input),
    "http" => time_limited(http, input),
    "input" => input(input),
    "log" => log(input),
    "neighbour" => neighbour(input),
    "opening" => opening(input),
    "player_http" => time_limited(player_http, input),
    "playlist" => time_limited(playlist, input),
    "remux" => remux(input),
    "replay" => replay(input),
    "rtmp" => time_limited(rtmp, input),
    "sctp" => time_limited(sctp, input),
    "signal" => time_limited(signal, input),
    "srt" => time_limited(srt, input),
    "stun" => time_limited(stun, input),
    "ticket" => time_limited(ticket, input),
    "tracker" => tracker(input),
    "tracker_files" => tracker_files(input),
    "ts" => ts(input),
    "watch_link" => watch_link(input),
    "wire" => time_limited(wire, input),
    name => panic!("there is no target called {name:?}"),
});
