//! The best rendition of a free stream as low-latency HLS. See journals 103 and 176.

use std::time::{SystemTime, UNIX_EPOCH};

use hyper::body::Bytes;
use hyper::{StatusCode, Uri, header};
use swarmcast_proto::edge::HLS_PLAYLIST;
use swarmcast_proto::{Generation, Manifest};
use tokio::sync::watch;
use tokio::time::timeout;

use super::reply::{HOLD, PLAYLIST_TYPE, SEGMENT_LIFETIME};
use swarmcast_http::Response;
use swarmcast_node::hls::{PartNumber, Segmenter};

/// Segments are numbered from the time at which the run began, times this. So numbers keep rising
/// across a restart or a takeover, as players expect.
const SEGMENTS_PER_SECOND: u64 = 3;
/// Breaks are numbered likewise, but by the seconds since this, the start of 2020. Android's player
/// reads their number as a signed 32-bit integer, which lasts until 2088.
const BREAKS_SINCE_UNIX_S: u64 = 1_577_836_800;

struct Run {
    /// That of its last generation.
    last: Manifest,
    /// Differs from every other run's, so that no address ever has two contents.
    folder: String,
    began: SystemTime,
    segments: Segmenter,
    /// The other origin has taken over since. Its files are still served, but not its playlist.
    is_superseded: bool,
}

impl Run {
    fn new(first: &Manifest) -> Self {
        let began = SystemTime::now();
        // A takeover's count is only one above the last, however long that one ran.
        let seconds = began.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let seconds = seconds.max(first.term().count);
        let segments = Segmenter::low_latency(
            seconds.saturating_mul(SEGMENTS_PER_SECOND),
            seconds.saturating_sub(BREAKS_SINCE_UNIX_S),
        );
        // Its bytes depend on where it began, which no other process need share.
        let unique = [
            first.term().nonce,
            first.id.seq.into(),
            began.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64,
        ];
        let folder = format!("{:016x}", super::pieces::digest_of(unique));
        Self { last: first.clone(), folder, began, segments, is_superseded: false }
    }
}

#[derive(Default)]
struct State {
    run: Option<Run>,
    /// The other origin's `host:port`, while that is the one that broadcasts.
    broadcaster: Option<String>,
}

#[derive(Default)]
pub(super) struct LowLatency(watch::Sender<State>);

impl LowLatency {
    /// Takes every generation, once it is durable.
    pub fn push(&self, generation: &Generation) {
        let manifest = generation.manifest();
        if manifest.id.epoch.rendition != 0 {
            return;
        }
        self.0.send_if_modified(|State { run, broadcaster }| {
            // This origin has given way, and what its disk confirms late is never sent.
            if broadcaster.is_some() {
                return false;
            }
            run.take_if(|it| it.is_superseded || !manifest.follows(&it.last));
            let Run { segments, last, began, .. } = run.get_or_insert_with(|| Run::new(manifest));
            *last = manifest.clone();
            let before = segments.next_part();
            segments.push(generation);
            segments.note_age(began.elapsed().unwrap_or_default());
            if generation.manifest().last {
                segments.end();
            }
            segments.next_part() != before || segments.has_ended()
        });
    }

    /// Names the other origin for as long as it is the one that broadcasts, and `None` otherwise.
    pub fn refer_to(&self, broadcaster: Option<&str>) {
        if self.0.borrow().broadcaster.as_deref() != broadcaster {
            self.0.send_modify(|state| {
                state.broadcaster = broadcaster.map(String::from);
                state.run.iter_mut().for_each(|it| it.is_superseded = true);
            });
        }
    }

    /// While the other origin broadcasts, a player is sent there. An edge knows both origins, and
    /// its players may not reach either, so it is told only that the playlist is not here.
    pub(super) async fn get(&self, uri: &Uri, is_from_edge: bool) -> Result<Response, StatusCode> {
        let (media_type, lifetime, body) = if uri.path() == HLS_PLAYLIST {
            if let Some(broadcaster) = &self.0.borrow().broadcaster {
                return if is_from_edge {
                    Err(StatusCode::NOT_FOUND)
                } else {
                    redirect(broadcaster)
                };
            }
            let awaited = awaited_part(uri.query().unwrap_or_default());
            // A part that a player awaits may be of the other origin's run, or of one before a restart.
            let is_current = self.read(|run| Some(!run.is_superseded)) == Ok(true);
            if let Some(part) = awaited.filter(|_| is_current) {
                self.wait_for(part).await?;
            }
            // hls.js gives up for good on a 404, so one that comes too early is kept waiting.
            let playlist = |run: &Run| {
                let current = Some(&run.segments).filter(|_| !run.is_superseded);
                current?.low_latency_playlist(&run.folder, run.began)
            };
            let playlist = self.wait(playlist).await?;
            let lifetime = if awaited.is_some() { "max-age=6" } else { "max-age=1" };
            (PLAYLIST_TYPE, lifetime, playlist.into())
        } else {
            ("video/mp2t", SEGMENT_LIFETIME, self.file(uri.path()).await?)
        };
        hyper::Response::builder()
            .header(header::CONTENT_TYPE, media_type)
            .header(header::CACHE_CONTROL, lifetime)
            .body(body.into())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }

    /// The playlist's target duration in seconds, unless it has ended.
    pub fn live_target(&self) -> Option<u64> {
        self.read(|run| (!run.segments.has_ended()).then(|| run.segments.target().as_secs())).ok()
    }

    /// Waits a while for the segment that is growing.
    pub async fn wait_for_segment(&self) {
        if let Ok(number) =
            self.read(|run| (!run.is_superseded).then(|| run.segments.next_number()))
        {
            let _ = self.wait_for((number, usize::MAX)).await;
        }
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
        self.0.borrow().run.as_ref().and_then(read).ok_or(StatusCode::NOT_FOUND)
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
        let (mut state, mut found) = (self.0.subscribe(), None);
        let is_found = |state: &State| {
            found = state.run.as_ref().and_then(&read);
            found.is_some()
        };
        let _ = timeout(HOLD, state.wait_for(is_found)).await;
        found.ok_or(StatusCode::SERVICE_UNAVAILABLE)
    }
}

fn redirect(broadcaster: &str) -> Result<Response, StatusCode> {
    hyper::Response::builder()
        .status(StatusCode::TEMPORARY_REDIRECT)
        .header(header::LOCATION, format!("//{broadcaster}{HLS_PLAYLIST}"))
        .header(header::CACHE_CONTROL, "no-store")
        .body(Bytes::new().into())
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

/// What a player wants the playlist to have. If it names no part, that is the whole segment.
fn awaited_part(query: &str) -> Option<PartNumber> {
    let value = |name| query.split('&').find_map(|it| it.strip_prefix(name));
    let index = value("_HLS_part=").map_or(Ok(usize::MAX), str::parse);
    Some((value("_HLS_msn=")?.parse().ok()?, index.ok()?))
}

/// The number of a segment, and perhaps of one of its parts.
fn parse_file(path: &str, folder: &str) -> Option<(u64, Option<usize>)> {
    let name = path.strip_prefix("/hls/")?.strip_prefix(folder)?.strip_prefix('/')?;
    let mut numbers = name.strip_suffix(".ts")?.splitn(2, '.');
    Some((numbers.next()?.parse().ok()?, numbers.next().map(str::parse).transpose().ok()?))
}
