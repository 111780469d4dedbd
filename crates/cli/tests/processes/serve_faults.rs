//! What the API has confirmed outlasts kills, and disks that come back old or empty.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::json;

use crate::ingest::go_live;
use crate::rig::*;
use crate::serve::{Served, text};

/// Two servers, `a` and its standby `b`. Each test has addresses of its own, so ports stay free between restarts.
struct Pair<'a> {
    rig: &'a Rig,
    addresses: [String; 2],
}

impl<'a> Pair<'a> {
    fn new(rig: &'a Rig, test: u16) -> Self {
        let [.., high, low] = std::process::id().to_be_bytes();
        Self {
            rig,
            addresses: [1, 2]
                .map(|host| format!("127.{high}.{low}.{}:{}", 100 + host, 7_400 + test)),
        }
    }

    fn start(&self, data: &str) -> Served {
        let [a, b] = &self.addresses;
        Served::start(
            self.rig,
            data,
            &match data {
                "a" => format!("--listen {a} --standby {b}"),
                _ => format!("--listen {b} --standby-for {a}"),
            },
        )
    }
}

#[track_caller]
fn wait_to_catch_up(server: &Served) {
    wait_until("it has caught up", || server.call("GET", "/api/streams", "").0 == 200);
}

/// Repeats a request until the answer is that both servers have it.
#[track_caller]
fn on_both(server: &Served, method: &str, path: &str) {
    wait_until("both have it", || server.call(method, path, "{}").1["on_standby"] == true);
}

fn copy(rig: &Rig, from: &str, to: &str) {
    let _ = fs::remove_dir_all(rig.path(to));
    Process::spawn(Command::new("cp").arg("-a").args([rig.path(from), rig.path(to)])).succeeds();
}

#[test]
fn a_server_that_is_killed_among_changes_has_every_one_that_it_confirmed() {
    let (rig, mut confirmed) = (Rig::new(), Vec::new());
    for round in 0..4 {
        let (server, count) = (Served::start(&rig, "data", ""), AtomicUsize::new(0));
        let states = server.states();
        assert!(confirmed.iter().all(|it| states.contains(it)), "{confirmed:?} {states:?}");
        let change = |name: String| {
            let path = format!("/api/streams/{name}");
            let is_confirmed = server.call("PUT", &path, "{}").0 == 201
                && server.call("POST", &format!("{path}/end"), "").0 == 200;
            count.fetch_add(is_confirmed.into(), Ordering::Relaxed);
            is_confirmed.then(|| format!("{name} over"))
        };
        thread::scope(|scope| {
            let names = |client| (0..).map(move |nth| format!("{round}-{client}-{nth}"));
            let clients = [0, 1, 2]
                .map(names)
                .map(|names| scope.spawn(|| Vec::from_iter(names.map_while(change))));
            wait_until("some are confirmed", || count.load(Ordering::Relaxed) >= 6);
            server.process.signal(Signal::KILL);
            confirmed.extend(clients.into_iter().flat_map(|it| it.join().unwrap()));
        });
    }
}

#[test]
fn a_server_with_an_old_or_empty_disk_catches_up_before_it_answers() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 0);
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/derby");
    let link = b.ok("GET", "/api/streams/derby", "")["link"].clone();

    drop(b);
    let alone = a.put("cup", &json!({}));
    assert!(alone["on_standby"] == false && text(&alone["warning"]).contains("not on the other"));
    drop(a);
    copy(&rig, "a", "backup");
    let a = pair.start("a");
    wait_to_catch_up(&a);
    let b = pair.start("b");
    on_both(&b, "POST", "/api/streams/derby/end");
    drop((a, b));

    for is_empty in [false, true] {
        copy(&rig, "backup", "a");
        if is_empty {
            fs::remove_dir_all(rig.path("a")).unwrap();
        }
        let a = pair.start("a");
        a.process.wait_to_say("catching_up");
        assert_eq!(a.call("GET", "/api/streams", "").0, 503);
        assert_eq!(a.call("PUT", "/api/streams/derby", "{}").0, 503);
        assert_eq!(a.call("GET", "/derby/status", "").0, 404);
        let _b = pair.start("b");
        wait_to_catch_up(&a);
        assert_eq!(a.states(), ["cup not-begun", "derby over"]);
        assert_eq!(a.ok("GET", "/api/streams/derby", "")["link"], link);
    }

    copy(&rig, "backup", "a");
    let a = pair.start("a");
    rig.output_of("stream carry-on --data a");
    assert_eq!(a.states().len(), 2);
    let _b = pair.start("b");
    a.wait_for("derby over");
}

#[test]
fn the_standby_takes_over_every_match_and_can_end_one() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (pair, footage) = (Pair::new(&rig, 1), Footage::shoot(&rig, 1));
    let (a, b) = (pair.start("a"), pair.start("b"));
    let mut encoders = Vec::new();
    let mut viewers = ["/api/streams/derby", "/api/streams/cup"].map(|path| {
        on_both(&a, "PUT", path);
        let stream = a.ok("GET", path, "");
        for (server, url) in [(&a, "main"), (&b, "standby")] {
            encoders.push(go_live(&server.process, || {
                footage.publisher(text(&stream["publish"][url]))
            }));
        }
        Viewer::recording(text(&stream["link"]), "")
    });
    watch_on(&viewers, 10);
    drop(a);
    ["derby", "cup"].iter().for_each(|name| {
        b.process.wait_to_say(&format!("{name}: This origin is now broadcasting"))
    });
    watch_on(&viewers, 60);
    assert_eq!(b.ok("POST", "/api/streams/derby/end", "")["on_standby"], false);
    viewers[0].process.succeeds();
    watch_on(&viewers[1..], 10);
}

#[test]
fn a_server_that_returns_gets_the_recordings_of_matches_that_ran_while_it_was_away() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (pair, footage) = (Pair::new(&rig, 75), Footage::shoot(&rig, 1));
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/derby");
    drop(b);
    let mut folders = Vec::new();
    let listing = |data: &str, folder: &str| {
        let verified = rig.command(&format!("verify {data}/streams/{folder} --list")).output();
        let listing = String::from_utf8(verified.unwrap().stdout).unwrap();
        BTreeSet::from_iter(
            listing.lines().filter(|it| it.split(' ').count() == 3).map(String::from),
        )
    };
    for (name, settings) in [("derby", json!({})), ("cup", json!({"tickets": true}))] {
        let stream = a.put(name, &settings);
        let _encoder = go_live(&a.process, || footage.publisher(text(&stream["publish"]["main"])));
        let all = fs::read_dir(rig.path("a/streams")).unwrap();
        let mut all = all.map(|it| it.unwrap().file_name().into_string().unwrap());
        let folder = all.find(|it| it.starts_with(name)).unwrap();
        wait_until("some is recorded", || listing("a", &folder).len() > 10);
        folders.push(folder);
    }
    a.ok("POST", "/api/streams/cup/end", "");
    let holdings = |data: &str| {
        let export = |it| rig.command(&format!("export {data}/streams/{it}")).output().unwrap();
        Vec::from_iter(folders.iter().map(|it| (listing(data, it), export(it).stdout)))
    };
    let _b = pair.start("b");
    wait_until("the standby has both", || holdings("b") == holdings("a"));
    let held = holdings("a");
    assert!(held.iter().all(|(log, video)| !log.is_empty() && !video.is_empty()));

    drop(a);
    fs::remove_dir_all(rig.path("a")).unwrap();
    let _a = pair.start("a");
    wait_until("an empty disk has both again", || holdings("a") == held);
}

#[test]
fn a_recording_that_is_being_copied_to_the_other_server_is_deleted_once_that_has_stopped() {
    let rig = Rig::new();
    let (pair, footage) = (Pair::new(&rig, 76), Footage::shoot(&rig, 1));
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/derby");
    drop(b);
    let derby = a.ok("GET", "/api/streams/derby", "");
    let folder = rig.path(text(&derby["recording"])).canonicalize().unwrap();
    let _encoder = go_live(&a.process, || footage.publisher(text(&derby["publish"]["main"])));
    wait_until("it has begun", || folder.join("bill.json").exists());
    a.ok("POST", "/api/streams/derby/end", "");
    let is_open = || {
        let files = fs::read_dir(format!("/proc/{}/fd", a.process.child.id())).unwrap().flatten();
        files.flat_map(|it| it.path().read_link()).any(|it| it == folder.join("lock"))
    };
    wait_until("its origin has ended", || !is_open());

    // The other cannot open its folder, so the copy goes on waiting.
    fs::create_dir_all(rig.path("b/streams/derby")).unwrap();
    let lock = fs::File::create(rig.path("b/streams/derby/lock")).unwrap();
    lock.lock().unwrap();
    let b = pair.start("b");
    wait_until("the copy has begun", is_open);
    // Its own deletion would change the list again.
    drop(b);
    a.ok("DELETE", &(path_of(&derby) + "?recording=delete"), "");
    wait_until("the recording is gone", || !folder.exists());
}

#[test]
fn an_earlier_deletion_spares_a_recording_that_an_old_disk_made_under_the_same_name() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 9);
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/cup");
    wait_to_catch_up(&b);
    drop(a);
    let old = b.put("derby", &json!({}));
    assert!(rig.path(text(&old["recording"])).exists());
    b.ok("DELETE", &(path_of(&old) + "?recording=delete"), "");
    wait_until("the recording is gone", || !rig.path(text(&old["recording"])).exists());
    drop(b);

    let a = pair.start("a");
    rig.output_of("stream carry-on --data a");
    let new = a.put("derby", &json!({}));
    let b = pair.start("b");
    on_both(&a, "PUT", "/api/streams/cup");
    for server in [&a, &b] {
        assert_eq!(server.states(), ["cup not-begun", "derby not-begun"]);
        assert_eq!(server.ok("GET", "/api/streams/derby", "")["link"], new["link"]);
        assert_eq!(server.ok("GET", "/derby/status", "")["state"], "waiting for input");
    }
    assert!(new["link"] != old["link"] && rig.path(text(&new["recording"])).join("key").exists());
    Viewer::recording(text(&old["link"]), "").process.wait_to_say("The broadcast has ended");
}

#[test]
fn a_server_that_resumes_tells_viewers_nothing_from_its_old_list() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let pair = Pair::new(&rig, 40);
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/derby");
    wait_to_catch_up(&b);
    for title in ["Second", "Third"] {
        on_both(&a, "PUT", "/api/streams/cup");
        a.process.signal(Signal::STOP);
        b.ok("DELETE", "/api/streams/derby", "");
        b.put("derby", &json!({ "title": title }));
        thread::scope(|scope| {
            let status = scope.spawn(|| a.ok("GET", "/derby/status", ""));
            thread::sleep(std::time::Duration::from_millis(300));
            a.process.signal(Signal::CONT);
            assert_eq!(status.join().unwrap()["title"], title);
        });
    }
}

#[test]
fn nor_does_one_that_was_paused_in_the_middle_of_a_call_to_the_other() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let pair = Pair::new(&rig, 47);
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/derby");
    wait_to_catch_up(&b);
    for (title, path) in [("Second", "/derby/status"), ("Third", "/api/streams/derby")] {
        on_both(&a, "PUT", "/api/streams/cup");
        // It calls every second, and this holds the call open.
        b.process.signal(Signal::STOP);
        thread::sleep(std::time::Duration::from_millis(1_200));
        a.process.signal(Signal::STOP);
        b.process.signal(Signal::CONT);
        b.ok("DELETE", "/api/streams/derby", "");
        b.put("derby", &json!({ "title": title }));
        a.process.signal(Signal::CONT);
        assert_eq!(a.ok("GET", path, "")["title"], title);
    }
}

#[test]
fn a_recording_that_is_behind_a_link_is_not_said_to_be_deleted() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 41);
    let (a, _b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/cup");
    let derby = a.put("derby", &json!({}));
    let (folder, moved) = (rig.path(text(&derby["recording"])), rig.path("moved"));
    a.ok("DELETE", "/api/streams/derby", "");
    let deletion = path_of(&derby) + "?recording=delete";
    fs::rename(&folder, &moved).unwrap();
    std::os::unix::fs::symlink(&moved, &folder).unwrap();
    let (status, answer) = a.call("DELETE", &deletion, "");
    assert!(status == 409 && text(&answer["error"]).contains("is a link"), "{status} {answer}");
    assert!(folder.join("key").exists());

    fs::remove_file(&folder).unwrap();
    fs::rename(&moved, &folder).unwrap();
    a.ok("DELETE", &deletion, "");
    wait_until("the recording is gone", || !folder.exists());
}

#[test]
fn a_match_whose_folder_is_moved_away_gets_a_whole_new_one() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 42);
    let (a, _b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/cup");
    let folder = rig.path(text(&a.put("derby", &json!({}))["recording"]));
    fs::rename(&folder, rig.path("rehearsal")).unwrap();
    wait_until("it has a key and a link", || {
        ["key", "link"].iter().all(|it| folder.join(it).exists())
    });
    assert_eq!(rig.path(text(&a.ok("GET", "/api/streams/derby", "")["recording"])), folder);
}

#[test]
fn a_match_with_a_long_name_comes_back_by_its_id_under_that_name() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 43);
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/cup");
    let backup = fs::read(rig.path("a/streams.json")).unwrap();
    let before = a.put("manchester-city-v-manchester-united", &json!({}));
    drop((a, b));
    fs::write(rig.path("a/streams.json"), backup).unwrap();
    let lone = Served::start(&rig, "a", "");
    let after = lone.put(text(&before["id"]), &json!({}));
    assert_eq!([&after["name"], &after["recording"]], [&before["name"], &before["recording"]]);
}

#[test]
fn verify_says_so_if_a_match_never_began() {
    let rig = Rig::new();
    let server = Served::start(&rig, "a", "");
    server.put("cup", &json!({}));
    rig.spawn("verify a/streams/cup").fails_with("its match never began");
}

#[test]
fn an_origin_on_an_empty_disk_gets_its_bill_back_from_the_other() {
    let rig = Rig::new();
    let [a, b] = Pair::new(&rig, 60).addresses;
    let start =
        |flags: &str| rig.spawn(&format!("origin --cap 10Mbit --input udp://127.0.0.1:0 {flags}"));
    let bill = json!({
        "summary": {"began": 1, "played_bytes": 12_345},
        "prices": {"price_per_gb": 1, "price_per_million_requests": 1},
    });
    let has_bill = |data: &str| {
        fs::read_to_string(rig.path(data).join("bill.json"))
            .is_ok_and(|it| it.contains(r#""played_bytes": 12345"#))
    };
    let lose_disk = |data: &str, other: &str| {
        let _ = fs::remove_dir_all(rig.path(data));
        fs::create_dir(rig.path(data)).unwrap();
        fs::copy(rig.path(other).join("key"), rig.path(data).join("key")).unwrap();
    };
    fs::create_dir(rig.path("a")).unwrap();
    fs::write(rig.path("a/bill.json"), bill.to_string()).unwrap();
    let flags = format!("--data a --listen {a} --standby {b}");
    let first = start(&flags);
    first.wait_to_say("Watch with");
    lose_disk("b", "a");
    let _standby = start(&format!("--data b --listen {b} --standby-for {a}"));
    wait_until("the standby has a copy", || has_bill("b"));
    drop(first);
    lose_disk("a", "b");
    let _first = start(&flags);
    wait_until("it has its part back", || has_bill("a"));
    for folders in ["a", "b", "a b"] {
        let report = rig.output_of(&format!("report {folders} --json"));
        let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
        assert_eq!(report["played_bytes"], 12_345.0, "{folders}");
    }
}

#[test]
fn a_report_counts_each_match_once_at_the_last_ones_price() {
    let rig = Rig::new();
    let server = Served::start(&rig, "a", "");
    for name in ["cup", "derby"] {
        server.put(name, &json!({}));
    }
    drop(server);
    std::os::unix::fs::symlink("derby", rig.path("a/streams/latest")).unwrap();
    for names in [["cup", "derby"], ["derby", "cup"]] {
        for (name, nth) in names.into_iter().zip(1..) {
            let summary = json!({"last_on_air": nth, "sent_bytes": 1_000_000_000});
            let prices = json!({"price_per_gb": nth, "price_per_million_requests": 0});
            let bill = json!({"summary": summary, "prices": prices}).to_string();
            fs::write(rig.path(format!("a/streams/{name}/bill.json")), bill).unwrap();
        }
        let report = String::from_utf8(rig.output_of("report a")).unwrap();
        assert!(report.contains(" 4.00, at 2 a GB"), "{report}");
    }
}

#[test]
fn all_that_each_server_confirms_while_they_are_apart_is_kept() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let pair = Pair::new(&rig, 10);
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/cup");
    wait_to_catch_up(&b);
    drop(a);
    b.put("cup", &json!({"title": "Earlier", "public": false}));
    let on_b = b.put("derby", &json!({}));
    drop(b);
    let a = pair.start("a");
    rig.output_of("stream carry-on --data a");
    a.put("cup", &json!({"title": "Later", "bitrate": ["1Mbit"]}));
    let on_a = a.put("derby", &json!({}));

    let b = pair.start("b");
    wait_to_catch_up(&b);
    for server in [&a, &b] {
        let cup = server.ok("GET", "/api/streams/cup", "");
        let kept = ["title", "public", "bitrate"].map(|field| &cup["settings"][field]);
        assert_eq!(json!(kept), json!(["Later", false, ["1Mbit"]]));
        assert!(text(&cup["warnings"][0]).contains("title was also set to \"Earlier\""));
    }
    let footage = Footage::shoot(&rig, 1);
    let _encoders = [&on_a, &on_b].map(|it| {
        go_live(&a.process, || {
            footage.publisher(text(&a.ok("GET", &path_of(it), "")["publish"]["main"]))
        })
    });
    let mut viewers = [&on_a, &on_b].map(|it| Viewer::recording(text(&it["link"]), ""));
    watch_on(&viewers, 10);
    assert_eq!(a.call("DELETE", "/api/streams/derby?recording=delete", "").0, 409);
    rig.output_of(&format!("stream remove {} --data a", text(&on_a["id"])));
    viewers[0].process.succeeds();
    watch_on(&viewers[1..], 10);
}

#[test]
fn of_two_requests_that_race_to_add_one_name_only_one_does() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 74);
    let (a, b) = (pair.start("a"), pair.start("b"));
    [&a, &b].into_iter().for_each(|it| on_both(it, "PUT", "/api/streams/cup"));
    let mut names = 0..;
    for _ in 0..10 {
        wait_until("a race has been run while the servers were in touch", || {
            let path = &format!("/api/streams/m{}", names.next().unwrap());
            let answers = at_once(path, [(&a, "PUT", "{}"), (&b, "PUT", r#"{"tickets": true}"#)]);
            // A server that has had no answer in time gives the page a random ending.
            let made = Vec::from_iter(answers.iter().filter(|(status, _)| *status == 201));
            let were_in_touch = made.iter().all(|(_, it)| !text(&it["page"]).contains('-'));
            assert!(!were_in_touch || made.len() == 1, "{answers:?}");
            were_in_touch
        });
    }
}

#[test]
fn nor_do_two_matches_get_one_page_if_the_name_falls_free_during_the_race() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 86);
    let (a, b) = (pair.start("a"), pair.start("b"));
    [&a, &b].into_iter().for_each(|it| on_both(it, "PUT", "/api/streams/cup"));
    for nth in 0..60 {
        let path = &format!("/api/streams/m{nth}");
        on_both(&a, "PUT", path);
        let (paid, removal) = (r#"{"tickets": true}"#, "DELETE");
        let answers = at_once(
            path,
            [(&a, removal, ""), (&b, removal, ""), (&a, "PUT", "{}"), (&b, "PUT", paid)],
        );
        let [.., (201, free), (201, paid)] = answers else { continue };
        let is_listed = |it| a.call("GET", &path_of(it), "").0 == 200;
        // A removal that came last may have taken the first of them.
        let share_a_page = free["page"] == paid["page"] && is_listed(&free) && is_listed(&paid);
        assert!(!share_a_page, "{free} {paid}");
    }
}

fn at_once<const N: usize>(
    path: &str,
    calls: [(&Served, &str, &str); N],
) -> [(u16, serde_json::Value); N] {
    thread::scope(|scope| {
        calls
            .map(|(server, method, body)| scope.spawn(move || server.call(method, path, body)))
            .map(|it| it.join().unwrap())
    })
}

fn path_of(stream: &serde_json::Value) -> String {
    format!("/api/streams/{}", text(&stream["id"]))
}

/// Leaves both stopped, and only the first server's memory knowing that the derby is over.
fn roll_back_a_survivor(pair: &Pair) {
    let rig = pair.rig;
    let (a, b) = (pair.start("a"), pair.start("b"));
    on_both(&a, "PUT", "/api/streams/derby");
    drop(b);
    a.put("cup", &json!({}));
    let snapshot = fs::read(rig.path("a/streams.json")).unwrap();
    a.ok("POST", "/api/streams/derby/end", "");
    drop(a);
    fs::write(rig.path("a/streams.json"), snapshot).unwrap();
}

#[test]
fn a_survivor_whose_disk_is_rolled_back_in_place_catches_up_from_memory() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 11);
    roll_back_a_survivor(&pair);
    let a = pair.start("a");
    wait_to_catch_up(&a);
    assert_eq!(a.states(), ["cup not-begun", "derby over"]);
}

#[test]
fn so_it_does_if_the_other_server_has_come_back_meanwhile() {
    let rig = Rig::new();
    let pair = Pair::new(&rig, 54);
    roll_back_a_survivor(&pair);
    let (b, a) = (pair.start("b"), pair.start("a"));
    for server in [&b, &a] {
        wait_to_catch_up(server);
        assert_eq!(server.states(), ["cup not-begun", "derby over"]);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn neither_more_streams_nor_idle_connections_take_the_descriptors_that_logs_need() {
    use std::net::TcpStream;
    use std::time::Duration;

    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    const LIMIT: u64 = 500;
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "");
    let child = &server.process.child;
    let limit = Rlimit { current: Some(LIMIT), maximum: Some(LIMIT) };
    prlimit(Some(Pid::from_child(child)), Resource::Nofile, limit).unwrap();
    let add = |nth: u64| server.call("PUT", &format!("/api/streams/m{nth}"), "{}");
    let (status, answer) = (0..LIMIT).map(add).find(|(status, _)| *status != 201).unwrap();
    assert!(status == 507 && text(&answer["error"]).contains("ulimit"), "{answer}");
    server.put("m0", &json!({ "title": "It can still be changed" }));

    let address = server.address.trim_start_matches("http://").parse().unwrap();
    let mut idle = Vec::new();
    for _ in 0..LIMIT {
        idle.extend(TcpStream::connect_timeout(&address, Duration::from_millis(20)));
        let open = fs::read_dir(format!("/proc/{}/fd", child.id())).unwrap().count();
        assert!(open as u64 <= LIMIT - 50, "{open} are open");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn idle_connections_leave_the_descriptors_that_idle_streams_will_need() {
    use std::net::TcpStream;
    use std::time::Duration;

    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    const LIMIT: u64 = 700;
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "");
    let child = &server.process.child;
    let limit = Rlimit { current: Some(LIMIT), maximum: Some(LIMIT) };
    prlimit(Some(Pid::from_child(child)), Resource::Nofile, limit).unwrap();
    for nth in 0..20 {
        assert_eq!(server.call("PUT", &format!("/api/streams/m{nth}"), "{}").0, 201);
    }
    let address = server.address.trim_start_matches("http://").parse().unwrap();
    let mut idle = Vec::new();
    for _ in 0..550 {
        idle.extend(TcpStream::connect_timeout(&address, Duration::from_millis(20)));
        let open = fs::read_dir(format!("/proc/{}/fd", child.id())).unwrap().count();
        assert!(open as u64 <= LIMIT - 220, "{open} are open");
    }
    assert!(idle.len() > 300, "only {} connected", idle.len());
}
