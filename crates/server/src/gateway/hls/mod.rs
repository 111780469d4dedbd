//! HLS from the origin, for screens that can run no peer. See `docs/spec/hls-output.md`.
//!
//! ```text
//! generations ─▶ packager ─▶ cutter ─▶ index ─▶ master, playlist      player ─▶ admission ─▶ the role
//!                   └─▶ segments ◀───────┴─▶ saver, follower
//! the log's storyline ─▶ recut ─▶ replay ─▶ master, playlist
//! ```

mod admission;
mod authority;
mod backfill;
mod contact;
mod cutter;
mod edges;
mod edition;
#[cfg(test)]
mod ending_tests;
mod first_looks;
mod follower;
mod forwarding;
mod handover;
#[cfg(test)]
mod handover_tests;
mod index;
mod languages;
mod listing;
mod low_latency;
mod master;
mod names;
mod newcomers;
mod packager;
mod pieces;
mod playlist;
mod recut;
mod replay;
mod reply;
mod request;
#[cfg(test)]
mod restart_tests;
mod saver;
mod segments;
mod signpost;
mod state;
mod tail;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper::StatusCode;
use parking_lot::Mutex;
use swarmcast_node::Class;
use swarmcast_proto::wire::Denial;
use swarmcast_proto::{Epoch, PlayerRefusal, SigningKey, StreamUrl};
use tokio::time::timeout;

pub(super) use self::admission::Caller;
pub use self::admission::{AdmissionSecret, HlsAdmission};
pub use self::authority::HlsAuthority;
use self::backfill::Backfill;
use self::edition::PLACEHOLDERS;
use self::first_looks::{FirstLooks, Look, WITHHELD_SEGMENTS};
use self::follower::Follower;
use self::index::{Cursor, Index, Provenance, Timeline};
use self::low_latency::LowLatency;
use self::names::{Content, File, Secret, SegmentPath, Track, generations_in, is_same};
pub(crate) use self::packager::HlsPackager;
use self::replay::Replay;
use self::reply::{HOLD, Playlist, Refusal, SEGMENT_LIFETIME};
pub(super) use self::request::Request;
use self::segments::{Recipe, Tracks};
pub(super) use self::signpost::Signpost;
use self::state::State;
use super::Response;
use super::refusal::{NEVER_KEEP, refusal};
use super::slow_work::once;
use crate::clock;
use crate::rewind::{self, Rewind};

/// Playlists that are kept once written.
const MOST_PLAYLISTS: usize = 64;

/// For each step towards a whole replay. An edge gives up on us after 4 s.
const REPLAY_WAIT: Duration = Duration::from_secs(1);

/// For a segment that players can go back to.
const OLD_SEGMENT_LIFETIME: &str = "public, max-age=0, s-maxage=21600";

/// The type of what one origin tells the other.
const SEALED: &str = "application/octet-stream";

/// One stream as HLS. Clones share it.
#[derive(Clone, Default)]
pub struct Hls(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Arc<State>,
    authority: HlsAuthority,
    is_paid: bool,
    /// What comes before `/hls/` in its paths.
    path: String,
    /// The origin's `HOST:PORT` and the standby's, as viewers know them.
    pair: Option<[String; 2]>,
    index_path: PathBuf,
    is_loaded: OnceLock<()>,
    is_finished: OnceLock<()>,
    replay: Replay,
    backfill: Backfill,
    first_looks: Mutex<FirstLooks>,
    playlists: Mutex<BTreeMap<(File, Look), (Version, Playlist)>>,
    admission: HlsAdmission,
    /// A paid stream has none.
    low_latency: Option<LowLatency>,
    /// The other origin's `HOST:PORT` and path, while that is the one that broadcasts.
    broadcaster: Mutex<Option<(String, Follower)>>,
}

/// It differs whenever a rendition's playlists do: its last piece, how many it has, whether it has ended,
/// the replay's revision, where the log begins, and the edition.
type Version = (<Cursor as IntoIterator>::Item, usize, bool, u64, Option<u32>, u64);

impl Hls {
    /// The path of the low-latency playlist, which has the best rendition of a free stream.
    pub const PLAYLIST: &str = swarmcast_proto::edge::HLS_PLAYLIST;
    /// The path at which players join.
    pub const MASTER: &str = swarmcast_proto::edge::HLS_MASTER;
    pub(super) const PREFIX: &str = "/hls/";
    /// See [`Request::is_in_edge_folder`].
    pub(super) const EDGE_FOLDER: &str = "/hls/shared/";

    /// For the stream with this `link` and `key`, whose log is in `folder`.
    pub fn new(link: &StreamUrl, key: &SigningKey, authority: HlsAuthority, folder: &Path) -> Self {
        Self(Arc::new(Shared {
            state: Arc::new(State {
                stream: Some(link.stream),
                secret: Secret::new(key, link.paid),
                ..State::default()
            }),
            admission: HlsAdmission::new(authority.admission),
            authority,
            is_paid: link.paid,
            path: link.name.as_ref().map_or(String::new(), |it| format!("/{it}")),
            pair: link.standby.clone().map(|it| [link.origin.clone(), it]),
            index_path: folder.join(saver::FILE),
            low_latency: (!link.paid).then(LowLatency::default),
            ..Shared::default()
        }))
    }

    pub(super) fn has_password(&self, headers: &hyper::HeaderMap) -> bool {
        admission::shows(headers, || self.0.authority.password())
    }

    /// Whether a player has needed an origin to run since the last call. A cache keeps to its last yes only for a while.
    pub fn take_want(&self) -> bool {
        self.0.admission.take_want()
    }

    /// Gives players the window of `rewind`, and the replay. Call it before any origin runs.
    pub(super) fn set_rewind(&self, rewind: Rewind) {
        self.0.admission.offer_replay(rewind.clone());
        let _ = self.0.state.rewind.set(rewind);
    }

    async fn prepare_replay(&self, replay: Rewind, is_over: bool) {
        // That also has the other origin's video copied.
        replay.is_ready();
        let to_load = self.clone();
        if self.0.is_loaded.get().is_none() {
            let _ = tokio::task::spawn_blocking(move || to_load.load()).await;
        }
        if is_over && self.0.is_finished.set(()).is_ok() {
            self.0.state.index.send_modify(|index| {
                index.timelines.iter_mut().for_each(|it| it.heading.is_ended = true)
            });
        }
    }

    /// Reads the index from its file, unless that has been done.
    fn load(&self) {
        self.0.is_loaded.get_or_init(|| {
            let window =
                self.0.state.rewind.get().map_or(0.0, |it| it.archive().window().as_secs_f64());
            let mut index = Index { window: Duration::from_secs_f64(window), ..Index::default() };
            saver::load(&self.0.index_path).for_each(|it| index.apply(it));
            let is_alone = self.0.state.rewind.get().is_some_and(|it| it.partner().is_none());
            index.provenance = match saver::is_original(&self.0.index_path) {
                Some(false) => Provenance::Copy,
                Some(true) if is_alone => Provenance::OnlyOrigin,
                _ => Provenance::LastRun,
            };
            self.0.state.index.send_replace(index);
        });
    }

    /// The response, and its class if it has a right to more than a stranger's.
    pub(super) async fn get(&self, request: &Request<'_>) -> (Response, Option<Class>) {
        let state = &self.0.state;
        let (_, name) = request.uri.path().rsplit_once('/').unwrap_or_default();
        // These are boxed, so that other requests do not hold room for them.
        if name.starts_with(forwarding::PREFIX)
            && let Some((sealed, class)) =
                Box::pin(forwarding::answer(state, name, async |it| self.get_here(it).await)).await
        {
            return (reply::file(SEALED, NEVER_KEEP, sealed.into()), class);
        }
        request.edge.inspect(|&it| state.edges.lock().note_request(clock::now(), it));
        let own = self.get_here(request).await;
        if own.0.status() != StatusCode::NOT_FOUND || self.0.broadcaster.lock().is_none() {
            return own;
        }
        Box::pin(forwarding::forward(state, request)).await.unwrap_or(own)
    }

    async fn get_here(&self, request: &Request<'_>) -> (Response, Option<Class>) {
        if let Some(replay) = self.0.admission.replay() {
            self.prepare_replay(replay, request.caller.is_after_end).await;
        }
        let path = request.uri.path().strip_prefix(Self::PREFIX).unwrap_or_default();
        let (folder, name) = path.split_once('/').unwrap_or(("", path));
        if name.ends_with(".m3u8") {
            self.0.state.is_asked.store(true, Ordering::Relaxed);
        }
        let promised = Some(if request.caller.is_edge { Class::Edge } else { Class::Leased });
        let answer = match (SegmentPath::parse(path), name.parse()) {
            (Some(path), _) => self
                .guarded_segment(path, request)
                .await
                .map(|(it, is_live)| (it, promised.filter(|_| is_live))),
            (None, Ok(file)) => self.playlist_in(folder, file, request).await.map(|it| {
                // A cache that asks for each player's own must not use up what segments need.
                let is_promised = request.is_in_edge_folder || !request.caller.is_edge;
                (it, promised.filter(|_| is_promised))
            }),
            (None, Err(())) if is_same(folder, &self.0.state.secret.partners_folder()) => {
                let sealed = follower::answer(name, &self.0.state).await.ok_or(Refusal::NOT_FOUND);
                let class =
                    self.0.state.is_copy_promised.load(Ordering::Relaxed).then_some(Class::Edge);
                sealed.map(|it| (reply::file(SEALED, NEVER_KEEP, it.into()), class))
            }
            (None, Err(())) => self.other(folder, request).await.map(|it| (it, None)),
        };
        answer.unwrap_or_else(|refusal| (refusal.into_response(), None))
    }

    async fn other(&self, folder: &str, request: &Request<'_>) -> Result<Response, Refusal> {
        let (shared, &Request { uri, caller, .. }) = (&self.0, request);
        if uri.path() == Self::MASTER || folder.starts_with('p') {
            if let Some(referral) = self.refer(request) {
                return referral;
            }
            let exists =
                || request.segment().is_none_or(|it| self.recipe(it.folder, it.name).is_some());
            let (answer, grant) =
                shared.admission.get(uri, caller, exists).await.ok_or(Refusal::NOT_FOUND)?;
            if grant.is_some_and(|it| !it.is_billed) {
                self.estimate_segment(request);
            }
            return Ok(answer);
        }
        match &shared.low_latency {
            Some(_) if request.needs_lease && uri.path() == Self::PLAYLIST => {
                let why = "its players cannot be counted; use master.m3u8, or give the origin --hls-outside-budget";
                Ok(Refusal::new(StatusCode::FORBIDDEN, "outside-budget", why).into_reportable())
            }
            Some(_) if request.needs_lease => Err(Refusal::NOT_FOUND),
            Some(it) => {
                // Its players have no folders of their own, so this may be another's first.
                if uri.path() == Self::PLAYLIST
                    && request.is_chromiums
                    && !self.is_first_look(request)
                {
                    it.wait_for_segment().await;
                }
                let response = it.get(uri, caller.is_edge).await.unwrap_or_else(refusal);
                if let Some(target) = it.live_target().filter(|_| response.status().is_success()) {
                    shared.state.demand.lock()[0].expect_return(clock::now(), target);
                }
                Ok(response)
            }
            None if uri.path() == Self::PLAYLIST => {
                let why = "this broadcast needs a ticket, and is at master.m3u8?ticket=TICKET";
                Ok(Refusal::new(StatusCode::FORBIDDEN, "ticket-missing", why).into_reportable())
            }
            None => Err(Refusal::NOT_FOUND),
        }
    }

    /// While the other origin broadcasts, a player is sent there. An edge knows both origins, and
    /// its players may not reach either, so it is told only that the playlist is not here.
    fn refer(&self, request: &Request<'_>) -> Option<Result<Response, Refusal>> {
        let (broadcaster, target) = (self.0.broadcaster.lock(), request.uri.path_and_query()?);
        // Some players give up at the first error, so until the takeover they get our copy.
        let (site, _) = broadcaster.as_ref().filter(|(_, follower)| !follower.is_lost())?;
        Some(match request.caller.is_edge {
            true => Err(Refusal::NOT_FOUND),
            false => Ok(reply::redirect(&format!("//{site}{target}"))),
        })
    }

    async fn playlist_in(
        &self,
        folder: &str,
        file: File,
        request: &Request<'_>,
    ) -> Result<Response, Refusal> {
        let has_told =
            || self.0.broadcaster.lock().as_ref().is_none_or(|(_, it)| !it.is_calling_first());
        let _ = once(has_told).await;
        if let Some(referral) = self.refer(request) {
            return referral;
        }
        let is_shared = request.is_in_edge_folder;
        if !is_shared {
            self.0.admission.admit(folder, file, request.caller).await?;
        }
        let is_first = if is_shared {
            request.uri.query() == Some("first")
        } else {
            self.is_first_look(request)
        };
        let withheld = if is_first { WITHHELD_SEGMENTS } else { 0 };
        let is_undated = request.is_undated || (is_shared && request.uri.query().is_some());
        let had = listing::cached_piece(file, request.cached_tag);
        self.defer_if_behind(file, &had)?;
        listing::note_request(&self.0.state, file, &had);
        let (look, asked) = (Look { withheld, is_undated }, clock::wall());
        let mut index = self.0.state.index.subscribe();
        let made = async {
            self.fill_window(file).await;
            loop {
                let is_over = self.update_replay(file, request.caller).await?;
                listing::wait_for_follower(&self.0.state, file).await;
                let Some(playlist) = self.playlist(file, look, is_over, |it| it.is_current)? else {
                    index.changed().await.map_err(|_| Refusal::NOT_FOUND)?;
                    continue;
                };
                // The index may have been copied meanwhile from an origin that is behind. See journal 3901.
                self.defer_if_behind(file, &had)?;
                if !listing::jump_if_behind(&self.0.state, &had) {
                    return Ok::<_, Refusal>(playlist);
                }
            }
        };
        // Players give up for good on a first error, so one that comes too early is kept waiting.
        let playlist = match (timeout(HOLD, made).await, file) {
            (Ok(made), _) => Some(made?),
            // Our nginx does better by repeating the last that it had.
            (_, File::Playlist { track, target, is_replay: false, .. }) if !is_shared => {
                let is_fit = |it: &Index| it.may_be_repeated(asked, self.0.pair.is_some());
                let repeated = self.playlist(file, look, false, is_fit)?;
                let empty = playlist::write_empty(&self.0.state.index.borrow(), track, target);
                // No video has come, so this may be a break.
                listing::settle(&self.0.state);
                repeated.or(empty.map(Playlist::new))
            }
            _ => None,
        };
        let mut playlist = playlist.ok_or(PlayerRefusal::OffAir)?;
        if let File::Master { .. } = file
            && let Some(site) = self.backup_for(request)
        {
            let folder = format!("//{site}{}{}{folder}", self.0.path, Self::PREFIX);
            playlist = Playlist::new(master::with_backup(playlist.text(), &folder));
        }
        Ok(playlist.into_response(request.takes_gzip || is_shared, is_shared))
    }

    /// Refuses a cache that has `had` more than the index, while the numbers are the other origin's to give.
    fn defer_if_behind(&self, file: File, had: &Cursor) -> Result<(), Refusal> {
        let is_following = self.0.broadcaster.lock().is_some();
        if listing::is_behind(&self.0.state, had)
            && (is_following || (self.0.pair.is_some() && listing::defers_end(&self.0.state, file)))
        {
            return Err(Refusal::NOT_FOUND);
        }
        Ok(())
    }

    /// The origin that stands by, if the player has no edge to turn to that for it, and can do so itself.
    fn backup_for(&self, request: &Request<'_>) -> Option<&str> {
        let pair =
            self.0.pair.as_ref().filter(|_| request.takes_backup && !request.caller.is_edge)?;
        self.0.state.handover.lock().follower(clock::now())?;
        let own = self.0.state.segments.newest()[0]?.epoch;
        Some(&pair[usize::from(!own.is_standby())])
    }

    fn is_first_look(&self, &Request { uri, caller, is_chromiums, .. }: &Request<'_>) -> bool {
        is_chromiums && self.0.first_looks.lock().note(clock::now(), caller.address, uri.path())
    }

    /// Gives a newcomer to a live stream all that the log holds, if that can be read soon.
    async fn fill_window(&self, file: File) {
        if let (File::Master { .. }, Some(rewind)) = (file, self.0.state.rewind.get())
            && rewind.archive().is_loaded()
            && !(rewind.archive().is_over() || rewind.is_behind())
            && self.0.broadcaster.lock().is_none()
            // An empty index may be about to get the other origin's.
            && (rewind.partner().is_none() || self.0.state.index.borrow().is_current)
        {
            let _ = timeout(REPLAY_WAIT, self.0.backfill.run_once(&self.0.state, rewind.archive()))
                .await;
        }
    }

    /// Returns whether `file` may be of the replay, once that has all that the log holds.
    async fn update_replay(&self, file: File, caller: Caller) -> Result<bool, Refusal> {
        let is_wanted =
            matches!(file, File::Master { .. } | File::Playlist { is_replay: true, .. });
        let has_replay = |it: &&Rewind| it.archive().is_over() && it.check_offered().is_ok();
        let Some(rewind) = self.0.state.rewind.get().filter(|it| is_wanted && has_replay(it))
        else {
            return Ok(false);
        };
        // A player fetches a finished playlist only once, so it must not be given a part.
        let _ = timeout(REPLAY_WAIT, once(|| rewind.is_ready())).await;
        let is_held = || rewind.archive().is_loaded() && !rewind.is_behind();
        let update = self.0.replay.update(&self.0.state, rewind.archive(), rewind.partner());
        let is_whole = timeout(REPLAY_WAIT, once(is_held)).await.is_ok()
            && timeout(REPLAY_WAIT, update).await == Ok(true);
        match rewind.partner() {
            _ if is_whole => Ok(true),
            Some(_) if caller.is_edge => Err(Refusal::NOT_FOUND),
            _ => Err(PlayerRefusal::Busy.into()),
        }
    }

    /// There is none of a live index unless that `is_fit` to be served.
    fn playlist(
        &self,
        file: File,
        look: Look,
        is_over: bool,
        is_fit: impl Fn(&Index) -> bool,
    ) -> Result<Option<Playlist>, Refusal> {
        let (state, mut made) = (&self.0.state, self.0.playlists.lock());
        let (replay, live) = (self.0.replay.listing.lock(), state.index.borrow());
        let index = match file {
            File::Master { .. } if is_over && replay.is_offered => &replay.index,
            File::Playlist { is_replay: true, .. } if is_over => &replay.index,
            File::Playlist { is_replay: true, .. } => return Err(Refusal::NOT_FOUND),
            _ => &*live,
        };
        if index.timelines[0].heading.is_unsupported {
            let why =
                "there is no HLS of fragmented MP4 that is encrypted, or is not H.264 and AAC";
            return Err(Refusal::new(StatusCode::NOT_IMPLEMENTED, "unsupported", why));
        }
        // An index that was only read from disk may be behind what players have had from the other origin.
        if !is_fit(index) && !index.timelines[0].heading.is_ended {
            return Ok(None);
        }
        let (track, target, joined) = match file {
            File::Playlist { track, target, edition, .. } => {
                (track, target, index.edition.class_of(edition))
            }
            File::Master { left_out } => {
                return Ok(master::write(index, left_out).map(Playlist::new));
            }
            File::Segment { .. } => return Err(Refusal::NOT_FOUND),
        };
        if !index.timelines.iter().any(|it| it.languages().has(track.content)) {
            return Err(Refusal::NOT_FOUND);
        }
        let rendition = usize::from(track.rendition);
        let file = File::Playlist { track, target, is_replay: index.is_replay, edition: joined };
        let Timeline { pieces, heading } = &index.timelines[rendition];
        let begins_s =
            state.rewind.get().filter(|_| heading.is_ended).map(|it| it.archive().begins_s());
        let version = (
            index.cursor()[rendition],
            pieces.len(),
            heading.is_ended,
            replay.revision,
            begins_s,
            index.edition.id,
        );
        if made.get(&(file, look)).is_none_or(|(its, _)| *its != version) {
            let Some(text) = playlist::write(
                index,
                (&state.secret, |it| state.holds(it)),
                track,
                (target, look.withheld, joined),
                self.0.is_paid,
            ) else {
                return Ok(None);
            };
            let newest = if index.is_replay {
                None
            } else {
                state.handover.lock().note_served(index, rendition)
            };
            drop((live, replay));
            if made.len() >= MOST_PLAYLISTS {
                made.clear();
            }
            let playlist = Playlist::new(look.at(text)).tagged(newest.map(follower::write_place));
            made.insert((file, look), (version, playlist));
        }
        Ok(Some(made[&(file, look)].1.clone()))
    }

    /// The same as [`Self::segment`], if the caller may have it at this `path`. See journal 1910.
    async fn guarded_segment(
        &self,
        path: SegmentPath<'_>,
        request: &Request<'_>,
    ) -> Result<(Response, bool), Refusal> {
        match path.player {
            _ if request.is_in_edge_folder => {}
            None if !self.0.is_paid || request.is_from_plain_cache => {}
            None => return Err(PlayerRefusal::Ticket(Denial::Missing).into()),
            Some(player) => {
                if let Some(referral) = self.refer(request) {
                    return Ok((referral?, false));
                }
                let exists = || self.recipe(path.folder, path.name).is_some();
                let grant = self.0.admission.admit(player, path.file(), request.caller).await;
                let grant = grant.map_err(|it| it.unless_missing(exists))?;
                if !grant.is_billed {
                    self.estimate_segment(request);
                }
                if request.is_from_plain_cache {
                    let shared = format!("../../{}/{}", path.folder, path.file());
                    return Ok((reply::redirect(&shared), false));
                }
            }
        }
        self.segment(path.folder, path.name, request).await
    }

    /// Adds to the edge's estimate the segment that a player with no lease has been let fetch there.
    fn estimate_segment(&self, request: &Request<'_>) {
        if let Some(recipe) = request.segment().and_then(|it| self.recipe(it.folder, it.name))
            && let Some(rewind) = self.0.state.rewind.get().filter(|_| request.caller.is_edge)
        {
            rewind.note_segment_at_edge(recipe.generations(), recipe.share());
        }
    }

    /// The response, and whether it is live video.
    async fn segment(
        &self,
        folder: &str,
        name: (Track, u64, u8),
        &Request { uri, caller, .. }: &Request<'_>,
    ) -> Result<(Response, bool), Refusal> {
        let (state, track) = (&self.0.state, name.0);
        let (media_type, nothing) = match track.content {
            Content::Subtitles(_) => ("text/vtt", "WEBVTT\n\n"),
            _ => ("video/mp2t", ""),
        };
        if folder == playlist::PLACEHOLDER_FOLDER && matches!(name, (_, 1..=PLACEHOLDERS, 0)) {
            return Ok((reply::file(media_type, SEGMENT_LIFETIME, nothing.into()), false));
        }
        let rewind = state.rewind.get();
        if let (Some(rewind), (.., 0)) = (rewind, name) {
            once(|| rewind.archive().is_loaded()).await.map_err(|_| PlayerRefusal::Busy)?;
        }
        let recipe = self.recipe(folder, name).ok_or(Refusal::NOT_FOUND)?;
        // Our nginx then asks on other connections, where waiting for the log holds up no live segment.
        if uri.query() == Some("live") && rewind.is_some() && !state.segments.is_live(&recipe) {
            return Ok((refusal(StatusCode::GONE), false));
        }
        let made = state.segments.get(recipe, rewind).await;
        let (body, is_live) = made.map_err(|why| match why {
            rewind::Refusal::Busy => PlayerRefusal::Busy.into(),
            _ => Refusal::NOT_FOUND,
        })?;
        if is_live {
            state.demand.lock()[usize::from(track.rendition)]
                .note(caller.is_edge && track.has_picture());
        }
        let lifetime = if rewind.is_some() { OLD_SEGMENT_LIFETIME } else { SEGMENT_LIFETIME };
        Ok((reply::file(media_type, lifetime, body), is_live))
    }

    fn recipe(&self, folder: &str, (track, first, count): (Track, u64, u8)) -> Option<Recipe> {
        let (state, Track { rendition, content, silence }) = (&self.0.state, track);
        let is_its = |epoch: &Epoch| {
            let numbers = Secret::folder_numbers(*epoch, content, (first, count));
            epoch.rendition == rendition && is_same(folder, &state.secret.segment_folder(numbers))
        };
        let (epoch, (keyframe, seqs)) = if count == 0 {
            let listed = state.index.borrow().pieces.epochs().find(is_its);
            let epoch =
                listed.or_else(|| state.rewind.get()?.archive().index().epochs().find(is_its))?;
            (epoch, generations_in(first)?)
        } else {
            let index = state.index.borrow();
            let mut segments = index.pieces.segments(rendition, (first, count.into()));
            let [piece, last] = segments.find(|[it, _]| is_its(&it.epoch()))?;
            (piece.epoch(), (piece.keyframe, piece.seqs.start..last.seqs.end))
        };
        let timeline = &state.index.borrow().timelines[usize::from(rendition)];
        let is_cut_short = count == 0 && first & names::CUT_SHORT != 0;
        Some(Recipe {
            epoch,
            keyframe,
            seqs,
            is_cut_short,
            tracks: Tracks::of(content, silence, &timeline.languages()),
        })
    }
}
