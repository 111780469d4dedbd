//! Runs the target that `FUZZ_TARGET` names under libFuzzer. All are in one program, since each link takes minutes.
#![no_main]

use std::env;
use std::sync::LazyLock;

use swarmcast_fuzz::*;

static NAME: LazyLock<String> = LazyLock::new(|| env::var("FUZZ_TARGET").unwrap_or_default());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| match NAME.as_str() {
    "api" => api(bytes),
    "archive" => archive(bytes),
    "control" => control(bytes),
    "dashboard" => time_limited(dashboard, bytes),
    "dtls" => time_limited(dtls, bytes),
    "edge" => edge(bytes),
    "folder" => folder(bytes),
    "http" => time_limited(http, bytes),
    "input" => input(bytes),
    "log" => log(bytes),
    "neighbour" => neighbour(bytes),
    "opening" => opening(bytes),
    "player_http" => time_limited(player_http, bytes),
    "playlist" => time_limited(playlist, bytes),
    "post" => post(bytes),
    "remux" => remux(bytes),
    "replay" => replay(bytes),
    "rtmp" => time_limited(rtmp, bytes),
    "sctp" => time_limited(sctp, bytes),
    "signal" => time_limited(signal, bytes),
    "srt" => time_limited(srt, bytes),
    "stun" => time_limited(stun, bytes),
    "ticket" => time_limited(ticket, bytes),
    "tracker" => tracker(bytes),
    "tracker_files" => tracker_files(bytes),
    "ts" => ts(bytes),
    "watch_link" => watch_link(bytes),
    "wire" => time_limited(wire, bytes),
    name => panic!("there is no target called {name:?}"),
});
