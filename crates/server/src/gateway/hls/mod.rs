//! HLS from the origin, for screens that can run no peer. See `docs/spec/hls-output.md`.
//!
//! ```text
//! generations ─▶ packager ─▶ cutter ─▶ index ─▶ master, playlist      player ─▶ admission ─▶ the role
//!                   └─▶ segments ◀───────┴─▶ saver, follower
//! ```

mod admission;
mod cutter;
mod follower;
mod index;
mod low_latency;
mod master;
mod names;
mod packager;
mod playlist;
mod reply;
mod saver;
mod segments;
mod state;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use hyper::{StatusCode, Uri};
use parking_lot::Mutex;
use swarmcast_node::Class;
use swarmcast_proto::{PlayerRefusal, SigningKey, StreamUrl};
use tokio::time::timeout;

pub(super) use self::admission::Caller;
pub use self::admission::{AdmissionSecret, HlsAdmission};
use self::follower::Follower;
use self::index::{Cursor, Index};
use self::low_latency::LowLatency;
use self::names::{Content, File, Secret, Track, is_same};
pub(crate) use self::packager::HlsPackager;
use self::reply::{HOLD, Playlist, Refusal, SEGMENT_LIFETIME};
use self::segments::Recipe;
use self::state::State;
use super::Response;
use super::refusal::{NEVER_KEEP, refusal};
use crate::clock;

/// One stream as HLS. Clones share it.
#[derive(Clone, Default)]
pub struct Hls(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Arc<State>,
    admission_secret: AdmissionSecret,
    /// What comes before `/hls/` in its paths.
    path: String,
    index_path: PathBuf,
    is_loaded: OnceLock<()>,
    playlists: Mutex<BTreeMap<File, (Version, Playlist)>>,
    admission: HlsAdmission,
    /// A paid stream has none.
    low_latency: Option<LowLatency>,
    /// The other origin's `HOST:PORT` and path, while that is the one that broadcasts.
    broadcaster: Mutex<Option<(String, Follower)>>,
}

/// It differs whenever a rendition's playlists do: its last piece, how many it has, and whether it has ended.
type Version = (<Cursor as IntoIterator>::Item, usize, bool);

/// A request for anything under `/hls/`.
pub(super) struct Request<'a> {
    pub uri: &'a Uri,
    pub caller: Caller,
    pub takes_gzip: bool,
    /// Its folder is named by the edge's key. Our nginx asks so, once it has been told that a player may.
    pub is_in_edge_folder: bool,
}

impl Hls {
    /// The path of the low-latency playlist, which has the best rendition of a free stream.
    pub const PLAYLIST: &str = swarmcast_proto::edge::HLS_PLAYLIST;
    /// The path at which players join.
    pub const MASTER: &str = swarmcast_proto::edge::HLS_MASTER;
    pub(super) const PREFIX: &str = "/hls/";

    /// For the stream with this `link` and `key`, whose log is in `folder`.
    pub fn new(
        link: &StreamUrl,
        key: &SigningKey,
        admission_secret: AdmissionSecret,
        folder: &Path,
    ) -> Self {
        Self(Arc::new(Shared {
            state: Arc::new(State {
                stream: Some(link.stream),
                secret: Secret::new(key, link.paid),
                ..State::default()
            }),
            admission_secret,
            path: link.name.as_ref().map_or(String::new(), |it| format!("/{it}")),
            index_path: folder.join(saver::FILE),
            low_latency: (!link.paid).then(LowLatency::default),
            ..Shared::default()
        }))
    }

    pub(super) fn admission(&self) -> &HlsAdmission {
        &self.0.admission
    }

    /// Reads the index from its file, unless that has been done.
    fn load(&self) {
        self.0.is_loaded.get_or_init(|| {
            let mut index = Index::default();
            saver::load(&self.0.index_path).for_each(|it| index.apply(it));
            self.0.state.index.send_replace(index);
        });
    }

    /// The response, and its class if it has a right to more than a stranger's.
    pub(super) async fn get(&self, request: &Request<'_>) -> (Response, Option<Class>) {
        let path = request.uri.path().strip_prefix(Self::PREFIX).unwrap_or_default();
        let (folder, name) = path.split_once('/').unwrap_or(("", path));
        let promised = Some(if request.caller.is_edge { Class::Edge } else { Class::Leased });
        let answer = match name.parse() {
            Ok(File::Segment { track, first, count }) => self
                .segment(folder, (track, first, count), request.caller)
                .await
                .map(|it| (it, promised)),
            Ok(file) => self.playlist_in(folder, file, request).await.map(|it| {
                let is_playlist = it.status().is_success();
                (it, promised.filter(|_| is_playlist))
            }),
            Err(()) => self.other((folder, name), request).await.map(|it| (it, None)),
        };
        answer.unwrap_or_else(|refusal| (refusal.into_response(), None))
    }

    async fn other(
        &self,
        (folder, name): (&str, &str),
        request: &Request<'_>,
    ) -> Result<Response, Refusal> {
        let (shared, &Request { uri, caller, .. }) = (&self.0, request);
        if is_same(folder, &shared.state.secret.partners_folder()) {
            let body = follower::answer(name, &shared.state).await.map(Into::into);
            return Ok(reply::file(
                "application/octet-stream",
                NEVER_KEEP,
                body.ok_or(Refusal::NOT_FOUND)?,
            ));
        }
        if uri.path() == Self::MASTER || folder.starts_with('p') {
            return match self.refer(request) {
                Some(referral) => referral,
                None => shared.admission.get(uri, caller).await.ok_or(Refusal::NOT_FOUND),
            };
        }
        match &shared.low_latency {
            Some(it) => Ok(it.get(uri, caller.is_edge).await.unwrap_or_else(refusal)),
            None if uri.path() == Self::PLAYLIST => {
                let why = "this broadcast needs a ticket, and is at master.m3u8?ticket=TICKET";
                Err(Refusal::new(StatusCode::FORBIDDEN, "ticket-missing", why))
            }
            None => Err(Refusal::NOT_FOUND),
        }
    }

    /// While the other origin broadcasts, a player is sent there. An edge knows both origins, and
    /// its players may not reach either, so it is told only that the playlist is not here.
    fn refer(&self, request: &Request<'_>) -> Option<Result<Response, Refusal>> {
        let (broadcaster, target) = (self.0.broadcaster.lock(), request.uri.path_and_query()?);
        // Some players give up at the first error, so until the takeover they get our copy.
        let (site, _) = broadcaster.as_ref().filter(|(_, follower)| !follower.is_just_lost())?;
        Some(match request.caller.is_edge {
            true => Err(Refusal::NOT_FOUND),
            false => Ok(reply::redirect(&format!("//{site}{target}"), None)),
        })
    }

    async fn playlist_in(
        &self,
        folder: &str,
        file: File,
        request: &Request<'_>,
    ) -> Result<Response, Refusal> {
        if let Some(referral) = self.refer(request) {
            return referral;
        }
        let shared_folders = match file {
            File::Playlist { track, .. } => {
                Some(self.0.state.secret.playlist_folders(track.rendition, clock::wall()))
            }
            _ => None,
        };
        let is_shared = request.is_in_edge_folder
            || shared_folders.iter().flatten().any(|it| is_same(folder, it));
        if !is_shared {
            let grant = self.0.admission.admit(folder, file, request.caller).await?;
            // A cache keeps this for each player, and the playlist once for all.
            if let Some([current, _]) = shared_folders.filter(|_| request.caller.is_edge) {
                return Ok(reply::redirect(&format!("../{current}/{file}"), Some(grant.lasts)));
            }
        }
        let mut index = self.0.state.index.subscribe();
        let made = async {
            loop {
                match self.playlist(file)? {
                    Some(playlist) => return Ok::<_, Refusal>(playlist),
                    None => index.changed().await.map_err(|_| Refusal::NOT_FOUND)?,
                }
            }
        };
        // Players give up for good on a first error, so one that comes too early is kept waiting.
        let playlist = timeout(HOLD, made).await.map_err(|_| PlayerRefusal::OffAir)??;
        Ok(playlist.into_response(request.takes_gzip || request.is_in_edge_folder, is_shared))
    }

    fn playlist(&self, file: File) -> Result<Option<Playlist>, Refusal> {
        let (mut made, index) = (self.0.playlists.lock(), self.0.state.index.borrow());
        if index.timelines[0].heading.is_unsupported {
            let why =
                "there is no HLS of fragmented MP4 that is encrypted, or is not H.264 and AAC";
            return Err(Refusal::new(StatusCode::NOT_IMPLEMENTED, "unsupported", why));
        }
        // An index that was only read from disk may be behind what players have had from the other origin.
        if !index.is_current && !index.timelines[0].heading.is_ended {
            return Ok(None);
        }
        let (track, target) = match file {
            File::Playlist { track, target } => (track, target),
            File::Master { left_out } => {
                return Ok(master::write(&index, left_out).map(Playlist::new));
            }
            File::Segment { .. } => return Err(Refusal::NOT_FOUND),
        };
        let rendition = usize::from(track.rendition);
        let timeline = &index.timelines[rendition];
        let version = (index.cursor()[rendition], timeline.pieces.len(), timeline.heading.is_ended);
        if made.get(&file).is_none_or(|(its, _)| *its != version) {
            let Some(text) = playlist::write(&index, &self.0.state.secret, track, target) else {
                return Ok(None);
            };
            drop(index);
            made.insert(file, (version, Playlist::new(text)));
        }
        Ok(Some(made[&file].1.clone()))
    }

    async fn segment(
        &self,
        folder: &str,
        name: (Track, u64, u8),
        caller: Caller,
    ) -> Result<Response, Refusal> {
        let (recipe, track) = (self.recipe(folder, name).ok_or(Refusal::NOT_FOUND)?, name.0);
        let body = self.0.state.segments.get(recipe).await.ok_or(Refusal::NOT_FOUND)?;
        self.0.state.demand.lock()[usize::from(track.rendition)]
            .note(caller.is_edge && track.has_picture());
        let is_text = matches!(track.content, Content::Subtitles(_));
        Ok(reply::file(if is_text { "text/vtt" } else { "video/mp2t" }, SEGMENT_LIFETIME, body))
    }

    fn recipe(&self, folder: &str, (track, first, count): (Track, u64, u8)) -> Option<Recipe> {
        let timeline = &self.0.state.index.borrow().timelines[usize::from(track.rendition)];
        let places = timeline.place_of(first).map(|it| it..it + usize::from(count))?;
        let piece = &timeline.pieces[places.start];
        if !is_same(folder, &self.0.state.secret.segment_folder(piece))
            || !timeline.is_segment(&places)
        {
            return None;
        }
        let language = match track.content {
            Content::Subtitles(nth) => timeline.heading.description.subtitles.get(usize::from(nth)),
            _ => None,
        };
        Some(Recipe {
            epoch: piece.epoch(),
            keyframe: piece.keyframe,
            seqs: piece.seqs.start..timeline.pieces[places.end - 1].seqs.end,
            content: track.content,
            language: language.cloned().unwrap_or_default(),
        })
    }
}
