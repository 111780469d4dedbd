//! What a real nginx sends to the origin, on the file that the origin has written.

use std::cell::Cell;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::thread;

use swarmcast_proto::TimeDelta;
use swarmcast_proto::edge::PermitKey;
use swarmcast_proto::webrtc::Post;
use swarmcast_store::key_file;

use crate::rig::*;

const FLAGS: &str = "--listen 127.0.0.1:0 --cap 12Mbit --edge http://edge.test --edge-budget 1Gbit";
/// nginx passes this on without a lease, and the origin has no such object.
const OBJECT: &str = "/edge/0-0000000000000000/0/0-0000000000000000.bin";

/// Nothing listens there.
const STANDBY: &str = "127.0.0.2:9";

pub fn address(rig: &Rig) -> String {
    rig.address().split('?').next().unwrap().to_owned()
}

/// Passes one connection on to `server`, and reports what the caller sent on it.
fn wiretap(server: String) -> (SocketAddr, Receiver<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (report, heard)) = (listener.local_addr().unwrap(), mpsc::channel());
    thread::spawn(move || {
        let (mut caller, mut server) = (listener.accept()?.0, TcpStream::connect(server)?);
        let (mut from, mut to) = (server.try_clone()?, caller.try_clone()?);
        thread::spawn(move || std::io::copy(&mut from, &mut to));
        let mut buffer = [0; 4_096];
        while let len @ 1.. = caller.read(&mut buffer)? {
            let _ = report.send(buffer[..len].to_vec());
            server.write_all(&buffer[..len])?;
        }
        std::io::Result::Ok(())
    });
    (address, heard)
}

/// Runs `site` in the folder of `rig`, until it listens on the socket that is named `socket` there.
pub fn nginx(rig: &Rig, site: &str, socket: &str) -> Process {
    let kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let paths = kinds.map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let config = format!(
        "daemon off; master_process off; pid pid; events {{}} http {{ {paths} access_log off;\n{site}}}"
    );
    fs::write(rig.path("conf"), config).unwrap();
    let arguments = ["-e", "stderr", "-c", "conf", "-p"];
    let nginx = Process::spawn(Command::new("nginx").args(arguments).arg(rig.path("")));
    wait_until("nginx listens", || UnixStream::connect(rig.path(socket)).is_ok());
    nginx
}

/// What the edge of `rig`'s origin answers for `path`, when it finds these servers at the two origins' addresses.
fn answer_of_edge(rig: &Rig, path: &str, servers: [&str; 2]) -> String {
    let edge = Rig::new();
    let _nginx = nginx(&edge, &site_in(&edge, rig, servers), "edge");
    answer_to(&edge, &format!("GET {path} HTTP/1.0\r\n\r\n"))
}

/// The file that `rig`'s origin has written, changed to run in the folder of `edge`.
fn site_in(edge: &Rig, rig: &Rig, [origin, standby]: [&str; 2]) -> String {
    let folder = edge.path("").display().to_string();
    fs::read_to_string(rig.path("data/edge-nginx.conf"))
        .unwrap()
        .replace(&address(rig), origin)
        .replace(STANDBY, standby)
        .replace("listen [::]:80;", "")
        .replace("listen 80;", &format!("listen unix:{folder}/edge;"))
        .replace("127.0.0.1:7359", &format!("unix:{folder}/lender"))
        .replace("/var/lib/nginx", &folder)
        .replace("/var/log/nginx", &folder)
}

fn answer_to(edge: &Rig, request: &str) -> String {
    let (mut viewer, mut answer) = (UnixStream::connect(edge.path("edge")).unwrap(), String::new());
    viewer.write_all(request.as_bytes()).unwrap();
    viewer.read_to_string(&mut answer).unwrap();
    answer
}

/// Has the edge of `rig`'s origin fetch from `server`. Returns its answer, and what crossed the network.
fn fetch_from(rig: &Rig, server: String) -> (String, String) {
    let (tap, heard) = wiretap(server);
    let answer = answer_of_edge(rig, OBJECT, [&tap.to_string(), STANDBY]);
    let heard: Vec<_> = heard.try_iter().flatten().collect();
    (answer, String::from_utf8_lossy(&heard).into_owned())
}

#[test]
fn an_edge_tells_its_key_to_the_origin_and_to_nobody_on_the_way_or_in_its_place() {
    let (rig, impostor) = (Rig::new(), Rig::new());
    let _origins = [&rig, &impostor].map(|rig| {
        let origin = rig.origin(FLAGS);
        wait_until("it takes HTTP", || TcpStream::connect(address(rig)).is_ok());
        origin
    });
    let key = fs::read_to_string(rig.path("data/edge-key")).unwrap();

    let (answer, heard) = fetch_from(&rig, address(&rig));
    // Only an origin forbids keeping an error.
    assert!(answer.contains("no-store"), "{answer}");
    assert!(!heard.is_empty() && !heard.contains(key.trim()) && !heard.contains(OBJECT), "{heard}");

    let (answer, _) = fetch_from(&rig, address(&impostor));
    assert!(answer.starts_with("HTTP/1.1 502"), "{answer}");
}

/// The shipped proxy, with its block for the edge of `rig`'s origin. It passes requests on to `server`.
/// Returns its address, and what must be kept while it runs.
fn proxy(rig: &Rig, server: &str) -> (String, (Process, Rig)) {
    let proxy = Rig::new();
    let request = "req -x509 -newkey ed25519 -nodes -subj /CN=live.test -keyout privkey.pem -out fullchain.pem";
    let mut openssl = Command::new("openssl");
    Process::spawn(openssl.args(request.split(' ')).current_dir(proxy.path(""))).succeeds();
    let socket = format!("unix:{}", proxy.path("port").display());
    let shipped = include_str!("../../../../deploy/nginx/proxy.conf");
    let (for_viewers, for_edge) = shipped.split_once("#server").unwrap();
    let site = format!("{for_viewers}server{}", for_edge.replace("\n#", "\n"))
        .replace("listen 443", &format!("listen {socket}"))
        .replace("/etc/letsencrypt/live/live.example.org/", "")
        .replace("/var/lib/swarmcast", &rig.path("data").display().to_string())
        .replace("127.0.0.1:7350", server);
    (socket, (nginx(&proxy, &site, "port"), proxy))
}

#[test]
fn an_edge_fetches_through_the_shipped_proxy_whatever_certificate_that_shows_to_viewers() {
    for naming in ["--trusted-proxy 127.0.0.1", ""] {
        let rig = Rig::new();
        let _origin = rig.origin(&format!("{FLAGS} {naming}"));
        let (proxy, _running) = proxy(&rig, &address(&rig));
        let answer = answer_of_edge(&rig, OBJECT, [&proxy, STANDBY]);
        assert!(answer.contains(r#""edge_key":true"#), "{answer}");
    }
}

#[test]
fn the_shipped_proxy_passes_on_a_browsers_longest_post() {
    let rig = Rig::new();
    let _origin = rig.origin(&format!("{FLAGS} --trusted-proxy 127.0.0.1"));
    let (proxy, _running) = proxy(&rig, &address(&rig));
    // A tracker skips words that it does not know.
    let mut post = Post { secret: [7; 16], hold: TimeDelta::ZERO, parts: vec![&[b'x'; 1_400]; 11] };
    let rest = vec![b'x'; Post::MAX_LEN - post.write().len() - size_of::<u16>()];
    post.parts.push(&rest);
    fs::write(rig.path("post"), post.write()).unwrap();

    let flags = "--silent --insecure --noproxy * --write-out %{http_code} --data-binary @post";
    let answer = Command::new("curl")
        .args(flags.split(' '))
        .args(["--unix-socket", proxy.trim_start_matches("unix:"), "https://live.test/signal"])
        .current_dir(rig.path(""))
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&answer.stdout), "200");
}

#[test]
fn an_edge_finds_the_playlist_when_the_first_of_two_proxies_has_lost_its_origin() {
    let rig = Rig::new();
    let mut origin = rig.origin(&format!(
        "{FLAGS} --hls --hls-outside-budget --trusted-proxy 127.0.0.1 --standby {STANDBY}"
    ));
    let _encoder = Encoder::start(&mut origin);
    let [(dead, _first), (live, _second)] = [STANDBY, &address(&rig)].map(|it| proxy(&rig, it));
    // Each try has a new nginx, which begins with the first.
    wait_until("the edge has a playlist", || {
        answer_of_edge(&rig, "/hls/stream.m3u8", [&dead, &live]).contains("#EXTM3U")
    });
}

/// An edge on `rig`'s file with no origin behind it, and a function that says whether it lets through
/// a request from some address for the object with some number. Each request is on a lease of its own.
fn limiter<'a>(rig: &Rig, edge: &'a Rig) -> (Process, impl Fn(usize, u64) -> bool + use<'a>) {
    let ((nginx, path), permit, leases) = (lone_edge(rig, edge), permits(rig), Cell::new(0));
    let passes = move |from: usize, number: u64| {
        is_let_through(edge, &path(number), from, &permit(leases.replace(leases.get() + 1), false))
    };
    (nginx, passes)
}

/// Gives the `Accept` header of the lease with some number at `rig`'s origin, which may be a fast one.
fn permits(rig: &Rig) -> impl Fn(u32, bool) -> String + use<> {
    let key = PermitKey::of(&key_file::load(&rig.path("data/key")).unwrap().unwrap());
    move |holder, is_fast| key.issue((([192, 0, 2, 1], 1).into(), holder), is_fast).header()
}

fn is_let_through(edge: &Rig, path: &str, from: usize, accept: &str) -> bool {
    let request = format!("HEAD {path} HTTP/1.0\r\nFrom: {from}\r\nAccept: {accept}\r\n\r\n");
    let answer = answer_to(edge, &request);
    assert!(answer.contains(" 502 ") || answer.contains(" 429 "), "{answer}");
    answer.contains(" 502 ")
}

/// The edge, and a function that gives the path of the object with some number.
fn lone_edge(rig: &Rig, edge: &Rig) -> (Process, impl Fn(u64) -> String + use<>) {
    changed_edge(rig, edge, &str::to_owned)
}

/// The same, with a `change` to its file.
fn changed_edge(
    rig: &Rig,
    edge: &Rig,
    change: &dyn Fn(&str) -> String,
) -> (Process, impl Fn(u64) -> String + use<>) {
    // A header stands for the address. Rates are by the minute, cut to a sixtieth, so that time plays little part.
    let slowed =
        |word: &str| match word.strip_prefix("rate=").and_then(|it| it.strip_suffix("r/m;\n")) {
            Some(rate) => format!("rate={}r/m;\n", (rate.parse::<u32>().unwrap() / 60).max(1)),
            None => word.to_owned(),
        };
    let site: String = site_in(edge, rig, [STANDBY; 2])
        .replace("$binary_remote_addr", "$http_from")
        .replace("?$remote_addr", "?$http_from")
        .split_inclusive([' ', '\n'])
        .map(slowed)
        .collect();
    let (before, _) = site.split_once("[0-9a-f]{8}").unwrap();
    let prefix = before[before.len() - 8..].to_owned();
    let path = move |number| format!("/edge/1-{:016}/0/{number}-{prefix}{:08}.bin", 0, 0);
    (nginx(edge, &change(&site), "edge"), path)
}

#[test]
fn a_lease_has_one_allowance_at_however_many_addresses_and_all_who_show_none_share_one() {
    let (rig, edge) = (Rig::new(), Rig::new());
    let _origin = rig.origin(FLAGS);
    wait_until("it takes HTTP", || TcpStream::connect(address(&rig)).is_ok());
    let ((_nginx, path), permit) = (lone_edge(&rig, &edge), permits(&rig));
    // From one address, most requests are decided by the lender.
    let passed = |addresses: usize, accept: &dyn Fn(usize) -> String| {
        (0..200)
            .filter(|&nth| is_let_through(&edge, &path(1), nth % addresses, &accept(nth)))
            .count()
    };
    let forged = |nth| format!("*/*;lease=s{nth:09}{}", &permit(0, false)[20..]);
    assert!((31..34).contains(&passed(200, &|_| permit(1, false))));
    assert!((31..34).contains(&passed(1, &|_| permit(2, false))));
    assert!((101..115).contains(&passed(200, &|_| permit(3, true))));
    assert!((31..34).contains(&passed(200, &forged)));
    assert!(passed(200, &|_| "*/*".into()) < 3);
    // None of that has crowded out an office, whose address is none of those.
    assert!((0..200).all(|nth| is_let_through(
        &edge,
        &path(1),
        200,
        &permit(10 + nth % 20, false)
    )));
}

#[test]
fn a_trackers_permits_work_by_a_clock_that_is_half_a_day_out_and_not_two_days_later() {
    let rig = Rig::new();
    let _origin = rig.origin(FLAGS);
    wait_until("it takes HTTP", || TcpStream::connect(address(&rig)).is_ok());
    let key = PermitKey::of(&key_file::load(&rig.path("data/key")).unwrap().unwrap());
    // The number of the period before each of these ends in another count of nines.
    for now_s in [1_812_300_000, 1_812_099_999, 1_810_020_000, 1_800_000_000, 2_000_000_000_u64] {
        let edge = Rig::new();
        let stopped = |site: &str| site.replace("$msec 01234", &format!("{now_s}.000 01234"));
        let (_nginx, path) = changed_edge(&rig, &edge, &stopped);
        let passes = |accept: &str, from| is_let_through(&edge, &path(1), from, accept);
        // Requests with no good permit now have no allowance left.
        assert!((0..40).filter(|&from| passes("*/*", from)).count() < 40);
        let works = |(holder, given_s): (u32, u64)| {
            let key = PermitKey::Dated(key.dated(given_s));
            let permit = key.issue((([192, 0, 2, 1], 1).into(), holder), holder == 1).header();
            (0..5).all(|from| passes(&permit, 100 + from))
        };
        let given = [now_s, now_s + 49_000, now_s - 49_000, now_s - 172_800, now_s - 300_000];
        assert_eq!(Vec::from_iter((0..).zip(given).map(works)), [true, true, true, false, false]);
    }
}

#[test]
fn beyond_their_first_visits_all_addresses_together_have_one_limit_on_the_page() {
    // Ten minutes of the larger budget pay for 4,464. A smaller one allows an office's 4,000. Each address has 25.
    for (budget, shared) in [("20Mbit", 4_464), ("2Mbit", 4_000)] {
        let (rig, edge) = (Rig::new(), Rig::new());
        let _origin = rig.origin(&FLAGS.replace("1Gbit", budget));
        wait_until("it takes HTTP", || TcpStream::connect(address(&rig)).is_ok());
        let _nginx = lone_edge(&rig, &edge);
        let passes = |from| is_let_through(&edge, "/swarmcast.wasm", from, "*/*");
        let began = std::time::Instant::now();
        let passed = (0..5_000).filter(|nth| passes(nth % 4)).count();
        // The larger one refills by seven a minute.
        let refilled = began.elapsed().as_secs() as usize * 7 / 60;
        assert!((shared + 94..shared + 109 + refilled).contains(&passed), "{passed}");
        assert!((0..10).all(|_| passes(4)));
    }
}

#[test]
fn an_edge_counts_a_large_object_as_several_and_none_if_its_budget_is_unlimited() {
    let passed = |flags: &str, number| {
        let (rig, edge) = (Rig::new(), Rig::new());
        let _origin = rig.origin(flags);
        wait_until("it takes HTTP", || TcpStream::connect(address(&rig)).is_ok());
        let (_nginx, passes) = limiter(&rig, &edge);
        (0..1_500).filter(|nth| passes(nth % 20, number)).count()
    };
    // Objects of 4, 8 and 16 generations. The burst is about 1,030 of the first.
    for (number, weight) in [(1, 1), (2_000_000_001, 2), (4_000_000_001, 4)] {
        let counted = passed(FLAGS, number) * weight;
        assert!((800..1_450).contains(&counted), "{counted} at a weight of {weight}");
    }
    assert_eq!(passed(&FLAGS.replace("1Gbit", "unlimited"), 4_000_000_001), 1_500);
}

#[test]
fn a_large_object_counts_in_full_though_its_leases_limit_first_refused_it() {
    let (rig, edge) = (Rig::new(), Rig::new());
    let _origin = rig.origin(FLAGS);
    wait_until("it takes HTTP", || TcpStream::connect(address(&rig)).is_ok());
    // The lender asks nothing of the lease, as if its allowance had just refilled each time.
    let refilled =
        |site: &str| site.replacen("limit_req zone=swarmcast_slow burst=30 nodelay;", "", 2);
    let ((_nginx, path), permit) = (changed_edge(&rig, &edge, &refilled), permits(&rig)(1, false));
    let passes = |nth: &usize| is_let_through(&edge, &path(4_000_000_001), nth % 20, &permit);
    let counted = (0..1_500).filter(passes).count() * 4;
    assert!((800..1_450).contains(&counted), "{counted}");
}

#[test]
fn the_bill_agrees_with_the_edges_log_and_outlasts_a_restart() {
    let (_turn, rig, edge) = (take_turn(), Rig::new(), Rig::new());
    let (listener, socket) = (TcpListener::bind("127.0.0.1:0").unwrap(), edge.path("edge"));
    let port = listener.local_addr().unwrap().port();
    let url = format!("http://127.0.0.1:{port}");
    thread::spawn(move || {
        for caller in listener.incoming() {
            let (mut caller, mut server) = (caller?, UnixStream::connect(&socket)?);
            let (mut from, mut to) = (server.try_clone()?, caller.try_clone()?);
            thread::spawn(move || std::io::copy(&mut from, &mut to));
            thread::spawn(move || std::io::copy(&mut caller, &mut server));
        }
        std::io::Result::Ok(())
    });
    let flags = format!("--listen 127.0.0.1:0 --cap 50Mbit --edge {url} --edge-budget unlimited");
    let mut origin = rig.origin(&flags);
    wait_until("it takes HTTP", || TcpStream::connect(address(&rig)).is_ok());
    let site = site_in(&edge, &rig, [&address(&rig), STANDBY])
        .replace(" buffer=64k flush=1s", "")
        .replace(
            &format!("listen {port};"),
            &format!("listen unix:{};", edge.path("edge").display()),
        );
    let (_nginx, encoder) = (nginx(&edge, &site, "edge"), Encoder::start(&mut origin));
    let mut viewers = [(); 3].map(|()| Viewer::recording(&rig.link(), "--peers none"));
    watch_on(&viewers, 100);
    encoder.finish();
    viewers.iter_mut().for_each(|it| it.process.succeeds());
    origin.succeeds();

    let bill = |name: &str| {
        let report: serde_json::Value =
            serde_json::from_slice(&rig.output_of("report data --json")).unwrap();
        report[name].as_f64().unwrap()
    };
    let log = fs::read_to_string(edge.path("swarmcast.log")).unwrap();
    let sent = log.lines().map(|line| line.split(' ').nth(2).unwrap().parse::<f64>().unwrap());
    for (name, logged) in
        [("edge_requests", log.lines().count() as f64), ("edge_bytes", sent.sum())]
    {
        println!("{name}: {} billed, {logged} logged", bill(name));
        assert!((bill(name) / logged - 1.0).abs() < 0.03);
        let flags = format!("--json --edge-log {}", edge.path("swarmcast.log").display());
        let exact: serde_json::Value =
            serde_json::from_slice(&rig.output_of(&format!("report data {flags}"))).unwrap();
        assert_eq!(exact[name], logged);
    }

    let before = ["edge_bytes", "origin_bytes"].map(bill);
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 50Mbit");
    let encoder = Encoder::start(&mut origin);
    wait_until("the link is new", || !rig.link().contains("edge="));
    watch_on(&rig.viewers(1), 20);
    encoder.finish();
    origin.succeeds();
    assert!(bill("edge_bytes") == before[0] && bill("origin_bytes") > before[1]);
}

#[test]
fn a_few_addresses_that_flood_an_edge_leave_room_for_one_that_asks_little() {
    // nginx's limit has one part at this rate, and four at the default. Requests draw theirs at
    // random, so the first to fill does so early.
    flood_an_edge("--bitrate 2Mbit", 400);
    flood_an_edge("", 300);
}

fn flood_an_edge(flags: &str, least: usize) {
    let (rig, edge) = (Rig::new(), Rig::new());
    let _origin = rig.origin(&format!("{FLAGS} {flags}"));
    wait_until("it takes HTTP", || TcpStream::connect(address(&rig)).is_ok());
    let (_nginx, passes) = limiter(&rig, &edge);
    let passes = |from| passes(from, 1);
    let lent = (0..5_000).take_while(|_| passes(0)).count();
    let thirds = (0..5_000).take_while(|nth| passes(1 + nth % 3)).count();
    assert!(
        lent > least && (least..5_000).contains(&thirds),
        "{lent} and {thirds} of a burst of about 900"
    );
    assert!((0..10).all(|_| passes(4)));
}

#[test]
fn the_edges_file_needs_no_editing_for_a_certificate_that_is_not_certbots() {
    let (rig, edge) = (Rig::new(), Rig::new());
    let request =
        "req -x509 -newkey ed25519 -nodes -subj /CN=edge.test -keyout key.pem -out chain.pem";
    let mut openssl = Command::new("openssl");
    Process::spawn(openssl.args(request.split(' ')).current_dir(edge.path(""))).succeeds();
    let [chain, key, socket] =
        ["chain.pem", "key.pem", "edge"].map(|it| edge.path(it).display().to_string());
    let flags = FLAGS.replace("http://", "https://");
    let _origin = rig.origin(&format!("{flags} --edge-tls-cert {chain} --edge-tls-key {key}"));
    wait_until("it takes HTTP", || TcpStream::connect(address(&rig)).is_ok());

    let site = site_in(&edge, &rig, [&address(&rig), STANDBY])
        .replace("listen [::]:443 ssl http2;", "")
        .replace("listen 443", &format!("listen unix:{socket}"));
    let _nginx = nginx(&edge, &site, "edge");
    let mut openssl = Command::new("openssl");
    let verified = ["s_client", "-verify_return_error", "-CAfile", &chain, "-unix", &socket];
    let said = openssl.args(verified).output().unwrap();
    assert!(said.status.success(), "{}", String::from_utf8_lossy(&said.stderr));
}
