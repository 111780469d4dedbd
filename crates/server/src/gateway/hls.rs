//! Low-latency HLS from the origin, for screens that can run no peer. See journal 103.

use std::time::{Duration, SystemTime};

use hyper::body::Bytes;
use hyper::{StatusCode, Uri, header};
use swarmcast_proto::Generation;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Response;
use swarmcast_node::hls::{PartNumber, Segmenter};

/// How long a request waits for what is about to be made: three target durations.
const HOLD: Duration = Duration::from_secs(3);
/// Segments are numbered from the run's count, which follows the clock, times this. So numbers
/// keep rising across a restart, as players expect.
const SEGMENTS_PER_SECOND: u64 = 3;

struct Run {
    /// Differs from every other run's, so that no address ever has two contents.
    folder: String,
    began: SystemTime,
    segments: Segmenter,
}

/// The best rendition as HLS. Clones share it.
#[derive(Clone, Default)]
pub struct Hls(watch::Sender<Option<Run>>);

impl Hls {
    /// The playlist's path.
    pub const PLAYLIST: &str = "/hls/stream.m3u8";
    pub(super) const PREFIX: &str = "/hls/";

    /// Takes every generation, once it is durable.
    pub fn push(&self, generation: &Generation) {
        let epoch = generation.id().epoch;
        if epoch.rendition != 0 {
            return;
        }
        self.0.send_if_modified(|run| {
            let Run { segments, .. } = run.get_or_insert_with(|| Run {
                folder: format!("{:016x}", epoch.nonce),
                began: SystemTime::now(),
                segments: Segmenter::low_latency(epoch.count.saturating_mul(SEGMENTS_PER_SECOND)),
            });
            let before = segments.next_part();
            segments.push(generation);
            if generation.manifest().last {
                segments.end();
            }
            segments.next_part() != before || segments.has_ended()
        });
    }

    pub(super) async fn get(&self, uri: &Uri) -> Result<Response, StatusCode> {
        let (media_type, lifetime, body) = if uri.path() == Self::PLAYLIST {
            let awaited = awaited_part(uri.query().unwrap_or_default());
            if let Some(part) = awaited {
                self.wait_for(part).await?;
            }
            // hls.js gives up for good on a 404, so one that comes too early is kept waiting.
            let playlist =
                self.wait(|run| run.segments.low_latency_playlist(&run.folder, run.began)).await?;
            let lifetime = if awaited.is_some() { "max-age=6" } else { "max-age=1" };
            ("application/vnd.apple.mpegurl", lifetime, playlist.into())
        } else {
            ("video/mp2t", "public, max-age=60, immutable", self.file(uri.path()).await?)
        };
        hyper::Response::builder()
            .header(header::CONTENT_TYPE, media_type)
            .header(header::CACHE_CONTROL, lifetime)
            .body(body.into())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }

    async fn file(&self, path: &str) -> Result<Bytes, StatusCode> {
        match self.read(|run| parse_file(path, &run.folder))? {
            (number, None) => self.read(|run| run.segments.segment(number)).map(Bytes::from_owner),
            (number, Some(index)) => {
                self.wait_for((number, index)).await?;
                self.read(|run| run.segments.part((number, index))).map(Bytes::from_owner)
            }
        }
    }

    fn read<T>(&self, read: impl FnOnce(&Run) -> Option<T>) -> Result<T, StatusCode> {
        self.0.borrow().as_ref().and_then(read).ok_or(StatusCode::NOT_FOUND)
    }

    /// Waits until `part`, or a later one, has been made.
    async fn wait_for(&self, part: PartNumber) -> Result<(), StatusCode> {
        if part.0 > self.read(|run| Some(run.segments.next_number()))? + 1 {
            return Err(StatusCode::BAD_REQUEST);
        }
        let is_made = |run: &Run| run.segments.next_part() > part || run.segments.has_ended();
        self.wait(|run| is_made(run).then_some(())).await
    }

    /// Waits until there is something to `read`.
    async fn wait<T>(&self, read: impl Fn(&Run) -> Option<T>) -> Result<T, StatusCode> {
        let (mut run, mut found) = (self.0.subscribe(), None);
        let is_found = |run: &Option<Run>| {
            found = run.as_ref().and_then(&read);
            found.is_some()
        };
        let _ = timeout(HOLD, run.wait_for(is_found)).await;
        found.ok_or(StatusCode::SERVICE_UNAVAILABLE)
    }
}

/// What a player wants the playlist to have. If it names no part, that is the whole segment.
fn awaited_part(query: &str) -> Option<PartNumber> {
    let value = |name| query.split('&').find_map(|it| it.strip_prefix(name));
    let index = value("_HLS_part=").map_or(Ok(usize::MAX), str::parse);
    Some((value("_HLS_msn=")?.parse().ok()?, index.ok()?))
}

/// The number of a segment, and perhaps of one of its parts.
fn parse_file(path: &str, folder: &str) -> Option<(u64, Option<usize>)> {
    let name = path.strip_prefix(Hls::PREFIX)?.strip_prefix(folder)?.strip_prefix('/')?;
    let mut numbers = name.strip_suffix(".ts")?.splitn(2, '.');
    Some((numbers.next()?.parse().ok()?, numbers.next().map(str::parse).transpose().ok()?))
}
