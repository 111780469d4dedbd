//! Changing a running origin's settings, and replacing servers one at a time.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use ed25519_dalek::pkcs8::EncodePublicKey;
use ed25519_dalek::pkcs8::spki::der::pem::LineEnding;
use rustix::process::Signal;
use swarmcast_proto::{Claims, SigningKey, StreamUrl, Ticket};

use crate::homes::{assert_all_ends_well, origin_on};
use crate::ingest::{go_live, listening};
use crate::rig::internet::Internet;
use crate::rig::*;

fn configure(rig: &Rig, lines: &str) {
    fs::write(rig.path("origin.toml"), format!("[origin]\n{lines}\n")).unwrap();
}

fn now_s() -> f64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

/// The most Mbit in any sliding second that begins in `during`.
pub fn peak(sent: &[(f64, u64)], during: std::ops::Range<f64>) -> f64 {
    let second_from = |first: usize| {
        let second = sent[first..].iter().take_while(|it| it.0 < sent[first].0 + 1.0);
        second.map(|it| it.1).sum::<u64>()
    };
    let firsts = (0..sent.len()).filter(|&it| during.contains(&sent[it].0));
    firsts.map(second_from).max().unwrap() as f64 * 8e-6
}

#[test]
fn the_cap_changes_on_air_and_no_second_on_the_wire_exceeds_it() {
    Internet::run(0, |internet| {
        let (rig, server, home) =
            (Rig::new(), internet.server("100mbit"), internet.server("100mbit"));
        let tap = server.tap();
        configure(&rig, "cap = '5Mbit'");
        let mut origin = origin_on(&server, &rig, "--config origin.toml");
        let encoder = Encoder::start(&mut origin);
        let mut viewers: Vec<_> = (0..6).map(|_| home.viewer(&rig.link(), "")).collect();
        watch_on(&viewers, 20);
        let change = |cap: &str, answer: &str| {
            let asked = now_s();
            configure(&rig, &format!("cap = '{cap}'"));
            origin.wait_to_say(answer);
            let answered = now_s();
            watch_on(&viewers, 50);
            asked..answered
        };
        let raised = change("20Mbit", "The cap is now 20");
        let lowered = change("6Mbit", "The cap is now 6");
        change("1Mbit", "this stream needs a cap of");
        assert_all_ends_well(encoder, &mut viewers);

        let sent = tap.finish();
        let peaks = [0.0..raised.start - 1.0, 0.0..lowered.end, lowered.end..f64::MAX];
        let [before, between, after] = peaks.map(|during| peak(&sent, during));
        println!("peaks of {before:.2}, {between:.2} and {after:.2} Mbit/s");
        assert!(before <= 5.0 && between <= 20.0 && after <= 6.0);
        assert!(between > 6.0, "the higher cap was never used");
    });
}

/// The core knows nothing of pages, so only the socket's own limit holds them to the cap.
#[test]
fn a_page_is_sent_within_the_cap_of_an_origin_or_a_tracker() {
    let rig = Rig::new();
    let mut noise = vec![0; 300_000];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    fs::create_dir(rig.path("page")).unwrap();
    for (name, bytes) in
        [("index.html", &[][..]), ("swarmcast.js", &[]), ("swarmcast.wasm", &noise)]
    {
        fs::write(rig.path("page").join(name), bytes).unwrap();
    }
    let assert_within_cap = |address: &str| {
        let (began, mut stream) = (Instant::now(), TcpStream::connect(address).unwrap());
        stream.write_all(b"GET /swarmcast.wasm HTTP/1.1\r\nHost: a\r\n\r\n").unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        // Two seconds' worth cannot all be sent in one.
        stream.read_exact(&mut vec![0; 250_000]).unwrap();
        assert!(began.elapsed() > Duration::from_secs(1), "{address} is not held to 1 Mbit/s");
    };
    let origin = rig.origin("--listen 127.0.0.1:0 --cap 1Mbit --page page");
    origin.wait_to_say("Watch in a browser");
    assert_within_cap(&rig.address());

    // No other test's connection holds a TCP port at this address.
    let tracker = rig.spawn("tracker data/link --listen 127.0.0.77:0 --cap 1Mbit --page page");
    tracker.wait_to_say("Watch in a browser");
    let said = tracker.said();
    assert_within_cap(said.split("Tracking on ").nth(1).unwrap().lines().next().unwrap());
}

/// Nor does the core know of metrics. Those that are served on every address count against the cap.
#[test]
fn a_relays_metrics_are_sent_within_its_cap() {
    const CAP_BYTES_PER_S: f64 = 25_000.0;
    let rig = Rig::new();
    let _origin = rig.origin("--listen 127.0.0.1:0 --cap 1Mbit");
    fs::write(rig.path("relay-link"), rig.output_of("ticket --data data --relay")).unwrap();
    let relay =
        rig.spawn("relay relay-link --listen 127.0.0.1:0 --cap 200kbit --metrics 0.0.0.0:0");
    relay.wait_to_say("/metrics");
    let said = relay.said();
    let port = said.split("http://0.0.0.0:").nth(1).unwrap().split('/').next().unwrap();
    let (began, mut received) = (Instant::now(), Vec::new());
    while received.is_empty() || began.elapsed().as_secs() < 4 {
        assert!(began.elapsed().as_secs() < 90, "it never answered");
        let address = format!("127.0.0.1:{port}").parse().unwrap();
        // To hold its cap, it may refuse a call or keep it waiting.
        let _ =
            TcpStream::connect_timeout(&address, Duration::from_secs(2)).and_then(|mut stream| {
                stream.set_read_timeout(Some(Duration::from_secs(2)))?;
                stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n")?;
                stream.read_to_end(&mut received)
            });
        let allowed = CAP_BYTES_PER_S * began.elapsed().as_secs_f64().ceil();
        assert!(received.len() as f64 <= allowed, "{} bytes of {allowed}", received.len());
    }
}

#[test]
fn a_running_tracker_follows_the_origin_when_tickets_are_turned_on_and_off() {
    let rig = Rig::new();
    // No other test takes a port at this address while the origin is away.
    let mut origin = rig.origin("--listen 127.0.0.78:0 --cap 5Mbit");
    let address = rig.address();
    fs::write(rig.path("key"), rig.output_of("tracker-key --data data")).unwrap();
    let tracker = rig.spawn("tracker data/link --key key --listen 127.0.0.79:0");
    tracker.wait_to_say("Tracking on");
    for (flag, news) in [("--require-tickets", "now asks for"), ("", "no longer asks for")] {
        drop(origin);
        origin = rig.origin(&format!("--listen {address} --cap 5Mbit {flag}"));
        tracker.wait_to_say(news);
    }
}

#[test]
fn a_bad_change_is_refused_whole_and_a_good_one_clears_the_warning() {
    let rig = Rig::new();
    let fixed = "listen = '127.0.0.1:0'\nedge = 'http://127.0.0.1:9'";
    configure(&rig, &format!("{fixed}\ncap = '5Mbit'\nedge-budget = '10Mbit'"));
    let origin = rig.origin("--config origin.toml --log-format json");
    let nginx = || fs::read_to_string(rig.path("data/edge-nginx.conf")).unwrap();
    let old_limits = nginx();
    for (lines, complaint) in [
        ("cap = '9Mbit'\nedge-budget = 'plenty'", "invalid value 'plenty'"),
        (
            "cap = '9Mbit'\nedge-budget = '10Mbit'\nmax-delay = 4",
            "`max-delay` changes only at a restart",
        ),
        ("cap = '9Mbit", "is not TOML"),
    ] {
        configure(&rig, &format!("{fixed}\n{lines}"));
        origin.wait_to_say(complaint);
    }
    configure(&rig, &format!("{fixed}\ncap = '5Mbit'\nedge-budget = '80Mbit'"));
    origin.wait_to_say("The warning settings_refused has passed");
    origin.wait_to_say("\"edge_budget_bytes_per_second\":10000000");
    assert!(!origin.said().contains("The cap is now"));
    assert_ne!(nginx(), old_limits);
}

#[test]
fn a_cap_is_refused_under_the_declared_rate_and_by_a_standby_under_its_inputs() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let settings = |lines| configure(&rig, &format!("listen = '127.0.0.1:0'\n{lines}"));
    settings("cap = '20Mbit'");
    let port = own_address();
    let mut origin = rig.origin(&format!("--config origin.toml --standby {port}"));
    let _encoder = Encoder::start(&mut origin);
    origin.wait_to_say("live:");
    let address = rig.link().parse::<StreamUrl>().unwrap().origin;
    let flags = format!("--config origin.toml --listen {port} --standby-for {address}");
    let mut standby = rig.spawn(&format!("origin --data other --key data/key {flags}"));
    let _encoder = Encoder::start(&mut standby);
    standby.wait_to_say("standing by:");

    settings("cap = '50kbit'");
    standby.wait_to_say("this stream needs a cap of");
    origin.wait_to_say("this stream needs a cap of");
    settings("cap = '20Mbit'");
    origin.wait_to_say("The warning settings_refused has passed");
    // The encoder's 2 Mbit/s are then a quiet passage.
    settings("cap = '7Mbit'\nbitrate = '8Mbit'");
    origin.wait_to_say("this stream needs a cap of 12");
}

#[test]
fn who_gives_way_when_full_changes_on_air() {
    let rig = Rig::new();
    let fixed = "listen = '127.0.0.1:0'\ncap = '5Mbit'";
    configure(&rig, fixed);
    let origin = rig.origin("--config origin.toml --log-format json");
    origin.wait_to_say("\"softens_when_full\":0");
    configure(&rig, &format!("{fixed}\nwhen-full = 'soften'"));
    origin.wait_to_say("now get a lower quality before anyone queues");
    origin.wait_to_say("\"softens_when_full\":1");
    configure(&rig, fixed);
    origin.wait_to_say("newcomers now queue");
    assert!(!origin.said().contains("settings_refused"));
}

#[test]
fn an_rtmp_encoders_own_rate_is_declared_until_bitrate_overrules_it_and_too_low_a_one_warns() {
    let (_turn, rig) = (take_turn(), Rig::new());
    configure(&rig, "");
    let flags = "--config origin.toml --log-format json --input rtmp://127.0.0.1:0";
    let (origin, url) = listening(&rig, &format!("{flags} --input-key ten-characters"));
    let url = url.replace("KEY", "ten-characters");
    // In its metadata ffmpeg counts 1,024 bits to the kilobit: 1,000 and 64, to which we add 24.
    let _encoder = go_live(&origin, || {
        ffmpeg(&format!(
            "-re -f lavfi -i testsrc2=size=320x180:rate=25,noise=alls=40:allf=t -f lavfi -i sine \
             -t 300 -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 25 -b:v 1024k \
             -maxrate 1024k -bufsize 512k -c:a aac -b:a 65536 -f flv {url}"
        ))
    });
    let declared = |kbps: u32| format!("\"declared_bytes_per_second\":{}", kbps * 125);
    origin.wait_to_say(&declared(1_088));

    configure(&rig, "bitrate = '300kbit'");
    origin.wait_to_say(&declared(300));
    origin.wait_to_say("comes in well above the 0.3");
    configure(&rig, "bitrate = '3Mbit'");
    origin.wait_to_say("The warning over_declared_rate has passed");
}

#[test]
fn a_ladders_rates_are_declared() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin(
        "--listen 127.0.0.1:0 --cap 5Mbit --ladder 90p:400kbit,90p:200kbit --log-format json",
    );
    let _encoder = Encoder::start(&mut origin);
    for bytes_per_second in [75_000, 50_000, 25_000] {
        origin.wait_to_say(&format!("\"declared_bytes_per_second\":{bytes_per_second}"));
    }
}

#[test]
fn a_sellers_key_is_replaced_on_air_and_those_who_are_watching_go_on() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let trust = |secret: u8| {
        let key = ed25519_dalek::SigningKey::from_bytes(&[secret; 32]).verifying_key();
        fs::write(rig.path("shop.pem"), key.to_public_key_pem(LineEnding::LF).unwrap()).unwrap();
    };
    trust(2);
    let mut origin =
        rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --require-tickets --ticket-issuer shop.pem");
    let _encoder = Encoder::start(&mut origin);
    let customer_of = |secret: u8| {
        let link: StreamUrl = rig.link().parse().unwrap();
        let claims = Claims { expires_s: u32::MAX.into(), subject: None, relay: false };
        let ticket =
            Ticket::mint(&claims, &link.stream, &SigningKey::from_bytes(&[secret; 32])).ok();
        Viewer::recording(&StreamUrl { ticket, ..link }.to_string(), "")
    };
    customer_of(3).process.fails_with("not good for this broadcast");
    fs::write(rig.path("shop.pem"), "half a key").unwrap();
    origin.wait_to_say("is not an Ed25519 public key");
    let early = [customer_of(2)];
    watch_on(&early, 5);

    trust(3);
    origin.wait_to_say("Sellers whose tickets are now good: 1");
    watch_on(&[customer_of(3)], 5);
    customer_of(2).process.fails_with("not good for this broadcast");
    watch_on(&early, 20);
}

#[test]
fn a_seller_that_one_origin_drops_is_refused_by_the_other_after_a_takeover_and_a_restart() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let trust = |file: &str, secret: u8| {
        let key = ed25519_dalek::SigningKey::from_bytes(&[secret; 32]).verifying_key();
        fs::write(rig.path(file), key.to_public_key_pem(LineEnding::LF).unwrap()).unwrap();
    };
    ["first.pem", "second.pem"].into_iter().for_each(|it| trust(it, 2));
    let ([a, b], paid) = ([own_address(), own_address()], "--cap 12Mbit --require-tickets");
    let first = rig.origin(&format!("--listen {a} --standby {b} {paid} --ticket-issuer first.pem"));
    let start_standby = || {
        let pairing = format!("--data other --key data/key --listen {b} --standby-for {a}");
        let flags = format!("origin {pairing} {paid} --ticket-issuer second.pem");
        Process::spawn(rig.command(&flags).stdin(Stdio::piped()))
    };
    let standby = start_standby();
    standby.wait_to_say("Watch with");
    trust("first.pem", 3);
    standby.wait_to_say("Warning (settings_differ)");
    let new = hex::encode(SigningKey::from_bytes(&[3; 32]).stream().0);
    wait_until("the standby has saved the change", || {
        fs::read_to_string(rig.path("other/sellers.json")).is_ok_and(|it| it.contains(&new))
    });
    drop((first, standby));

    let mut survivor = start_standby();
    let _encoder = Encoder::start(&mut survivor);
    survivor.wait_to_say("live:");
    let customer_of = |secret: u8| {
        let link: StreamUrl = rig.link().parse().unwrap();
        let claims = Claims { expires_s: u32::MAX.into(), subject: None, relay: false };
        let ticket =
            Ticket::mint(&claims, &link.stream, &SigningKey::from_bytes(&[secret; 32])).ok();
        Viewer::recording(&StreamUrl { ticket, ..link }.to_string(), "")
    };
    watch_on(&[customer_of(3)], 5);
    customer_of(2).process.fails_with("not good for this broadcast");
}

#[test]
fn a_new_input_key_is_said_to_need_a_restart_and_holds_up_no_other_change() {
    let (_turn, rig) = (take_turn(), Rig::new());
    configure(&rig, "when-full = 'queue'");
    let (origin, _) = listening(&rig, "--config origin.toml --input rtmp://127.0.0.1:0");
    fs::write(rig.path("data/input-key"), "another-key-for-encoders").unwrap();
    origin.wait_to_say("Warning (input_key_changed)");
    configure(&rig, "when-full = 'soften'");
    origin.wait_to_say("When the broadcast is full");
}

#[test]
fn both_origins_are_replaced_in_turn_and_no_viewer_waits_3_s() {
    Internet::run(0, |internet| {
        let (rig, hosts) = (Rig::new(), [(); 3].map(|()| internet.server("100mbit")));
        let pairing =
            ["data --standby 11.2.0.2:7350", "other --standby-for 11.1.0.2:7350 --key data/key"];
        let start = |nth: usize| {
            let input = "--input udp://0.0.0.0:5000 --trust-input-network";
            let flags = format!("origin --cap 12Mbit {input} --data {}", pairing[nth]);
            let origin = Process::spawn(&mut hosts[nth].adopt(&rig.command(&flags)));
            origin.wait_to_say("Watch with");
            origin
        };
        let mut origins = [start(0), start(1)];
        let clip = NumberedClip::encode(&rig, 0, 120);
        let feeds = "[f=mpegts]udp://11.1.0.2:5000?pkt_size=1316|[f=mpegts]udp://11.2.0.2:5000?pkt_size=1316";
        let encoder = ffmpeg(&format!("-re -i {} -map 0 -c copy -f tee {feeds}", clip.path));
        let _encoder = Process::spawn(hosts[2].adopt(&encoder).stdin(Stdio::null()));
        let viewers: Vec<_> = (0..3).map(|_| hosts[2].viewer(&rig.link(), "")).collect();
        watch_on(&viewers, 20);

        let is_ready = || {
            let mut check = hosts[2].adopt(&rig.command("check data/link"));
            check.output().unwrap().status.success()
        };
        // The second and the third are each of the origin that is broadcasting.
        for nth in [1, 0, 1] {
            wait_until("check finds both ready", is_ready);
            origins[nth].signal(Signal::TERM);
            origins[nth].succeeds();
            thread::sleep(Duration::from_secs(2));
            origins[nth] = start(nth);
        }
        watch_on(&viewers, 30);
        for viewer in &viewers {
            let played = viewer.played();
            let wait = played.windows(2).map(|it| it[1].unix_ms - it[0].unix_ms).max().unwrap();
            println!("the longest wait was {wait} ms");
            assert!(wait < 3_000);
        }
    });
}
