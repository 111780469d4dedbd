//! Which of the swarm's objects answers which address.

use super::*;
use crate::names::Address;

const MATCH: &str = "https://cdn.example 9.ts";
const PLAYLIST: &str = "https://cdn.example/live/v.m3u8";

fn hashed(text: &str) -> String {
    format!("/{}", hex::encode(crate::names::hash_of(text)))
}

fn names(url: &str, range: Option<Range<u64>>, playlist: &str, mirrors: &[Mirror]) -> Vec<String> {
    let root = Address::parse(playlist).map(Address::folder);
    Address::parse(url).unwrap().names(range.as_ref(), root.as_ref(), mirrors)
}

/// Whether the object with this `name` is found for a player of `playlist` that asks for `url`.
fn is_served(name: &str, url: &str, playlist: &str, mirrors: &[&str]) -> bool {
    let (mut store, mirrors) = (
        crate::store::Store::default(),
        Vec::from_iter(mirrors.iter().map(|it| it.parse().unwrap())),
    );
    let piece = swarmcast_media::objects::Piece {
        digest: [0; 8],
        name: name.as_bytes(),
        total: 1,
        offset: 0,
        bytes: &[1],
    };
    store.add(Instant::ZERO, &piece, &mirrors);
    store.find(&names(url, None, playlist, &mirrors)).is_some()
}

#[test]
fn a_path_from_outside_the_root_is_named_by_its_sha_256() {
    assert_eq!(hashed("abc"), "/ba7816bf8f01cfea414140de5dae2223");
    assert_eq!(
        names("https://me:secret@cdn.example/abc#t", None, "", &[])[0],
        format!("{CDN} {}", hashed("/abc"))
    );
}

#[test]
fn names_have_the_host_and_leave_out_the_viewers_tokens_as_the_origins_do() {
    let playlist = "https://cdn.example/token/live/master.m3u8?key=a/b";
    let names = |path, range| {
        Vec::from_iter(
            names(&format!("{CDN}{path}"), range, playlist, &[])
                .iter()
                .map(|it| it.strip_prefix("https://cdn.example ").unwrap().to_owned()),
        )
    };
    assert_eq!(
        names("/token/live/v/1.ts?key=a", None),
        [&(hashed("v/1.ts?key=a") + "?*"), "v/1.ts", "v/1.ts?"]
    );
    assert_eq!(names("/a%20b/1.ts", None), [hashed("/a%20b/1.ts"), hashed("/a%20b/1.ts") + "?"]);
    assert_eq!(names("/token/live/2.mp4", Some(10..30)), ["2.mp4#10-30", "2.mp4?#10-30"]);
}

#[test]
fn a_segment_serves_only_those_who_ask_its_own_host_for_it() {
    let is_served = |name: &str, url: &str| is_served(name, url, PLAYLIST, &[]);
    let advert = format!("https://ads.example {}", hashed("/9.ts"));
    assert!(is_served(&advert, "https://ads.example/9.ts?token=a"));
    assert!(!is_served(&advert, "https://cdn.example/9.ts"));
    assert!(is_served(MATCH, "https://cdn.example/live/9.ts"));
    for host in ["https://ads.example", "https://cdn.example:8443", "http://cdn.example"] {
        assert!(!is_served(MATCH, &format!("{host}/live/9.ts")), "{host}");
        assert!(!is_served(&format!("{host} 9.ts"), "https://cdn.example/live/9.ts"), "{host}");
    }
}

#[test]
fn the_folder_of_a_playlist_on_another_host_is_not_taken_for_the_matchs() {
    assert!(!is_served(
        MATCH,
        "https://cdn.example/break/9.ts",
        "https://stitcher.example/break/v.m3u8",
        &[]
    ));
}

#[test]
fn the_hosts_that_a_site_lists_as_mirrors_share_segments_and_no_others_do() {
    let (playlist, mirrors) =
        ("https://b.example/token/live/v.m3u8", ["https://cdn.example", "https://B.example:443/"]);
    assert!(is_served(MATCH, "https://b.example/token/live/9.ts", playlist, &mirrors));
    assert!(!is_served(MATCH, "https://b.example/token/live/9.ts", playlist, &[]));
    assert!(!is_served(MATCH, "https://ads.example/token/live/9.ts", playlist, &mirrors));
    for bad in [
        "b.example",
        "b.example:443",
        "https://b.example/live/",
        "https://b*.example",
        "https://a.example,b.example",
    ] {
        assert_eq!(bad.parse::<Mirror>(), Err(BadMirror), "{bad}");
    }
}

#[test]
fn a_cdn_that_redirects_each_viewer_to_a_host_of_its_own_is_listed_by_a_wildcard() {
    let is_served_by = |host: &str, origins_host: &str| {
        let [url, playlist] = ["9.ts", "v.m3u8"].map(|file| format!("{host}/live/{file}"));
        is_served(&format!("{origins_host} 9.ts"), &url, &playlist, &["https://*.cdn.example"])
    };
    let edge = "https://edge-7.cdn.example";
    assert!(is_served_by(edge, "https://edge-1.cdn.example"));
    for other in [
        "https://cdn.example",
        "https://adcdn.example",
        "https://a.cdn.example.ads.example",
        "https://a.cdn.example:8443",
        "http://a.cdn.example",
    ] {
        assert!(!is_served_by(other, edge) && !is_served_by(edge, other), "{other}");
    }
}

#[test]
fn a_playlist_that_the_page_made_itself_has_no_folder_and_is_no_error() {
    for playlist in ["blob:https://cdn.example/1", "data:audio/mpegurl,%23EXTM3U"] {
        assert!(is_served(&name_of("/a/9.ts"), "https://cdn.example/a/9.ts", playlist, &[]));
        assert!(!is_served(MATCH, "https://cdn.example/9.ts", playlist, &[]));
    }
}
