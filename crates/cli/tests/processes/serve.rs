//! `swarmcast serve` and its API, with real encoders and viewers.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use swarmcast_node::http_client::probe::{self, Call};

use crate::ingest::go_live;
use crate::rig::*;

pub const TOKEN: &str = "0123456789abcdef0123456789abcdef";

/// A running `swarmcast serve`.
pub struct Served {
    pub process: Process,
    pub address: String,
}

impl Served {
    /// Returns once its API answers, if only to say that it is catching up.
    pub fn start(rig: &Rig, data: &str, flags: &str) -> Self {
        let listen = if flags.contains("--listen") { "" } else { "--listen 127.0.0.1:0" };
        let process = rig.spawn(&format!(
            "serve --data {data} {listen} --cap 40Mbit --api-token {TOKEN} --dashboard 127.0.0.1:0 \
             --input rtmp://127.0.0.1:0 --input srt://127.0.0.1:0 {flags}"
        ));
        let mut address = String::new();
        wait_until("the API answers", || {
            address = fs::read_to_string(rig.path(data).join("api-address"))
                .unwrap_or_default()
                .trim()
                .into();
            probe::get(&format!("{address}/api/openapi.json")).is_ok_and(|it| it.status == 200)
        });
        Self { process, address }
    }

    fn call_as(&self, token: &str, method: &str, path: &str, body: &str) -> (u16, Value) {
        let reply = probe::send(Call {
            method,
            url: &format!("{}{path}", self.address),
            authorization: Some(&format!("Bearer {token}")),
            body: body.into(),
            timeout: Duration::from_secs(60),
            max_reply_bytes: usize::MAX,
        });
        reply.map_or((0, Value::Null), |it| {
            (it.status, serde_json::from_slice(&it.body).unwrap_or_default())
        })
    }

    /// The status is 0 if there was no answer.
    pub fn call(&self, method: &str, path: &str, body: &str) -> (u16, Value) {
        self.call_as(TOKEN, method, path, body)
    }

    #[track_caller]
    pub fn ok(&self, method: &str, path: &str, body: &str) -> Value {
        let (status, answer) = self.call(method, path, body);
        assert!(matches!(status, 200 | 201), "{method} {path}: {status} {answer}");
        answer
    }

    #[track_caller]
    pub fn put(&self, name: &str, settings: &Value) -> Value {
        self.ok("PUT", &format!("/api/streams/{name}"), &settings.to_string())
    }

    /// Each stream, as `NAME STATE`.
    #[track_caller]
    pub fn states(&self) -> Vec<String> {
        let all = self.ok("GET", "/api/streams", "");
        let row = |it: &Value| format!("{} {}", text(&it["name"]), text(&it["state"]));
        all["streams"].as_array().unwrap().iter().map(row).collect()
    }

    #[track_caller]
    pub fn wait_for(&self, name_and_state: &str) {
        wait_until(name_and_state, || self.states().iter().any(|it| it == name_and_state));
    }

    fn metrics(&self) -> String {
        let said = self.process.said();
        let dashboard = said.split("Dashboard at ").nth(1).unwrap().lines().next().unwrap();
        let url = &format!("{dashboard}metrics");
        let (timeout, max_reply_bytes) = (Duration::from_secs(60), usize::MAX);
        let call = Call {
            method: "GET",
            url,
            authorization: None,
            body: Vec::new(),
            timeout,
            max_reply_bytes,
        };
        String::from_utf8(probe::send(call).unwrap().body).unwrap()
    }
}

#[track_caller]
pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("{value} is not text"))
}

fn stream_command(rig: &Rig, words: &str) -> Value {
    serde_json::from_slice(&rig.output_of(&format!("stream {words} --data data --json"))).unwrap()
}

#[test]
fn two_matches_share_every_port_and_one_ends_while_the_other_plays_on() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut server = Served::start(&rig, "data", "");
    let derby = stream_command(&rig, "add derby --title Derby --tickets --competition league");
    let cup = stream_command(&rig, "add cup --tickets");
    let season = stream_command(&rig, "ticket --competition league");
    let with_season =
        |stream: &Value| format!("{}&ticket={}", text(&stream["link"]), text(&season["ticket"]));
    let for_cup = text(&stream_command(&rig, "ticket cup")["link"]).to_owned();
    let mut viewers = [with_season(&derby), for_cup].map(|link| Viewer::recording(&link, ""));
    viewers[0].process.wait_to_say("has not begun");

    let takes = [1, 2].map(|take| Footage::shoot(&rig, take));
    let (by_rtmp, by_srt) = (text(&derby["publish"]["main"]), text(&cup["inputs"][1]["main"]));
    let mut first = go_live(&server.process, || takes[0].publisher(by_rtmp));
    let second = go_live(&server.process, || takes[1].publisher(by_srt));
    for (nth, screen) in viewers.each_ref().map(|it| Screen::playing(&it.url())).iter().enumerate()
    {
        screen.wait_to_show(&takes[nth]);
        assert!(screen.pictures().iter().all(|it| !takes[1 - nth].pictures.contains(it)));
    }
    Viewer::recording(&with_season(&cup), "").process.fails_with("not good for this broadcast");
    wait_until("each match's viewer is counted", || {
        let metrics = server.metrics();
        ["viewers{stream=\"derby\"} 1", "viewers{stream=\"cup\"} 1", "server_viewers 2"]
            .iter()
            .all(|it| metrics.contains(&format!("\nswarmcast_{it}")))
    });

    assert_eq!(stream_command(&rig, "end derby")["state"], "over");
    viewers[0].process.succeeds();
    viewers[0].process.wait_to_say("The broadcast has ended");
    first.exit();
    assert!(!Process::spawn(&mut takes[0].publisher(by_rtmp)).exit().success());
    Viewer::recording(&with_season(&derby), "").process.wait_to_say("The broadcast has ended");
    watch_on(&viewers[1..], 10);
    assert_eq!(server.states(), ["cup live", "derby over"]);
    assert_eq!(stream_command(&rig, "list derby")["summary"]["peak_viewers"], 1);

    let kept = stream_command(&rig, "remove derby");
    rig.output_of(&format!("export {} --output derby.ts", text(&kept["recording"])));
    let mut replay = Screen::playing(rig.path("derby.ts").to_str().unwrap());
    replay.process.succeeds();
    let mut recorded = replay.pictures();
    assert!(recorded.len() >= 50);
    // The match ended before the B-frames that are shown between its last pictures were sent.
    recorded.truncate(recorded.len() - 3);
    assert!(recorded.iter().eq(takes[0].pictures.iter().cycle().take(recorded.len())));
    let sound = sound_in(&rig.path("derby.ts"));
    assert!(sound.iter().eq(sound_in(&takes[0].path).iter().cycle().take(sound.len())));
    let (sound_s, pictures_s) =
        (sound.len() as f64 * 1024.0 / 44_100.0, recorded.len() as f64 / 25.0);
    assert!((sound_s - pictures_s).abs() < 0.5, "{sound_s} s of sound, {pictures_s} of pictures");
    drop(second);
    viewers[1].process.wait_to_say("is interrupted");
    stream_command(&rig, "remove cup --delete-recording");
    viewers[1].process.succeeds();
    wait_until("the recording is gone", || !rig.path("data/streams/cup").exists());
    rig.output_of("verify data/streams/derby");
    server.process.signal(Signal::TERM);
    server.process.succeeds();
}

#[test]
fn an_app_is_told_that_a_match_has_not_begun_and_that_it_is_over_however_late_it_comes() {
    use swarmcast_client::{Client, OffAir, State};
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "");
    let [early, ended, removed] =
        ["early", "ended", "removed"].map(|name| server.put(name, &json!({})));
    server.ok("POST", "/api/streams/ended/end", "");
    server.ok("DELETE", "/api/streams/removed", "");
    let mut viewer = Viewer::recording(text(&removed["link"]), "");
    let [early, late @ ..] = [early, ended, removed]
        .map(|it| Client::builder(text(&it["link"])).port_mapping(false).start().unwrap());
    wait_until("it has not begun", || early.stats().off_air == Some(OffAir::NotBegun));
    wait_until("both are over", || late.iter().all(|it| it.stats().state == State::Ended));
    viewer.process.succeeds();
    viewer.process.wait_to_say("The broadcast has ended");
    assert_eq!(server.call("GET", "/removed/", "").0, 404);
}

#[test]
fn a_removed_match_offers_no_old_video_while_its_origin_winds_up() {
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "--rewind 1h --hls");
    let cup = server.put("cup", &json!({}));
    let footage = Footage::shoot(&rig, 1);
    let _encoder = go_live(&server.process, || footage.publisher(text(&cup["publish"]["main"])));
    let link: swarmcast_proto::StreamUrl = text(&cup["link"]).parse().unwrap();
    let url = format!("http://{}/{}/rewind/lease?rendition=0", link.origin, link.name.unwrap());
    let status = || probe::get(&url).unwrap().status;
    wait_until("it gives a lease", || status() == 200);
    server.ok("POST", "/api/streams/cup/end", "");
    server.ok("DELETE", "/api/streams/cup", "");
    assert_eq!(status(), 404);
    let master = url.replace("rewind/lease?rendition=0", "hls/master.m3u8");
    assert_eq!(probe::get(&master).unwrap().status, 404);
}

#[test]
fn a_match_that_is_restored_with_video_but_no_bill_has_begun() {
    let rig = Rig::new();
    let mut server = Served::start(&rig, "data", "--rewind 1h");
    let [cup, _] = ["cup", "later"].map(|name| server.put(name, &json!({})));
    let early_list = fs::read(rig.path("data/streams.json")).unwrap();
    let footage = Footage::shoot(&rig, 1);
    let _encoder = go_live(&server.process, || footage.publisher(text(&cup["publish"]["main"])));
    wait_until("it has a bill", || rig.path("data/streams/cup/bill.json").exists());
    server.process.signal(Signal::TERM);
    server.process.succeeds();
    let folder = rig.path("data/streams/cup");
    // A standby has the same records as copies.
    for place in ["log", "rewind"] {
        fs::write(rig.path("data/streams.json"), &early_list).unwrap();
        let _ = fs::remove_file(folder.join("bill.json"));
        fs::rename(folder.join("log"), folder.join(place)).unwrap();
        let mut server = Served::start(&rig, "data", "--rewind 1h");
        assert_eq!(server.states(), ["cup interrupted", "later not-begun"], "in {place}");
        server.process.signal(Signal::TERM);
        server.process.succeeds();
    }
}

#[test]
fn a_put_can_be_repeated_and_bad_input_changes_nothing() {
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "");
    let settings = r#"{"title": "A <b>&</b> B", "bitrate": ["6Mbit"], "tickets": true}"#;
    let (status, made) = server.call("PUT", "/api/streams/derby", settings);
    assert_eq!((status, text(&made["title"])), (201, "A <b>&</b> B"));
    assert_eq!(server.call("PUT", "/api/streams/derby", settings), (200, made.clone()));

    let on_disk = || fs::read(rig.path("data/streams.json")).unwrap();
    let (before, long) = (on_disk(), json!({"title": "a".repeat(16 << 10)}).to_string());
    for (request, body, status, said) in [
        ("PUT derby", "", 400, "JSON object"),
        ("PUT derby", "[]", 400, "JSON object"),
        ("PUT derby", "{}", 409, "tickets:"),
        ("PUT cup", r#"{"ticket": true}"#, 400, "unknown field `ticket`"),
        ("PUT cup", r#"{"tickets": "yes"}"#, 400, "tickets:"),
        ("PUT cup", r#"{"tickets": true, "tickets": false}"#, 400, "duplicate"),
        ("PUT cup", r#"{"bitrate": ["6"]}"#, 400, "such as 12Mbit"),
        ("PUT cup", r#"{"title": "a\u001b[2J"}"#, 400, "title:"),
        ("PUT cup", r#"{"competition": "league"}"#, 400, "tickets"),
        ("PUT cup", &long, 413, "bytes"),
        ("PUT ..", "{}", 400, "cannot name"),
        ("PUT Cup", "{}", 400, "a-z"),
        ("PUT status", "{}", 400, "cannot name"),
        ("POST derby", "", 405, "POST"),
        ("POST cup/end", "", 404, "no stream"),
        ("DELETE derby?recording=yes", "", 400, "recording=delete"),
    ] {
        let (method, path) = request.split_once(' ').unwrap();
        let (given, answer) = server.call(method, &format!("/api/streams/{path}"), body);
        assert!(
            given == status && text(&answer["error"]).contains(said),
            "{request}: {given} {answer}"
        );
    }
    for body in [r#"{"stream": "derby", "valid": "0s"}"#, r#"{"stream": "derby", "valid": 3}"#] {
        let (status, answer) = server.call("POST", "/api/tickets", body);
        assert!(status == 400 && text(&answer["error"]).starts_with("valid:"), "{answer}");
    }
    server.ok("POST", "/api/tickets", "\u{feff}{\"stream\": \"derby\"}");
    for path in ["/api/streams", "/api/streams/derby/end", "/api/tickets", "/api/carry-on"] {
        assert_eq!(server.call_as(&TOKEN[1..], "POST", path, "").0, 401);
    }
    assert_eq!(on_disk(), before);

    server.ok("POST", "/api/streams/derby/end", "");
    assert_eq!(server.ok("PUT", "/api/streams/derby", settings)["state"], "over");
    server.ok("DELETE", "/api/streams/derby", "");
    let next = server.ok("PUT", "/api/streams/derby", settings);
    assert!(["link", "publish", "recording"].iter().all(|&key| next[key] != made[key]));
}

#[test]
fn the_openapi_description_has_the_paths_and_the_fields_that_the_server_has() {
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "");
    let description = server.ok("GET", "/api/openapi.json", "");
    assert_eq!(description["info"]["version"], env!("CARGO_PKG_VERSION"));
    server.put("a", &json!({}));
    let stream = server.ok("GET", "/api/streams/a", "");
    let keys = |object: &Value| Vec::from_iter(object.as_object().unwrap().keys().cloned());
    for (schema, answer) in [
        ("Stream", &stream),
        ("Settings", &stream["settings"]),
        ("Publish", &stream["publish"]),
        ("Summary", &stream["summary"]),
    ] {
        let [mut described, mut given] =
            [&description["components"]["schemas"][schema]["properties"], answer].map(keys);
        described.sort();
        given.sort();
        assert_eq!(described, given);
    }
    for (path, methods) in description["paths"].as_object().unwrap() {
        for method in keys(methods).iter().filter(|&it| it != "parameters") {
            server.put("a", &json!({}));
            let (status, _) =
                server.call(&method.to_uppercase(), &path.replace("{name}", "a"), "{}");
            assert!(
                status != 404 && !methods[method]["responses"][status.to_string()].is_null(),
                "{method} {path}: {status}"
            );
        }
    }
}

#[test]
fn a_stream_whose_folder_is_unusable_fails_alone_and_comes_back() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let server = Served::start(&rig, "data", "");
    let [good, bad] = ["good", "bad"].map(|name| server.put(name, &json!({})));
    let footage = Footage::shoot(&rig, 1);
    let _encoder = go_live(&server.process, || footage.publisher(text(&good["publish"]["main"])));
    fs::write(rig.path("data/streams/bad/log"), "").unwrap();
    let viewers = [&good, &bad].map(|it| Viewer::recording(text(&it["link"]), ""));
    server.process.wait_to_say("bad: It has failed");
    watch_on(&viewers[..1], 10);
    fs::remove_file(rig.path("data/streams/bad/log")).unwrap();
    let _encoder = go_live(&server.process, || footage.publisher(text(&bad["publish"]["main"])));
    watch_on(&viewers, 10);
}

#[test]
fn one_relay_carries_every_match_that_is_live_and_drops_one_that_ends() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (server, footage) = (Served::start(&rig, "data", ""), Footage::shoot(&rig, 1));
    let link = text(&stream_command(&rig, "ticket --relay")["link"]).to_owned();
    rig.spawn(&format!("watch {link}")).fails_with("whole server's link");
    let mut relay = rig.spawn(&format!("relay {link} --cap 50Mbit --listen 127.0.0.1:0"));
    let _encoders = ["derby", "cup"].map(|name| {
        let stream = server.put(name, &json!({"tickets": name == "cup"}));
        let encoder =
            go_live(&server.process, || footage.publisher(text(&stream["publish"]["main"])));
        wait_until("the relay is counted", || {
            server.metrics().contains(&format!("swarmcast_relays{{stream=\"{name}\"}} 1"))
        });
        encoder
    });
    stream_command(&rig, "end derby");
    relay.wait_to_say("derby: The broadcast has ended");
    relay.signal(Signal::TERM);
    relay.succeeds();
    relay.wait_to_say("cup: Stopped");
}

#[test]
fn a_relay_of_every_match_exits_once_its_link_has_expired() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (server, footage) = (Served::start(&rig, "data", ""), Footage::shoot(&rig, 1));
    let link = text(&stream_command(&rig, "ticket --relay --valid 1s")["link"]).to_owned();
    let stream = server.put("derby", &json!({}));
    let _encoder = go_live(&server.process, || footage.publisher(text(&stream["publish"]["main"])));
    rig.spawn(&format!("relay {link} --cap 50Mbit --listen 127.0.0.1:0")).fails_with("expired");
}

#[test]
fn a_relay_of_every_match_carries_one_whose_viewers_wait_for_its_encoder() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (server, footage) = (Served::start(&rig, "data", ""), Footage::shoot(&rig, 1));
    let stream = server.put("derby", &json!({}));
    let encoder = go_live(&server.process, || footage.publisher(text(&stream["publish"]["main"])));
    let viewers = [Viewer::recording(text(&stream["link"]), "")];
    watch_on(&viewers, 10);
    drop(encoder);
    server.wait_for("derby interrupted");
    let link = text(&stream_command(&rig, "ticket --relay")["link"]).to_owned();
    rig.spawn(&format!("relay {link} --cap 50Mbit --listen 127.0.0.1:0"))
        .wait_to_say("Relaying on");
}

#[test]
fn one_tracker_with_one_key_lets_a_competitions_viewers_into_every_match() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (server, footage) = (Served::start(&rig, "data", ""), Footage::shoot(&rig, 1));
    server.process.wait_to_say("Ready");
    fs::write(rig.path("tracker-key"), rig.output_of("tracker-key --data data")).unwrap();
    let _tracker = rig.spawn("tracker data/link --key tracker-key --listen 127.0.0.1:0");
    let _matches = ["derby", "cup"].map(|name| {
        let stream = server.put(name, &json!({"tickets": true, "competition": "league"}));
        let encoder =
            go_live(&server.process, || footage.publisher(text(&stream["publish"]["main"])));
        server.process.wait_to_say(&format!("{name}: The tracker "));
        let said = server.process.said();
        let tracker = said.split("The tracker ").nth(1).unwrap().split(' ').next().unwrap();
        let ticket = stream_command(&rig, "ticket --competition league");
        let link = text(&stream["link"]).replace('?', &format!(",{tracker}?"));
        let viewers =
            [Viewer::recording(&format!("{link}&ticket={}", text(&ticket["ticket"])), "")];
        watch_on(&viewers, 10);
        wait_until("the viewer is counted at the tracker", || {
            server
                .metrics()
                .contains(&format!("swarmcast_viewers_at_trackers{{stream=\"{name}\"}} 1"))
        });
        (encoder, viewers)
    });
}

#[test]
fn a_shops_ticket_for_every_stream_is_good_and_does_not_hold_the_key_to_the_directory() {
    use swarmcast_proto::{Claims, SigningKey, StreamKey, StreamUrl, Ticket};
    const SHOP: &str = "MCowBQYDK2VwAyEA6kpsY+KcUgq+9VB7Ey7F+ZVHdq6+vnuSQh7qaRRG0iw=";

    let (_turn, rig) = (take_turn(), Rig::new());
    let pem = format!("-----BEGIN PUBLIC KEY-----\n{SHOP}\n-----END PUBLIC KEY-----\n");
    fs::write(rig.path("shop.pem"), pem).unwrap();
    let server = Served::start(&rig, "data", "--ticket-issuer shop.pem");
    let stream = server.put("derby", &json!({"tickets": true}));
    let aud = hex::decode(text(&stream["audiences"]["server"])).unwrap();
    let aud = StreamKey(aud.try_into().unwrap());
    let link_in = |it: &Value| text(&it["link"]).parse::<StreamUrl>().unwrap();
    assert_ne!(aud, link_in(&stream_command(&rig, "ticket --relay")).stream);

    let expires_s = swarmcast_node::clock::wall().as_secs() + 3_600;
    let claims = Claims { expires_s, subject: None, relay: false };
    let ticket = Ticket::mint(&claims, &aud, &SigningKey::from_bytes(&[7; 32])).ok();
    let footage = Footage::shoot(&rig, 1);
    let _encoder = go_live(&server.process, || footage.publisher(text(&stream["publish"]["main"])));
    watch_on(&[Viewer::recording(&StreamUrl { ticket, ..link_in(&stream) }.to_string(), "")], 10);
}

#[test]
fn keys_tokens_and_links_work_as_an_editor_on_windows_saves_them() {
    let rig = Rig::new();
    let save = |name: &str, text: &str| {
        fs::write(rig.path(name), format!("\u{feff}{text}\n").replace('\n', " \r\n")).unwrap();
    };
    let issuer = "MCowBQYDK2VwAyEAWGZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmY=";
    save("shop.pem", &format!("-----BEGIN PUBLIC KEY-----\n{issuer}\n-----END PUBLIC KEY-----\n"));
    let server = Served::start(&rig, "data", "--ticket-issuer shop.pem");
    stream_command(&rig, "list");
    for name in ["data/api-token", "data/key", "data/link"] {
        save(name, &fs::read_to_string(rig.path(name)).unwrap());
    }
    save("data/withdrawn-trackers", "5f3a09c1");
    stream_command(&rig, "list");
    rig.output_of("tracker-key --data data --withdraw 00000abc");
    save("tracker-key", str::from_utf8(&rig.output_of("tracker-key --data data")).unwrap());
    rig.spawn("tracker data/link --key tracker-key --listen 127.0.0.1:0")
        .wait_to_say("Tracking on");
    drop(server);

    let in_utf16 = b"\xff\xfe0\x001\x00";
    fs::create_dir(rig.path("other")).unwrap();
    fs::write(rig.path("other/api-token"), in_utf16).unwrap();
    rig.spawn("serve --data other --cap 40Mbit --listen 127.0.0.1:0").fails_with("UTF-8");
    assert_eq!(fs::read(rig.path("other/api-token")).unwrap(), in_utf16);
}
