use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use swarmcast_media::objects::samples::whole_objects;
use swarmcast_proto::TimeDelta;

use super::*;
use crate::{Ingest, Input, Renditions};

const ROOT: &str = "https://cdn.example/token/live/master.m3u8?key=secret";

fn parse(text: &str) -> Playlist {
    Playlist::parse(&format!("#EXTM3U\n{text}"), &ROOT.parse().unwrap(), &Variables::new()).unwrap()
}

/// Segments of 4 s, whose addresses are `pattern` with their numbers for `N`.
fn segments(pattern: &str, numbers: std::ops::Range<u64>) -> String {
    let head = format!("#EXT-X-TARGETDURATION:4\n#EXT-X-MEDIA-SEQUENCE:{}\n", numbers.start);
    let entry = |n: u64| format!("#EXTINF:4.0,\n{}\n", pattern.replace('N', &n.to_string()));
    head + &numbers.map(entry).collect::<String>()
}

struct Follower(Cursor);

impl Follower {
    fn new() -> Self {
        Self(Cursor::new(&ROOT.parse().unwrap()))
    }

    /// The names that are new, after "jump" if there was one. Each has a host, and that of
    /// [`ROOT`] is taken off.
    fn see(&mut self, second: i64, text: &str) -> Vec<String> {
        let news = self.0.advance(Instant::from_micros(0) + TimeDelta::secs(second), &parse(text));
        let names = news.entries.into_iter().map(|(name, _)| {
            let (host, rest) = name.split_once(' ').expect("it has a host");
            if host == "https://cdn.example" { rest.to_owned() } else { name }
        });
        news.has_jumped.then(|| "jump".into()).into_iter().chain(names).collect()
    }
}

#[test]
fn each_segment_is_new_once_whatever_stale_copies_come_between() {
    let mut follower = Follower::new();
    assert_eq!(follower.see(0, &segments("v/N.ts", 0..5)), ["v/4.ts"]);
    assert_eq!(follower.see(4, &segments("v/N.ts", 1..6)), ["v/5.ts"]);
    assert!(follower.see(5, &segments("v/N.ts", 0..4)).is_empty());
    assert!(follower.see(6, &segments("v/N.ts", 1..6)).is_empty());
    let with_ad = segments("v/N.ts", 2..6) + "#EXT-X-DISCONTINUITY\n#EXTINF:4,\n/ads/0.ts\n";
    assert_eq!(follower.see(8, &with_ad), ["/ads/0.ts"]);
}

#[test]
fn a_stale_copy_may_end_with_a_part_that_was_never_seen() {
    let part = |name| format!("#EXT-X-PART:DURATION=1,URI=\"{name}.ts\"\n");
    let mut follower = Follower::new();
    assert_eq!(follower.see(0, &(segments("N.ts", 0..8) + &part("8.0"))), ["8.0.ts"]);
    let stale = segments("N.ts", 0..5) + &part("5.0");
    assert!(follower.see(1, &stale).is_empty());
    assert_eq!(follower.see(9, &stale), ["jump", "5.0.ts"], "it is no copy if it stays");
    let again = segments("again-N.ts", 0..1) + &part("again-1.0");
    assert_eq!(follower.see(10, &again), ["jump", "again-1.0.ts"]);
}

#[test]
fn after_an_outage_only_the_newest_segment_is_fetched() {
    let mut follower = Follower::new();
    follower.see(0, &segments("N.ts", 0..5));
    assert_eq!(follower.see(12, &segments("N.ts", 3..8)), ["7.ts"]);
    assert_eq!(follower.see(99, &segments("N.ts", 25..30)), ["jump", "29.ts"]);
}

#[test]
fn a_packager_that_starts_again_is_followed_even_with_the_same_names() {
    let mut follower = Follower::new();
    follower.see(0, &segments("N.ts", 0..5));
    assert!(follower.see(5, &segments("N.ts", 0..1)).is_empty(), "it may be a stale copy");
    assert_eq!(follower.see(9, &segments("N.ts", 0..2)), ["jump", "1.ts"]);
    assert_eq!(follower.see(10, &segments("again-N.ts", 0..1)), ["jump", "again-0.ts"]);
}

#[test]
fn a_name_has_a_query_only_if_the_path_is_not_enough() {
    assert_eq!(Follower::new().see(0, &segments("N.ts?token=a", 0..2)), ["1.ts?"]);
    assert_eq!(Follower::new().see(0, &segments("media?n=N", 0..2)), ["media?n=1"]);
    assert!(Follower::new().see(0, &segments("media?n=N", 0..1)).is_empty());
    let elsewhere = segments("https://other.example/a b/N.ts", 0..2);
    assert_eq!(Follower::new().see(0, &elsewhere), ["https://other.example /a%20b/1.ts"]);
}

#[test]
fn an_advertiser_cannot_take_the_name_of_a_segment_of_the_match() {
    let mut follower = Follower::new();
    assert_eq!(follower.see(0, &segments("N.ts", 0..2)), ["1.ts"]);
    let mut text = segments("N.ts", 0..2);
    for host in ["https://ads.example", "https://cdn.example:8443", "http://cdn.example"] {
        text += &format!("#EXTINF:4,\n{host}/token/live/9.ts\n");
        assert_eq!(follower.see(4, &text), [format!("{host} 9.ts")]);
    }
}

const BREAK: &str = "#EXT-X-DISCONTINUITY\n";

#[test]
fn nor_can_an_advertiser_whom_the_matchs_own_host_serves() {
    for (usual, before, advertisement) in [
        ("N.ts", "", "9.ts?advertisement=1"),
        ("N.ts?token=a", BREAK, "9.ts"),
        ("N.ts?token=N", BREAK, "9.ts?token=2&advertisement=1"),
        ("N.ts?token=N&from=match", BREAK, "9.ts?token=2&from=advertiser"),
        ("N.ts?token=secret", BREAK, "1.ts?advertisement=1"),
    ] {
        let (mut follower, mut text) = (Follower::new(), segments(usual, 0..2));
        let mark = if usual.contains('?') { "?" } else { "" };
        assert_eq!(follower.see(0, &text), [format!("1.ts{mark}")]);
        text += &format!("{before}#EXTINF:4,\n{advertisement}\n");
        let checked = format!("{}?", &advertisement[..4]);
        assert!(follower.see(4, &text).iter().all(|it| it == "jump" || *it == checked));
        text += &format!("{BREAK}#EXTINF:4,\n{}\n", usual.replace('N', "3"));
        assert_eq!(follower.see(8, &text), [format!("3.ts{mark}")], "after {advertisement}");
    }
}

#[test]
fn nor_can_one_who_is_served_by_another_of_the_broadcasters_hosts() {
    let stitcher = "https://stitcher.example/token/live";
    let input = format!("{stitcher}/master.m3u8").parse().unwrap();
    let mut follower = Follower(Cursor::new(&input));
    let text = segments("N.ts", 0..2);
    assert_eq!(follower.see(0, &text), ["1.ts"]);
    let names = follower.see(4, &format!("{text}{BREAK}#EXTINF:4,\n{stitcher}/9.ts\n"));
    assert_eq!(names, ["https://stitcher.example 9.ts"]);
}

#[test]
fn advertisements_that_fill_the_playlist_are_not_taken_for_the_match() {
    let mut follower = Follower::new();
    follower.see(0, &segments("N.ts?from=match", 0..3));
    for n in 3..100 {
        let names = follower.see(4 * n as i64, &segments("N.ts", n..n + 3));
        assert!(names.iter().all(|it| it == "jump" || it.ends_with('?')));
    }
    assert_eq!(follower.see(700, &segments("N.ts", 170..173)), ["jump", "172.ts"]);
}

#[test]
fn a_new_token_after_an_outage_or_a_break_does_not_leave_the_match_to_the_cdn() {
    let mut follower = Follower::new();
    follower.see(0, &segments("N.ts?session=a", 0..3));
    assert_eq!(follower.see(40, &segments("N.ts?session=b", 10..13)), ["jump", "12.ts?"]);
    let text = segments("N.ts?session=b", 11..13) + BREAK + "#EXTINF:4,\n13.ts?session=c\n";
    assert_eq!(follower.see(44, &text), ["13.ts?"]);
}

#[test]
fn tokens_may_change_with_each_segment_or_request_and_across_a_break() {
    let mut follower = Follower::new();
    follower.see(0, &segments("N.ts?session=a&signature=N", 0..3));
    assert_eq!(follower.see(4, &segments("N.ts?session=b&signature=N", 1..4)), ["3.ts?"]);
    let text = segments("N.ts?session=c&signature=N", 2..4) + BREAK;
    assert_eq!(follower.see(8, &(text + "#EXTINF:4,\n4.ts?signature=4&session=d\n")), ["4.ts?"]);
    assert_eq!(follower.see(12, &segments("N.ts?other=kind", 3..6)), ["5.ts?"]);
}

#[test]
fn an_origin_that_begins_amid_advertisements_gives_them_none_of_the_matchs_names() {
    let names = Follower::new().see(0, &segments("N.ts?advertisement=1", 8..10));
    assert_eq!(names, ["9.ts?"]);
}

#[test]
fn an_advertiser_cannot_put_the_origins_token_into_the_names_of_the_match() {
    let ads = segments("https://ads.example/ad?n=N", 0..2);
    assert_eq!(Follower::new().see(0, &(ads + "#EXTINF:4,\n2.ts?token=secret\n")), ["2.ts?"]);
}

#[test]
fn parts_are_carried_in_place_of_their_segment() {
    let part = |range| format!("#EXT-X-PART:DURATION=0.5,URI=\"2.mp4\",BYTERANGE=\"{range}\"\n");
    let mut text = segments("N.mp4", 0..2) + "#EXT-X-PART-INF:PART-TARGET=0.5\n" + &part("10@0");
    let mut follower = Follower::new();
    assert_eq!(follower.see(0, &text), ["2.mp4#0-10"]);
    text += &(part("20") + &part("5") + "#EXTINF:1.5,\n2.mp4\n");
    text += "#EXT-X-PART:DURATION=0.5,URI=\"3.0.mp4\",GAP=YES\n";
    assert_eq!(follower.see(1, &text), ["2.mp4#10-30", "2.mp4#30-35"]);
    assert_eq!(parse(&text).next, (3, 1));
}

#[test]
fn variables_are_filled_in() {
    let text = "#EXT-X-DEFINE:QUERYPARAM=\"key\"\n#EXT-X-DEFINE:NAME=\"dir\",VALUE=\"hd\"\n\
                #EXTINF:4,\n{$dir}/1.ts?k={$key}\n#EXTINF:4,\nfile:///etc/passwd\n";
    let urls: Vec<String> = parse(text).entries.into_iter().map(|it| it.url.into()).collect();
    assert_eq!(urls, ["https://cdn.example/token/live/hd/1.ts?k=secret"]);
}

#[test]
fn a_loose_playlist_is_read_as_the_strict_one_is() {
    let strict = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:7\n\
        #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"en, UK\",URI=\"en.m3u8?k=v\"\n\
        #EXT-X-STREAM-INF:CODECS=\"avc1,mp4a\",BANDWIDTH=400000,AUDIO=\"a\"\nv.m3u8\n\
        #EXT-X-MAP:URI=\"0.mp4\",BYTERANGE=\"9@0\"\n#EXT-X-DISCONTINUITY\n\
        #EXTINF:2,\n#EXT-X-BYTERANGE:5@9\n0.mp4\n#EXT-X-ENDLIST\n";
    let read = |text: &str| Playlist::parse(text, &ROOT.parse().unwrap(), &Variables::new());
    let expected = read(strict).unwrap();
    assert_eq!((expected.entries.len(), expected.variants.len(), &expected.unread), (1, 1, &None));
    for (from, to) in [
        (",", " , "),
        (":", ": "),
        ("\n", " \t\n"),
        ("\n", "\r\n"),
        ("\n", "\r"),
        ("\n", "\n\n  "),
        ("\"\n", "\",\n"),
        ("#EXTM3U", "\u{feff}\n#EXTM3U"),
        ("400000", "399999.5"),
        ("N:2", "N:2.0"),
        ("#EXT-X-TARGETDURATION:2\n", ""),
        ("INF:2,", "INF:2"),
        ("INF:2,", "INF:2.000 tvg-id=\"1\",The match"),
        ("NAME=\"en, UK\",", ""),
        ("\"en.m3u8?k=v\"", "en.m3u8?k=v"),
        ("=AUDIO", "=\"AUDIO\""),
        ("CODECS", "RESOLUTION=,FRAME-RATE=n/a,CODECS"),
        ("9@0", "9"),
        ("#EXTINF", "#EXT-X-PROGRAM-DATE-TIME:today\n#EXTINF"),
    ] {
        let loose = read(&strict.replace(from, to)).unwrap();
        assert_eq!(format!("{loose:?}"), format!("{expected:?}"), "{to:?}");
    }
}

#[test]
fn a_line_that_cannot_be_read_is_named_without_its_values() {
    for (text, entries, named) in [
        (
            "#EXT-X-STREAM-INF:BANDWIDTH=secret\nv.m3u8",
            0,
            "line 2 of its playlist (#EXT-X-STREAM-INF)",
        ),
        ("#EXT-X-TARGETDURATION:2\n#EXTINF:secret,\n0.ts", 1, "line 3 of its playlist (#EXTINF)"),
        ("#EXT-X-TARGETDURATION:2\nsecret.ts", 1, "no #EXTINF"),
        ("#EXTINF:2,\nftp://secret/0.ts", 0, "not HTTP"),
        ("#EXT-X-MAP:URI=\"{$secret}\"", 0, "(#EXT-X-MAP)"),
    ] {
        let playlist = parse(text);
        let said = playlist.unread.unwrap().to_string();
        assert!(said.contains(named) && !said.contains("secret"), "{said}");
        assert_eq!(playlist.entries.len(), entries, "{text}");
    }
}

#[test]
fn renditions_are_the_variants_from_the_highest_with_their_default_audio() {
    let text = r#"#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="fr",URI="fr.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",DEFAULT=YES,URI="en.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="a",NAME="en",DEFAULT=YES,URI="text.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=500000,AVERAGE-BANDWIDTH=400000,AUDIO="a"
low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2000000,AUDIO="a"
high.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2000000,AUDIO="a"
https://backup.example/high.m3u8"#;
    let plan = Plan::new(parse(text), ROOT.parse().unwrap());
    let file = |&track: &usize| plan.tracks[track].path().rsplit('/').next().unwrap();
    let files: Vec<Vec<_>> =
        plan.variants.iter().map(|it| it.tracks.iter().map(file).collect()).collect();
    assert_eq!(files, [["high.m3u8", "en.m3u8"], ["low.m3u8", "en.m3u8"]]);
    assert_eq!(plan.mean_rates, [None, Some(swarmcast_proto::Rate::kbps(400))]);
}

/// What a server has at each path, which any cookies must follow, and a range may: a status line with any headers, and a body.
type Files = Arc<Mutex<BTreeMap<String, (String, Vec<u8>)>>>;

/// An origin's input, following a server that a test can change.
struct Rig {
    host: String,
    files: Files,
    ingest: Ingest,
    stream: Vec<u8>,
    notices: Vec<String>,
    has_ended: bool,
}

fn answer(mut stream: &TcpStream, files: &Files) -> Option<()> {
    let lines = BufReader::new(stream).lines().map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let target = head.first()?.split(' ').nth(1)?;
    let cookie = head.iter().find_map(|it| it.strip_prefix("cookie: "));
    let range = head.iter().find_map(|it| it.strip_prefix("range: "));
    let keys = [
        cookie.or(range).map(|it| format!("{target} {it}")),
        cookie.is_none().then(|| target.into()),
    ];
    let file = keys.iter().flatten().find_map(|it| files.lock().get(it).cloned());
    let (status, body) = file.unwrap_or(("404 Not Found".into(), Vec::new()));
    if status == "hang" {
        thread::sleep(Duration::from_secs(60));
    }
    let head = format!("HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}", body.len());
    stream.write_all(&[head.as_bytes(), b"\r\n\r\n", &body].concat()).ok()
}

/// Starts a server, and returns its address.
fn serve() -> (String, Files) {
    let (files, server) = (Files::default(), TcpListener::bind("127.0.0.1:0").unwrap());
    let host = format!("http://{}", server.local_addr().unwrap());
    let served = files.clone();
    thread::spawn(move || {
        for stream in server.incoming().flatten() {
            let files = served.clone();
            thread::spawn(move || answer(&stream, &files));
        }
    });
    (host, files)
}

impl Rig {
    fn start(end_after: Option<Duration>) -> Self {
        let (host, files) = serve();
        let url = format!("{host}/in.m3u8?token=secret");
        let mut builder = Ingest::builder(Renditions::Tracks, Waker::noop().clone()).unwrap();
        builder.follow(url.parse().unwrap(), end_after, crate::Egress::new(None));
        Self {
            host,
            files,
            ingest: builder.build(),
            stream: vec![],
            notices: vec![],
            has_ended: false,
        }
    }

    fn put(&self, path: &str, status: &str, body: impl Into<Vec<u8>>) {
        self.files.lock().insert(path.into(), (status.into(), body.into()));
    }

    /// Points the input, by way of a redirection, at one variant whose playlist is `/live/NAME.m3u8`.
    fn put_master(&self, name: &str) {
        let text = format!("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=800000\n{name}.m3u8\n");
        self.put("/live/master.m3u8", "200 OK", text);
        self.put("/in.m3u8?token=secret", "302 Found\r\nLocation: /live/master.m3u8", "");
    }

    /// Lists segments up to `NAME-last.ts`, and waits for that one to be broadcast.
    fn carry(&mut self, name: &str, last: u64) {
        let (segment, bytes) = (format!("{name}-{last}.ts"), vec![last as u8; 50_000]);
        self.put(&format!("/live/{segment}"), "200 OK", bytes.clone());
        self.list(name, last);
        let object = (format!("{} {segment}", self.host), bytes);
        self.until(|rig| whole_objects(&rig.stream).contains(&object));
    }

    fn list(&self, name: &str, last: u64) {
        let text = segments(&format!("{name}-N.ts"), 0..last + 1).replace(":4", ":1");
        self.put(&format!("/live/{name}.m3u8"), "200 OK", format!("#EXTM3U\n{text}"));
    }

    fn expect_notice(&mut self, words: &str) {
        self.until(|rig| rig.notices.iter().any(|notice| notice.contains(words)));
        assert!(!self.notices.concat().contains("secret"), "{:?}", self.notices);
        self.notices.clear();
    }

    fn until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let began = clock::now();
        while !is_done(self) {
            assert!(seconds_since(began) < 60.0, "it never happened: {:?}", self.notices);
            self.notices.extend(self.ingest.notices());
            match self.ingest.poll().unwrap() {
                Some(Input::Media(part)) => self.stream.extend(part.bytes),
                Some(Input::End) => self.has_ended = true,
                None => thread::sleep(TICK),
            }
        }
    }
}

#[test]
fn an_upstream_that_is_missing_down_or_renamed_is_reported_and_then_followed() {
    let mut rig = Rig::start(None);
    rig.expect_notice("in.m3u8: its server answers 404");
    rig.put("/in.m3u8?token=secret", "200 OK", "<html>");
    rig.expect_notice("not an HLS playlist");
    rig.put_master("a");
    rig.carry("a", 1);
    rig.put("/live/a.m3u8", "503 Service Unavailable", "");
    rig.expect_notice("a.m3u8: its playlist cannot be had: its server answers 503");
    rig.carry("a", 2);
    rig.expect_notice("a.m3u8 is well again");
    rig.put("/live/a.m3u8", "404 Not Found", "");
    rig.put_master("b");
    rig.carry("b", 0);
}

#[test]
fn a_cookie_that_a_redirection_sets_is_returned_and_an_unreadable_line_is_reported() {
    let mut rig = Rig::start(None);
    let playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:one,\n0.ts\n";
    rig.put("/live/a.m3u8 pass=1", "200 OK", playlist);
    rig.put("/live/0.ts pass=1", "200 OK", "video");
    let redirection = "302 Found\r\nSet-Cookie: pass=1; Path=/live\r\nLocation: /live/a.m3u8";
    rig.put("/in.m3u8?token=secret", redirection, "");
    rig.expect_notice("line 3 of its playlist (#EXTINF) cannot be read");
    rig.until(|rig| whole_objects(&rig.stream).iter().any(|it| it.1 == b"video"));
}

#[test]
fn an_upstream_that_is_stale_or_slow_is_reported_and_then_followed() {
    let mut rig = Rig::start(None);
    rig.put_master("a");
    rig.carry("a", 1);
    rig.expect_notice("has stopped growing");
    rig.until(|rig| rig.ingest.warnings().iter().any(|warning| warning.code == "hls_upstream"));
    rig.put("/live/a-2.ts", "hang", "");
    rig.list("a", 2);
    rig.expect_notice("its media cannot be had: its server is too slow");
    rig.carry("a", 3);
}

#[test]
fn a_segment_far_beyond_its_variants_rate_is_reported_and_left_to_the_cdn() {
    let mut rig = Rig::start(None);
    rig.put_master("a");
    rig.carry("a", 1);
    rig.put("/live/a-2.ts", "200 OK", vec![0; 2 << 20]);
    rig.list("a", 2);
    rig.expect_notice("a segment was too large to carry");
    rig.carry("a", 3);
    assert!(rig.stream.len() < 200_000);
}

#[test]
fn a_segment_that_comes_cut_short_after_a_sound_one_is_not_sent_to_viewers() {
    use swarmcast_media::ts::samples::{VIDEO_PID, pes};
    let pictures = |numbers: std::ops::Range<u64>| {
        let picture = |it| pes(VIDEO_PID, true, Some((3_600 * it, 3_600 * it)), &[]);
        Vec::from_iter(numbers.flat_map(picture))
    };
    let mut rig = Rig::start(None);
    rig.put_master("a");
    for (nth, count) in [(0, 25), (1, 12), (2, 25)] {
        let bytes = pictures(25 * nth..25 * nth + count);
        rig.put(&format!("/live/a-{nth}.ts"), "200 OK", bytes.clone());
        rig.list("a", nth);
        match count {
            25 => rig.until(|rig| whole_objects(&rig.stream).iter().any(|it| it.1 == bytes)),
            _ => rig.expect_notice("came empty, cut short or unreadable"),
        }
    }
    assert_eq!(whole_objects(&rig.stream).len(), 2);
}

#[test]
fn a_segment_that_grows_after_it_was_fetched_is_never_sent_to_its_end() {
    let mut rig = Rig::start(None);
    rig.put_master("a");
    // The server has only a part for the first request, and says that it has more to the second.
    rig.put("/live/a-0.ts", "200 OK", vec![1; 32_768]);
    rig.put("/live/a-0.ts bytes=32767-32768", "206 Partial Content", [1, 1]);
    let text = segments("a-N.ts", 0..1).replace(":4", ":10");
    rig.put("/live/a.m3u8", "200 OK", format!("#EXTM3U\n{text}"));
    rig.expect_notice("cut short");
    // By then the pacer would have sent the rest.
    let all_sent = clock::now() + TimeDelta::secs(5);
    rig.until(|_| clock::now() > all_sent);
    rig.carry("a", 1);
    assert_eq!(whole_objects(&rig.stream).len(), 1);
}

#[test]
fn a_fresh_token_for_a_troubled_variant_does_not_start_the_others_again() {
    let mut rig = Rig::start(None);
    let put_master = |rig: &Rig, token: &str| {
        let variant = |rate, name| format!("#EXT-X-STREAM-INF:BANDWIDTH={rate}\n{name}\n");
        let troubled = variant(400_000, format!("b.m3u8?{token}"));
        let text = ["#EXTM3U\n", &variant(800_000, "a.m3u8".into()), &troubled].concat();
        rig.put("/live/master.m3u8", "200 OK", text);
    };
    put_master(&rig, "expired");
    rig.put("/in.m3u8?token=secret", "302 Found\r\nLocation: /live/master.m3u8", "");
    rig.carry("a", 1);
    rig.expect_notice("b.m3u8: its playlist cannot be had");
    rig.put("/live/b.m3u8?fresh", "200 OK", "#EXTM3U\n#EXT-X-TARGETDURATION:60\n");
    put_master(&rig, "fresh");
    rig.until(|rig| rig.notices.iter().any(|it| it.contains("well") || it.contains("Following")));
    assert!(!rig.notices.concat().contains("Following"));
    rig.carry("a", 2);
}

#[test]
fn a_server_that_can_hold_requests_is_asked_for_the_next_part() {
    let mut rig = Rig::start(Some(Duration::ZERO));
    let head = "#EXTM3U\n#EXT-X-TARGETDURATION:60\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n\
                #EXT-X-PART-INF:PART-TARGET=0.5\n#EXT-X-MEDIA-SEQUENCE:7\n";
    let part = |n| format!("#EXT-X-PART:DURATION=0.5,URI=\"7.{n}.m4s\"\n");
    let ended = [head, &part(0), &part(1), "#EXT-X-ENDLIST\n"].concat();
    rig.put("/live/a.m3u8", "200 OK", [head, &part(0)].concat());
    rig.put("/live/a.m3u8?_HLS_msn=7&_HLS_part=1", "200 OK", ended);
    rig.put("/live/7.0.m4s", "200 OK", "first");
    rig.put("/live/7.1.m4s", "200 OK", "second");
    rig.put_master("a");
    rig.until(|rig| rig.has_ended);
    assert_eq!(whole_objects(&rig.stream).len(), 2);
}

#[test]
fn joined_parts_stand_for_a_segment_only_if_it_has_their_length_and_their_ending() {
    let ((host, files), parts) = (serve(), Vec::from_iter((0..5_000).map(|it| (it % 251) as u8)));
    let url: Url = format!("{host}/0.ts").parse().unwrap();
    let (resolver, egress) = (ScopedResolver::new(&url), crate::Egress::new(None));
    let downloader = download::Downloader::new(Upstream::new(resolver, Cookies::default(), egress));
    let whole = playlist::Entry { url, ..parse(&segments("N.ts", 0..1)).entries.remove(0) };
    let stretch = |range| playlist::Entry { range: Some(range), ..whole.clone() };
    let (partial, download) = ("206 Partial Content", b"downloaded".to_vec());
    let (ending, longer) = (&parts[3_976..], &[&parts[3_976..], &[0]].concat()[..]);
    for (entry, asked, status, answer, expected) in [
        (whole.clone(), "3976-5000", partial, ending, Some(&parts[..])),
        (whole.clone(), "3976-5000", partial, longer, Some(&download)),
        (whole.clone(), "3976-5000", partial, &ending[..1_000], Some(&download)),
        (whole.clone(), "3976-5000", partial, &parts[..1_024], Some(&download)),
        (whole.clone(), "3976-5000", "416 Range Not Satisfiable", b"", Some(&download)),
        (whole.clone(), "3976-5000", "200 OK", b"no ranges", Some(b"no ranges")),
        (stretch(100..5_100), "4076-5099", partial, ending, Some(&parts)),
        (stretch(99..5_100), "4076-5099", partial, ending, None),
        (stretch(100..5_100), "4076-5099", "200 OK", b"no ranges", None),
    ] {
        *files.lock() = BTreeMap::from([
            ("/0.ts".into(), ("200 OK".into(), download.clone())),
            (format!("/0.ts bytes={asked}"), (status.into(), answer.into())),
        ]);
        let bytes = downloader.bytes_if_not(parts.clone(), &entry, 1 << 20).ok();
        assert_eq!(bytes.as_deref(), expected, "{:?}: {status}", entry.range);
    }
}

#[test]
fn a_playlist_cannot_multiply_a_long_variable_by_listing_endless_variants_or_groups() {
    let entry = |number| {
        format!(
            "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{number}\",NAME=\"a\",URI=\"{{$a}}\"\n\
             #EXT-X-STREAM-INF:BANDWIDTH={number}\n{{$a}}\n"
        )
    };
    let head = format!("#EXTM3U\n#EXT-X-DEFINE:NAME=\"a\",VALUE=\"{}\"\n", "a".repeat(8_000));
    let text: String = [head].into_iter().chain((1..3_000).map(entry)).collect();
    let url = "https://cdn.example/live.m3u8".parse().unwrap();
    let playlist = Playlist::parse(&text, &url, &Default::default()).unwrap();
    assert_eq!((playlist.variants.len(), playlist.audio.len()), (256, 256));
}

#[cfg(target_os = "linux")]
#[test]
fn what_is_sent_to_the_upstream_counts_against_the_cap() {
    const QUERY_BYTES: usize = 20_000;
    let (server, egress) = (TcpListener::bind("127.0.0.1:0").unwrap(), crate::Egress::new(None));
    let query = "x".repeat(QUERY_BYTES);
    let url = format!("http://{}/?{query}", server.local_addr().unwrap()).parse().unwrap();
    thread::spawn(move || answer(&server.accept().unwrap().0, &Files::default()));
    let upstream = Upstream::new(ScopedResolver::new(&url), Cookies::default(), egress.clone());
    let fetched = upstream.media(&url, None, 1, Duration::from_secs(60));
    assert!(matches!(fetched, Err(super::FetchError::Status(_))), "{fetched:?}");
    assert!((QUERY_BYTES..QUERY_BYTES + 4_000).contains(&(egress.sent() as usize)));
}

#[test]
fn no_query_or_path_from_outside_the_root_is_shown_to_viewers() {
    for (name, shown) in [
        ("v/1.ts?#1-2", "v/1.ts?#1-2"),
        ("/token/1.ts", "/cdb289a5799fdec970a7c19f0b08e06b"),
        ("/token/1.ts?#1-2", "/cdb289a5799fdec970a7c19f0b08e06b?#1-2"),
        ("v/1.ts?token", "/a875161327a001cea6ad142909fb4b11?*"),
    ] {
        assert_eq!(super::cursor::without_secrets(format!("h {name}")), format!("h {shown}"));
    }
}
