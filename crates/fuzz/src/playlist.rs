//! What an HLS server can do to the origin that follows it.

use swarmcast_media::objects::samples::whole_objects;
use swarmcast_media::objects::{Object, Pacer};
use swarmcast_proto::{Instant, MAX_RENDITIONS, TimeDelta};
use swarmcast_server::{HlsCursor, HlsPlan, HlsPlaylist};
use url::Url;

const INPUT: &str = "https://cdn.example/live/master.m3u8?token=1";
const STEP: TimeDelta = TimeDelta::millis(200);

/// Successive copies of a playlist, with a zero byte between them. Only HTTP addresses come of them,
/// no entry is new twice running, and every object that leaves the pacer has the bytes of its name.
pub fn playlist(input: &[u8]) {
    let url: Url = INPUT.parse().expect("a URL");
    let is_http = |url: &Url| matches!(url.scheme(), "http" | "https");
    let mut now = Instant::from_micros(0);
    let (mut cursor, mut stream) = (HlsCursor::new(&url), Vec::new());
    let variants = HlsPlan::new(HlsPlaylist::default(), url.clone()).variants;
    let mut pacer = Pacer::new(variants, now);
    for text in String::from_utf8_lossy(input).split('\0') {
        let Ok(playlist) = HlsPlaylist::parse(text, &url, &Default::default()) else { continue };
        for (name, entry) in cursor.advance(now, &playlist).entries {
            assert!(is_http(&entry.url) && entry.range.is_none_or(|range| !range.is_empty()));
            let bytes = name.clone().into_bytes();
            pacer.push(
                0,
                Object { name, digest: [0; 8], duration: entry.duration, bytes, init: None },
            );
        }
        assert!(cursor.advance(now, &playlist).entries.is_empty());
        now += STEP;
        stream.extend(pacer.poll(now).into_iter().flat_map(|part| part.bytes));

        let plan = HlsPlan::new(playlist, url.clone());
        assert!((1..=MAX_RENDITIONS).contains(&plan.variants.len()));
        assert!(plan.tracks.len() <= 2 * MAX_RENDITIONS && plan.tracks.iter().all(is_http));
    }
    assert!(whole_objects(&stream).iter().all(|(name, bytes)| name.as_bytes() == bytes));
}
