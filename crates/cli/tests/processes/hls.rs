//! A paid stream's HLS, through a real nginx. The long runs are in `audit/cases`.

use std::fs;
use std::io::Write;
use std::net::TcpListener;

use serde_json::Value;
use swarmcast_node::http_client::probe;

use crate::edge::{address, nginx};
use crate::rig::*;

/// A paid broadcast, behind an nginx with the configuration that `site` makes for an address.
struct Broadcast {
    edge: String,
    link: String,
    _running: (Encoder, [Process; 2]),
    rig: Rig,
}

impl Broadcast {
    fn start(budget: &str, site: impl FnOnce(&Rig, &str) -> String) -> Self {
        // No other test uses this address, so the port stays free.
        let (rig, at) =
            (Rig::new(), TcpListener::bind("127.0.54.1:0").unwrap().local_addr().unwrap());
        let flags = "--listen 127.0.0.1:0 --cap 100Mbit --hls --require-tickets";
        let mut origin = rig.origin(&format!("{flags} --edge http://{at} --edge-budget {budget}"));
        let (encoder, folder) = (Encoder::start(&mut origin), rig.path("").display().to_string());
        let site = site(&rig, &format!("listen {};", at.port()))
            .replace(
                &format!("listen {};", at.port()),
                &format!("listen {at}; listen unix:{folder}/edge;"),
            )
            .replace("127.0.0.1:7359", &format!("unix:{folder}/lender"))
            .replace("/var/lib/nginx", &folder)
            .replace("/var/log/nginx", &folder);
        let _running = (encoder, [nginx(&rig, &site, "edge"), origin]);
        let link = String::from_utf8(rig.output_of("ticket --data data")).unwrap().trim().into();
        Self { edge: format!("http://{at}/hls"), link, _running, rig }
    }

    fn master(&self) -> String {
        format!("{}/master.m3u8?ticket={}", self.edge, self.link.split_once("ticket=").unwrap().1)
    }

    /// What `check` says of players, once there is something to play.
    fn finding(&self) -> String {
        let mut found = String::new();
        wait_until("the edge has a playlist", || {
            let output = self.rig.command(&format!("check --json {}", self.link)).output().unwrap();
            let report: Value = serde_json::from_slice(&output.stdout).unwrap();
            let mut checks = report["checks"].as_array().unwrap().iter();
            found = checks
                .find(|it| it["check"] == "players")
                .map_or("off-air".into(), Value::to_string);
            !found.contains("off-air")
        });
        found
    }
}

fn ours(rig: &Rig, _: &str) -> String {
    fs::read_to_string(rig.path("data/edge-nginx.conf")).unwrap()
}

/// A cache that checks nothing, with any further `settings`.
fn plain(settings: &str) -> impl FnOnce(&Rig, &str) -> String {
    move |rig, listen| {
        let (key, origin) = (fs::read_to_string(rig.path("data/edge-key")).unwrap(), address(rig));
        format!(
            "proxy_cache_path /var/lib/nginx/cache keys_zone=all:1m; server {{ {listen} location / {{
            proxy_pass http://{origin}; proxy_set_header Swarmcast-Edge-Key {key}; proxy_cache all; {settings} }} }}"
        )
    }
}

#[test]
fn only_a_ticket_opens_hls_through_our_nginx_or_a_cache_that_checks_nothing() {
    for broadcast in [Broadcast::start("1Gbit", ours), Broadcast::start("1Gbit", plain(""))] {
        let found = broadcast.finding();
        assert!(found.contains("plays with a ticket, and not without"), "{found}");
        let played = ffmpeg(&format!("-i {} -t 3 -c copy -f mpegts -", broadcast.master()))
            .output()
            .unwrap();
        assert_decodes(&played.stdout);
        let forged = broadcast.master().replacen(".eyJ", ".eyK", 1);
        let reply = probe::get(&forged).unwrap();
        assert!(
            reply.status == 403 && reply.body.starts_with(b"ticket-invalid"),
            "{}",
            reply.status
        );
    }
}

#[test]
fn the_shared_playlists_open_only_to_both_of_the_keys_that_nginx_shows_an_origin() {
    use std::io::{BufRead, Write};
    let broadcast = Broadcast::start("1Gbit", ours);
    assert!(broadcast.finding().contains("plays with a ticket"));
    let config = ours(&broadcast.rig, "");
    let values =
        |name| Vec::from_iter(config.split(name).skip(1).filter_map(|it| it.split(';').next()));
    let (edge, hls) = (values("Swarmcast-Edge-Key ")[0], values("Swarmcast-Hls-Key "));
    assert_eq!(config.matches(edge).count(), 1, "nginx logs the paths that it asks for");
    let opens = |(folder, edge, hls): (&str, &str, &str)| {
        let mut origin = std::net::TcpStream::connect(address(&broadcast.rig)).unwrap();
        let keys = format!("Swarmcast-Edge-Key: {edge}\r\nSwarmcast-Hls-Key: {hls}");
        origin
            .write_all(format!("GET /hls/{folder}/m0-2.m3u8 HTTP/1.1\r\n{keys}\r\n\r\n").as_bytes())
            .unwrap();
        std::io::BufReader::new(origin).lines().next().unwrap().unwrap().contains("200")
    };
    let tries = [
        ("shared", edge, hls[0]),
        ("shared", edge, hls[1]),
        ("shared", "", hls[0]),
        (edge, edge, ""),
    ];
    assert_eq!(tries.map(opens), [true, false, false, false]);
}

#[test]
fn check_fails_a_cache_that_gives_one_viewers_playlist_to_anyone() {
    let careless =
        "proxy_cache_key $uri; proxy_ignore_headers Cache-Control; proxy_cache_valid 302 1m;";
    let found = Broadcast::start("1Gbit", plain(careless)).finding();
    assert!(found.contains(r#""failed""#) && found.contains("someone with no ticket"), "{found}");
}

#[test]
fn a_full_budget_refuses_a_newcomer_and_keeps_those_who_are_playing() {
    let (broadcast, mut playlists) = (Broadcast::start("20Mbit", ours), Vec::new());
    wait_until("a player is refused", || {
        let reply = probe::get(&broadcast.master()).unwrap();
        if let Some((folder, _)) = reply.header("location").split_once('/') {
            playlists.push(format!("{}/{folder}/m0-2.m3u8", broadcast.edge));
        }
        playlists.iter().for_each(|it| drop(probe::get(it)));
        reply.status == 503 && reply.body.starts_with(b"full: the edge's budget")
    });
    assert!(playlists.len() > 1);
    wait_until("the others play on", || {
        playlists.iter().all(|it| probe::get(it).unwrap().body.starts_with(b"#EXTM3U"))
    });
}

#[test]
fn after_the_end_a_ticket_plays_every_picture_again_from_the_log() {
    let rig = Rig::new();
    let mut origin =
        rig.origin("--listen 127.0.0.1:0 --cap 100Mbit --hls --require-tickets --rewind 1h");
    let sent = clip(6);
    origin.child.stdin.take().unwrap().write_all(&sent).unwrap();
    wait_until("it is over", || {
        let status = probe::get(&format!("http://{}/status", address(&rig)));
        status.is_ok_and(|it| String::from_utf8_lossy(&it.body).contains(r#""over""#))
    });
    let master = format!("http://{}/hls/master.m3u8", address(&rig));
    assert_eq!(probe::get(&master).unwrap().status, 403);
    let link = String::from_utf8(rig.output_of("ticket --data data")).unwrap();
    let pictures =
        |input: &str| ffmpeg(&format!("-i {input} -map 0:v -f md5 -")).output().unwrap().stdout;
    fs::write(rig.path("sent.ts"), sent).unwrap();
    let replayed = pictures(&format!("{master}?{}", link.trim().rsplit('&').next().unwrap()));
    assert!(
        replayed.starts_with(b"MD5")
            && replayed == pictures(&rig.path("sent.ts").display().to_string())
    );
}
