//! The proxy between a stand-in for a player and one for a CDN, both on loopback.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::thread;

use swarmcast_proto::{Instant, TimeDelta};

use super::playhead::Place;
use super::*;

const MASTER: &str = "#EXTM3U\n#EXT-X-DEFINE:NAME=\"v\",VALUE=\"video\"\n#EXT-X-STREAM-INF:BANDWIDTH=1000\n{$v}/index.m3u8\n";
const MEDIA: &str = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-KEY:METHOD=AES-128,URI=\"/key\"\n\
    #EXTINF:4,\n0.ts\n#EXTINF:4,\n1.ts\n#EXTINF:4,\n2.ts\n#EXTINF:4,\ngone.ts\n";
const LEN: usize = 50_000;

fn content(path: &str) -> Vec<u8> {
    let mut bytes = vec![0; LEN];
    blake3::Hasher::new().update(path.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// Its master playlist sets a cookie, without which it refuses all else.
fn answer(head: &str) -> (&'static str, Vec<u8>) {
    let path = head.split([' ', '?']).nth(1).unwrap();
    let range =
        head.split_once("range: bytes=").and_then(|(_, it)| it.lines().next()?.split_once('-'));
    match (path, range) {
        ("/old.m3u8", _) => ("302 Found\r\nLocation: /live/master.m3u8", Vec::new()),
        ("/live/master.m3u8", _) => ("200 OK\r\nSet-Cookie: paid=1; Path=/", MASTER.into()),
        _ if !head.contains("cookie: paid=1") => ("403 Forbidden", Vec::new()),
        ("/live/video/index.m3u8", _) => ("200 OK", MEDIA.into()),
        ("/live/video/gone.ts", _) => ("404 Not Found", Vec::new()),
        (_, Some((first, last))) => (
            "206 Partial Content",
            content(path)[first.parse().unwrap()..=last.parse::<usize>().unwrap().min(LEN - 1)]
                .into(),
        ),
        (_, None) => ("200 OK", content(path)),
    }
}

/// As another proxy would write it.
fn link(kind: Kind, url: &Url) -> String {
    Links::new([0; 32]).target_of(Instant::ZERO, kind, url, None)
}

struct Rig {
    proxy: Proxy,
    address: SocketAddr,
    cdn: String,
    /// The heads of the CDN's requests.
    asked: Arc<Mutex<Vec<String>>>,
    /// The proxy's paths for the key and the segments.
    paths: Vec<String>,
    player: &'static str,
}

impl Rig {
    fn new() -> Self {
        let [cdn, local] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (url, address) =
            (format!("http://{}", cdn.local_addr().unwrap()), local.local_addr().unwrap());
        let asked = Arc::<Mutex<Vec<String>>>::default();
        let log = asked.clone();
        thread::spawn(move || {
            for mut stream in cdn.incoming().flatten() {
                let lines = BufReader::new(&stream)
                    .lines()
                    .map_while(Result::ok)
                    .take_while(|it| !it.is_empty());
                let head = Vec::from_iter(lines).join("\n");
                let (status, body) = answer(&head);
                log.lock().push(head);
                let head = format!(
                    "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
                    body.len()
                );
                _ = stream.write_all(&[head.into_bytes(), body].concat());
            }
        });
        let proxy = Proxy::start(local, &Site::new(format!("{url}/old.m3u8")), Vec::new()).unwrap();
        let mut rig =
            Self { proxy, address, cdn: url, asked, paths: Vec::new(), player: "a player" };
        let paths_in = |path: &str| {
            let text = String::from_utf8(rig.get(path).1).unwrap();
            Vec::from_iter(
                text.split(['\n', '"']).filter(|it| it.starts_with('/')).map(String::from),
            )
        };
        rig.paths = paths_in(&paths_in(&rig.proxy.path())[0]);
        rig.asked.lock().clear();
        rig
    }

    /// The head and the body.
    fn get(&self, path: &str) -> (String, Vec<u8>) {
        let (mut stream, mut bytes) = (TcpStream::connect(self.address).unwrap(), Vec::new());
        write!(stream, "GET {path} HTTP/1.1\r\nUser-Agent: {}\r\n\r\n", self.player).unwrap();
        stream.read_to_end(&mut bytes).unwrap();
        let body = bytes.split_off(bytes.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
        (String::from_utf8(bytes).unwrap(), body)
    }

    /// The swarm brings these bytes of the segment with this `number`.
    fn bring(&self, number: usize, range: std::ops::Range<usize>) {
        let name = format!("{} video/{number}.ts", self.cdn);
        let [len, total, offset] =
            [25 + name.len() + range.len(), LEN, range.start].map(|it| (it as u32).to_be_bytes());
        let bytes = &content(&format!("/live/video/{number}.ts"))[range];
        let piece = [
            &len[..],
            b"hlsp",
            &[0; 8],
            &total,
            &offset,
            &[name.len() as u8],
            name.as_bytes(),
            bytes,
        ]
        .concat();
        self.proxy.shared.state.lock().loader.on_generation(clock::now(), &piece, true);
    }

    /// Returns once the proxy has counted it too, since it closes the connection only then.
    #[track_caller]
    fn plays(&self, number: usize) -> String {
        let (head, body) = self.get(&self.paths[1 + number]);
        assert!(
            head.starts_with("HTTP/1.1 200")
                && body == content(&format!("/live/video/{number}.ts")),
            "{head}"
        );
        head
    }
}

#[test]
fn with_no_swarm_playlists_keys_segments_and_refusals_pass_through() {
    let rig = Rig::new();
    assert!(rig.get(&rig.paths[0]).1 == content("/key"));
    rig.plays(0);
    assert!(rig.get(&rig.paths[4]).0.starts_with("HTTP/1.1 404"));
    assert!(rig.asked.lock().iter().all(|it| it.contains("user-agent: a player")));
}

#[test]
fn it_fetches_nothing_that_the_playlist_has_not_named() {
    let rig = Rig::new();
    let unnamed = link(Kind::File, &format!("{}/private", rig.cdn).parse().unwrap());
    let (theirs, ours) =
        (unnamed.split_once('=').unwrap().1, rig.paths[0].split_once('=').unwrap().1);
    let [grafted, bare] = [&theirs[44..], ""].map(|it| format!("/via/key?to={}{it}", &ours[..44]));
    for path in [&unnamed, &grafted, &bare, "/stream.m3u8", "/via/AAAA/stream.m3u8", "/via/"] {
        assert!(rig.get(path).0.starts_with("HTTP/1.1 404"), "{path}");
    }
    assert!(rig.asked.lock().is_empty());
    rig.get(&format!("{}&other=video", rig.paths[0].replace('?', "/../private?")));
    assert!(rig.asked.lock()[0].starts_with("GET /key HTTP"));
}

#[test]
fn a_segment_comes_from_the_swarm_once_one_has_agreed_and_the_cdn_makes_up_the_rest() {
    let rig = Rig::new();
    for (number, range) in [0..LEN, 0..LEN, 20_000..LEN].into_iter().enumerate() {
        rig.bring(number, range);
        rig.plays(number);
    }
    let asked = rig.asked.lock();
    assert!(
        asked.len() == 2 && asked[1].contains("/2.ts") && asked[1].contains("bytes=0-20255"),
        "{asked:?}"
    );
    assert_eq!(rig.proxy.review(true, 0).from_swarm, 2 * LEN as u64 - 20_256);
}

#[test]
fn a_player_that_waits_long_for_the_swarm_keeps_hearing_from_the_proxy() {
    let rig = Rig::new();
    let far_ahead = |sequence| Place { played_if_first: TimeDelta::secs(60), ..place(sequence) };
    rig.bring(0, 0..LEN);
    rig.plays(0);
    rig.proxy.shared.state.lock().playheads = Playheads::default();
    rig.proxy.shared.state.lock().playheads.on_delivered(clock::now(), far_ahead(0));
    rig.bring(1, 0..1_000);
    let head = thread::scope(|scope| {
        let player = scope.spawn(|| rig.plays(1));
        for nth in 1..50 {
            thread::sleep(std::time::Duration::from_millis(100));
            rig.bring(1, 1_000 * nth..1_000 * (nth + 1));
        }
        player.join().unwrap()
    });
    assert!(head.contains("Swarmcast-Waiting"), "{head}");
}

fn place(sequence: u64) -> Place {
    let (duration, played_if_first, hold_back) =
        (TimeDelta::secs(4), TimeDelta::secs(1), TimeDelta::secs(12));
    Place { is_main: true, sequence, part: 0, duration, played_if_first, hold_back }
}

#[test]
fn a_player_has_in_hand_only_what_it_has_taken_in_order() {
    let (mut playheads, at) =
        (Playheads::default(), |seconds| Instant::ZERO + TimeDelta::secs(seconds));
    [7, 8, 8, 9].into_iter().for_each(|it| playheads.on_delivered(at(0), place(it)));
    assert_eq!([10, 9, 20].map(|it| playheads.needed_at(at(2), &place(it))), [at(9), at(2), at(2)]);
    // It has stalled.
    playheads.on_delivered(at(30), place(10));
    assert_eq!(playheads.needed_at(at(30), &place(11)), at(34));
    (11..20).for_each(|it| playheads.on_delivered(at(30), place(it)));
    assert_eq!(playheads.needed_at(at(30), &place(20)), at(42));
}

#[test]
fn each_discontinuity_begins_a_timeline_though_the_server_does_not_count_them() {
    let (mut listings, url) =
        (Listings::default(), Url::parse("https://cdn.example/v.m3u8").unwrap());
    let mut timeline_of_last = |first: u64, breaks: [bool; 2]| {
        let entry = |(number, is_break)| {
            format!(
                "{}#EXTINF:4,\n{number}.ts\n",
                if is_break { "#EXT-X-DISCONTINUITY\n" } else { "" }
            )
        };
        let text = format!(
            "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:{first}\n{}",
            String::from_iter((first..).zip(breaks).map(entry))
        );
        listings.add(&url, Playlist::parse(&text, &url, &Default::default()).unwrap(), &text, true);
        listings.find(&url.join(&format!("{}.ts", first + 1)).unwrap(), None).unwrap().0.timeline
    };
    let loads = [
        (0, [false, false]),
        (1, [false, true]),
        (2, [false, false]),
        (3, [false, true]),
        (9, [false, false]),
    ];
    assert_eq!(loads.map(|(first, breaks)| timeline_of_last(first, breaks)), [0, 1, 1, 2, 3]);
}

#[test]
fn only_the_addresses_that_the_proxy_can_fetch_are_changed() {
    let source = Url::parse("https://cdn.example/live/master.m3u8").unwrap();
    let local = |kind, name| link(kind, &source.join(name).unwrap());
    let same = "#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI=\"data:text/plain;base64,AA==\",KEYFORMAT=\"urn:uuid:1\"\n\
        #EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://key,1\"\n\
        #EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"https://licence.example/\",KEYFORMAT=\"com.example\"\n\
        #EXT-X-CUE-OUT:DURATION=30\n#EXTINF:2,URI=\"a title\"\n";
    for (theirs, ours) in [
        (same, same.to_owned()),
        (
            "\u{feff}#EXT-X-STREAM-INF:CODECS=\"a,b\"\r\n\r\nv.m3u8?t=1\r1.ts",
            format!(
                "#EXT-X-STREAM-INF:CODECS=\"a,b\"\n{}\n{}\n",
                local(Kind::Playlist, "v.m3u8?t=1"),
                local(Kind::File, "1.ts")
            ),
        ),
        (
            "#EXT-X-MEDIA:NAME=\"a,URI=b\", URI=\"en.m3u8\"",
            format!("#EXT-X-MEDIA:NAME=\"a,URI=b\",URI=\"{}\"\n", local(Kind::Playlist, "en.m3u8")),
        ),
        (
            "#EXT-X-MAP:URI=\"/i.mp4\",BYTERANGE=\"9@0\"",
            format!("#EXT-X-MAP:URI=\"{}\",BYTERANGE=\"9@0\"\n", local(Kind::File, "/i.mp4")),
        ),
        (
            "#EXT-X-DATERANGE:X-ASSET-URI=\"ad.m3u8\"",
            "#EXT-X-DATERANGE:X-ASSET-URI=\"https://cdn.example/live/ad.m3u8\"\n".into(),
        ),
    ] {
        assert_eq!(rewrite::rewrite(theirs, &source, &Default::default(), link), ours);
    }
}

#[test]
fn a_segments_path_stays_the_same_when_its_token_or_its_host_changes() {
    let targets = ["https://a.example/live/1.ts?token=1", "https://b.example/x/live/1.ts?token=2"]
        .map(|it| link(Kind::File, &it.parse().unwrap()));
    assert!(targets.iter().all(|it| it.starts_with("/via/1.ts?")) && targets[0] != targets[1]);
}

#[test]
fn a_long_address_is_shortened_and_works_while_its_playlist_has_it() {
    let (links, at) = (Links::new([0; 32]), |it| Instant::ZERO + TimeDelta::secs(it));
    let url =
        |name| Url::parse(&format!("https://cdn.example/{name}?{}", "t".repeat(9_000))).unwrap();
    let named = [
        ("0.ts", Some(url("v"))),
        ("1.ts", Some(url("v"))),
        ("0.aac", Some(url("a"))),
        ("v", None),
    ];
    let targets =
        named.map(|(name, by)| links.target_of(at(0), Kind::File, &url(name), by.as_ref()));
    let opened = || targets.each_ref().map(|it| Some(links.open(it.split_once('?')?.1)?.1));
    assert!(targets.iter().all(|it| it.len() < 100) && opened()[0] == Some(url("0.ts")));
    links.target_of(at(600), Kind::File, &url("1.ts"), Some(&url("v")));
    links.forget_dropped(at(600), &url("v"));
    assert_eq!(opened().map(|it| it.is_some()), [false, true, true, true]);
}

/// A proxy, and its address, for a CDN whose `n`th connection is answered by `serve(n, ..)`.
fn before(serve: fn(usize, TcpStream)) -> (Proxy, SocketAddr, Url) {
    let [cdn, local] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let (url, address) =
        (format!("http://{}/", cdn.local_addr().unwrap()), local.local_addr().unwrap());
    thread::spawn(move || {
        cdn.incoming().flatten().enumerate().for_each(|(nth, it)| serve(nth, it))
    });
    (Proxy::start(local, &Site::new(&url), Vec::new()).unwrap(), address, url.parse().unwrap())
}

fn read_request(stream: &TcpStream) {
    BufReader::new(stream).lines().map_while(Result::ok).find(String::is_empty);
}

fn ask_for_file((proxy, address, url): &(Proxy, SocketAddr, Url)) -> TcpStream {
    let target = proxy.shared.links.target_of(clock::now(), Kind::File, url, None);
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {target} HTTP/1.1\r\n\r\n").unwrap();
    stream
}

#[test]
fn a_request_that_meets_the_closing_of_a_kept_connection_is_made_again() {
    let rig = before(|_, mut stream| {
        read_request(&stream);
        _ = stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nvideo");
        read_request(&stream);
    });
    for _ in 0..3 {
        assert!(io::read_to_string(ask_for_file(&rig)).unwrap().ends_with("video"));
    }
}

#[test]
fn a_player_that_pauses_within_a_segment_gets_all_of_it() {
    const LARGE: u64 = 32 << 20;
    let (proxy, _, url) = before(|_, mut stream| {
        read_request(&stream);
        _ = write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {LARGE}\r\n\r\n");
        _ = io::copy(&mut io::repeat(0).take(LARGE), &mut stream);
    });
    let target = proxy.shared.links.target_of(clock::now(), Kind::File, &url, None);
    let access = Access { admits: |_| true, origins: Vec::new() };
    let request = Request::parse(format!("GET {target} HTTP/1.1\r\n\r\n").as_bytes(), &access);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut player = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (stream, _) = listener.accept().unwrap();
    // This stands for the listener's own limit, which is seconds.
    stream.set_write_timeout(Some(std::time::Duration::from_millis(10))).unwrap();
    thread::spawn(move || proxy.shared.serve(stream, &request.unwrap().unwrap()));
    thread::sleep(std::time::Duration::from_secs(1));
    assert!(io::copy(&mut player, &mut io::sink()).unwrap() > LARGE);
}

#[test]
fn vlc_is_not_kept_waiting_for_the_swarm_however_much_it_has_in_hand() {
    let rig = Rig { player: "VLC/3.0.21 LibVLC/3.0.21", ..Rig::new() };
    rig.bring(0, 0..LEN);
    rig.plays(0);
    let far_ahead = Place { played_if_first: TimeDelta::secs(60), ..place(0) };
    rig.proxy.shared.state.lock().playheads = Playheads::default();
    rig.proxy.shared.state.lock().playheads.on_delivered(clock::now(), far_ahead);
    rig.bring(1, 0..1_000);
    let head = thread::scope(|scope| {
        let player = scope.spawn(|| rig.plays(1));
        for nth in (1..50).take_while(|_| !player.is_finished()) {
            thread::sleep(std::time::Duration::from_millis(100));
            rig.bring(1, 1_000 * nth..1_000 * (nth + 1));
        }
        player.join().unwrap()
    });
    assert!(!head.contains("Swarmcast-Waiting"), "{head}");
}

#[test]
fn a_plus_in_a_token_from_the_playlists_query_stays_a_plus() {
    let url = Url::parse("https://cdn.example/v.m3u8?t=a+b%3D").unwrap();
    let text = "#EXTM3U\n#EXT-X-DEFINE:QUERYPARAM=\"t\"\n#EXTINF:4,\n0.ts?t={$t}\n";
    let playlist = Playlist::parse(text, &url, &Default::default()).unwrap();
    assert_eq!(playlist.entries[0].url.query(), Some("t=a+b="));
}
