//! HLS from the origin, for screens that can run no peer. See `docs/spec/hls-output.md`.
//!
//! ```text
//! what this origin signs ─▶ writer: cutter, numbering ─▶ cuts in manifests ─▶ both origins' logs
//! a log ─▶ pieces ─┬▶ live ─▶ listing ─▶ edition ─┬▶ playlists: master, playlist
//!                  ├▶ recut ─▶ story ─────────────┘
//!                  └▶ segments                          player ─▶ admission ─▶ the role
//! ```

mod admission;
mod authority;
mod cutter;
mod edition;
mod idle;
mod index;
mod language_codes;
mod languages;
mod lessor;
mod listing;
mod live;
mod look;
mod low_latency;
mod master;
mod names;
mod newcomers;
mod numbering;
mod packager;
#[cfg(test)]
mod pair_tests;
mod pieces;
mod playlist;
mod playlists;
mod recut;
mod reply;
mod request;
#[cfg(test)]
#[path = "../../node/src/samples.rs"]
#[allow(dead_code, reason = "each crate's tests use different parts")]
mod samples;
mod segments;
mod signpost;
mod stand_ins;
mod standing;
mod state;
mod story;
#[cfg(test)]
mod tests;
mod tracks;
mod waiting_room;
mod witness;
mod writer;

use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hyper::StatusCode;
use parking_lot::Mutex;
use swarmcast_node::Class;
use swarmcast_proto::wire::Denial;
use swarmcast_proto::{PlayerRefusal, SigningKey, StreamUrl};
use tokio::time::{Instant, sleep, timeout};

pub use self::admission::Caller;
pub use self::admission::{AdmissionSecret, HlsAdmission, PASSWORD_HEADER};
pub use self::authority::HlsAuthority;
use self::index::Tag;
use self::lessor::{Lessor, Question};
use self::look::{FirstLooks, Look};
use self::low_latency::LowLatency;
use self::names::{Content, File, Secret, SegmentName, SegmentPath};
use self::numbering::PLACEHOLDERS;
pub use self::packager::HlsPackager;
use self::pieces::TARGETS;
use self::playlists::{POLL_INTERVAL, Playlists, Wish};
use self::reply::{HOLD, Playlist, Refusal, SEGMENT_LIFETIME};
pub use self::request::Request;
use self::segments::{Recipe, Segments};
pub use self::signpost::Signpost;
use self::state::State;
use self::waiting_room::WaitingRoom;
use swarmcast_http::Response;
use swarmcast_http::refusal::{NEVER_KEEP, refusal};
use swarmcast_http::slow_work::once;
use swarmcast_node::{Egress, clock, fresh_seed};
use swarmcast_store::log::PastWatch;
use swarmcast_store::rewind::{self, Rewind};
use swarmcast_store::{Seal, log};

/// How long our nginx is kept waiting for a live playlist, or for word of a player, if there are two origins.
/// After 0.5 s it turns to the other. See journal 4600.
const SHORT_HOLD: Duration = Duration::from_millis(150);
/// The same for a segment, for which it waits 1 s.
const SEGMENT_HOLD: Duration = Duration::from_millis(500);

/// For a segment that players can go back to.
const OLD_SEGMENT_LIFETIME: &str = "public, max-age=0, s-maxage=21600";

/// One stream as HLS. Clones share it.
#[derive(Clone)]
pub struct Hls(Arc<Shared>);

struct Shared {
    state: Arc<State>,
    authority: HlsAuthority,
    /// What comes before `/hls/` in its paths.
    path: String,
    /// The origin's `HOST:PORT` and the standby's, as viewers know them.
    pair: Option<[String; 2]>,
    first_looks: Mutex<FirstLooks>,
    playlists: Playlists,
    segments: Segments,
    admission: HlsAdmission,
    lessor: Lessor,
    waiting_room: WaitingRoom,
    /// A paid stream has none.
    low_latency: Option<LowLatency>,
}

/// Completes once new video has come for long enough that a newcomer would begin in it, or the stream is removed.
async fn until_players_can_start(stream: Weak<Shared>) {
    let (began, step) = (clock::now(), Duration::from_millis(250));
    while stream.upgrade().is_some_and(|it| !it.state.standing.lock().has_had_video_since(began)) {
        sleep(step).await;
    }
    sleep(Duration::from_secs(3 * TARGETS[0])).await;
}

impl Hls {
    /// The path of the low-latency playlist, which has the best rendition of a free stream.
    pub const PLAYLIST: &str = swarmcast_proto::edge::HLS_PLAYLIST;
    /// The path at which players join.
    pub const MASTER: &str = swarmcast_proto::edge::HLS_MASTER;
    /// What every path of HLS begins with.
    pub const PREFIX: &str = "/hls/";
    /// See [`Request::is_in_edge_folder`].
    pub const EDGE_FOLDER: &str = "/hls/shared/";

    /// For the stream with this `link` and `key`, whose log is in `folder`. `copy` says whether that is whole.
    pub fn new(
        link: &StreamUrl,
        key: &SigningKey,
        authority: HlsAuthority,
        folder: &Path,
        copy: PastWatch,
    ) -> Self {
        let secret = Secret::new(key, link.paid);
        Self(Arc::new(Shared {
            state: Arc::new(State::new(link.stream, secret, link.paid, folder.into(), copy)),
            admission: HlsAdmission::new(authority.admission),
            lessor: Lessor::new(secret.seal()),
            authority,
            path: link.name.as_ref().map_or(String::new(), |it| format!("/{it}")),
            pair: link.standby.clone().map(|it| [link.origin.clone(), it]),
            first_looks: Mutex::default(),
            playlists: Playlists::default(),
            segments: Segments::default(),
            waiting_room: WaitingRoom::default(),
            low_latency: (!link.paid).then(LowLatency::default),
        }))
    }

    /// Whether a request shows the password that only our nginx has.
    pub fn has_password(&self, headers: &hyper::HeaderMap) -> bool {
        admission::shows(headers, || self.0.authority.password())
    }

    /// Whether a player has needed an origin to run since the last call. A cache keeps to its last yes only for a while.
    pub fn take_want(&self) -> bool {
        self.0.admission.take_want()
    }

    /// Gives players the window of `rewind`, and the replay. Call it before any origin runs.
    pub fn set_rewind(&self, rewind: Rewind) {
        self.0.admission.offer_replay(rewind.clone());
        self.0.state.set_rewind(rewind);
    }

    /// The response, and its class if it has a right to more than a stranger's.
    pub async fn get(&self, request: &Request<'_>) -> (Response, Option<Class>) {
        let path = request.uri.path().strip_prefix(Self::PREFIX).unwrap_or_default();
        let (folder, name) = path.split_once('/').unwrap_or(("", path));
        // The edge asks the other server next, and must not wait for this one's copy at each step.
        let is_outlasted = || self.0.state.archive().is_outlasted();
        if request.caller.is_edge && is_outlasted() != Some(false) {
            let _ = once(|| is_outlasted().is_some()).await;
            if is_outlasted() == Some(true) {
                return (Refusal::NOT_FOUND.into_response(), None);
            }
        }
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
            (None, Err(())) if folder == lessor::FOLDER => {
                // Boxed, so that other requests do not hold room for it.
                let sealed =
                    Box::pin(self.0.lessor.answer(name, async |it| self.decide(it).await)).await;
                let reply =
                    |it: Vec<u8>| reply::file("application/octet-stream", NEVER_KEEP, it.into());
                sealed.map(|it| (reply(it), Some(Class::Edge))).ok_or(Refusal::NOT_FOUND)
            }
            (None, Err(())) => {
                let patience = if request.is_hurried { SHORT_HOLD } else { Duration::MAX };
                let answer = timeout(patience, self.other(folder, request)).await;
                answer.unwrap_or(Err(Refusal::NOT_FOUND)).map(|it| (it, None))
            }
        };
        answer.unwrap_or_else(|refusal| (refusal.into_response(), None))
    }

    async fn other(&self, folder: &str, request: &Request<'_>) -> Result<Response, Refusal> {
        let (shared, &Request { uri, caller, .. }) = (&self.0, request);
        let off_air = Refusal::from(PlayerRefusal::OffAir);
        if uri.path() == Self::MASTER || folder.starts_with('p') {
            let target = uri.path_and_query().ok_or(Refusal::NOT_FOUND)?.to_string();
            let answer = match self.refer(request, &target).await {
                Some(referral) => referral,
                None => self.decide(Question { target, caller }).await.ok_or(Refusal::NOT_FOUND),
            }?;
            let is_early = !caller.is_after_end && off_air.is_in(&answer);
            let waits = is_early && request.is_exoplayers;
            return Ok(if waits { reply::redirect(waiting_room::FILE) } else { answer });
        }
        if uri.path().strip_prefix(Self::PREFIX) == Some(waiting_room::FILE) {
            let is_over = until_players_can_start(Arc::downgrade(shared));
            return shared.waiting_room.enter(caller.address, is_over).ok_or(off_air);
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

    /// Answers a join, or a cache's question about a player.
    async fn decide(&self, Question { target, caller }: Question) -> Option<Response> {
        let uri: hyper::Uri = target.parse().ok()?;
        let path = uri.path().strip_prefix(Self::PREFIX)?.trim_end_matches(admission::QUESTION);
        let recipe = match SegmentPath::parse(path) {
            Some(path) => Some(self.recipe(path, caller).await),
            None => None,
        };
        let exists = || recipe.as_ref().is_none_or(|it| it.is_ok());
        let (answer, grant) = self.0.admission.get(&uri, caller, exists).await?;
        if let Some(Ok(recipe)) = recipe.filter(|_| grant.is_some_and(|it| !it.is_billed)) {
            self.estimate_segment(&recipe, caller);
        }
        Some(answer)
    }

    /// The answer to a `request` that needs a lease, while the other origin holds those. A player is sent
    /// there. For a cache that may not reach it, we ask it for this `target`.
    async fn refer(
        &self,
        request: &Request<'_>,
        target: &str,
    ) -> Option<Result<Response, Refusal>> {
        let (site, is_current) = {
            let standing = self.0.state.standing.lock();
            (standing.lessor(clock::now())?.to_owned(), standing.is_current(clock::now()))
        };
        if !request.caller.is_edge {
            return Some(Ok(reply::redirect(&format!(
                "//{site}{}",
                request.uri.path_and_query()?
            ))));
        }
        if !(is_current && (request.is_from_plain_cache || request.is_last_resort)) {
            return Some(Err(Refusal::NOT_FOUND));
        }
        let question = Question { target: target.into(), caller: request.caller };
        Some(Box::pin(self.0.lessor.ask(&site, &question)).await.ok_or(Refusal::NOT_FOUND))
    }

    /// Whether the player whose `folder` this is may have a `file` in it. It may be sent to the other origin instead.
    async fn admit(
        &self,
        folder: &str,
        file: File,
        request: &Request<'_>,
    ) -> Result<Option<Response>, Refusal> {
        match self
            .refer(request, &format!("{}{}", request.uri.path(), admission::QUESTION))
            .await
            .transpose()?
        {
            Some(answer) if answer.status().is_success() => return Ok(None),
            Some(answer) if answer.status().is_redirection() => return Ok(Some(answer)),
            Some(answer) => return Err(Refusal::of_verdict(&answer)),
            None => {}
        }
        let recipe = match request.segment() {
            Some(path) => Some(self.recipe(path, request.caller).await),
            None => None,
        };
        let grant = self.0.admission.admit(folder, file, request.caller).await;
        let grant = grant
            .map_err(|it| it.unless_missing(|| recipe.as_ref().is_none_or(|it| it.is_ok())))?;
        if let Some(Ok(recipe)) = recipe.filter(|_| !grant.is_billed) {
            self.estimate_segment(&recipe, request.caller);
        }
        Ok(None)
    }

    async fn playlist_in(
        &self,
        folder: &str,
        file: File,
        request: &Request<'_>,
    ) -> Result<Response, Refusal> {
        let (state, is_shared) = (&self.0.state, request.is_in_edge_folder);
        if !is_shared && let Some(referral) = self.admit(folder, file, request).await? {
            return Ok(referral);
        }
        let look = match file {
            File::Master { .. } => Look::Plain,
            _ if is_shared => Look::named(request.uri.query()),
            _ if self.is_first_look(request) => Look::First,
            _ if request.is_undated => Look::Undated,
            _ if request.is_exoplayers => Look::Filled,
            _ if request.is_vlcs => Look::Cushioned,
            _ => Look::Plain,
        };
        let is_replay = matches!(file, File::Playlist { is_replay: true, .. });
        let look = if is_replay && matches!(look, Look::Filled | Look::Cushioned) {
            Look::Plain
        } else {
            look
        };
        let has_other_origin = self.0.pair.is_some() && request.caller.is_edge;
        let mut wish = Wish {
            file,
            look,
            patience: HOLD,
            is_shared,
            had: None,
            is_after_end: request.caller.is_after_end,
            has_other_origin,
        };
        if let File::Playlist { track, .. } = file {
            wish.patience =
                if is_shared && has_other_origin && !is_replay { SHORT_HOLD } else { HOLD };
            wish.had = request.cached_tag.and_then(|it| Tag::parse(it, track, look));
            state.standing.lock().has_players |= !is_replay;
        }
        let answer = self.0.playlists.get(state, wish).await;
        if let File::Playlist { track, target, .. } = file
            && !answer.as_ref().is_ok_and(Playlist::is_finished)
        {
            state.demand.lock()[usize::from(track.rendition)]
                .expect_return(clock::now(), TARGETS[target]);
        }
        let mut playlist = answer?;
        if let File::Master { .. } = file
            && let Some(site) = self.backup_for(request)
        {
            let folder = format!("//{site}{}{}{folder}", self.0.path, Self::PREFIX);
            playlist = Playlist::new(master::with_backup(playlist.text(), &folder));
        }
        Ok(playlist.into_response(request.takes_gzip || is_shared, is_shared))
    }

    /// The origin that stands by, if the player has no edge to turn to that for it, and can do so itself.
    fn backup_for(&self, request: &Request<'_>) -> Option<&str> {
        let pair =
            self.0.pair.as_ref().filter(|_| request.takes_backup && !request.caller.is_edge)?;
        self.0
            .state
            .standing
            .lock()
            .has_backup()
            .then(|| &pair[usize::from(!request.is_at_standby)][..])
    }

    fn is_first_look(&self, &Request { uri, caller, is_chromiums, .. }: &Request<'_>) -> bool {
        is_chromiums && self.0.first_looks.lock().note(clock::now(), caller.address, uri.path())
    }

    /// The same as [`Self::segment`], if the caller may have it at this `path`. See journal 1910.
    async fn guarded_segment(
        &self,
        path: SegmentPath<'_>,
        request: &Request<'_>,
    ) -> Result<(Response, bool), Refusal> {
        match path.player {
            _ if request.is_in_edge_folder => {}
            None if !self.0.state.is_paid || request.is_from_plain_cache => {}
            None => return Err(PlayerRefusal::Ticket(Denial::Missing).into()),
            Some(player) => {
                if let Some(referral) = self.admit(player, path.file(), request).await? {
                    return Ok((referral, false));
                }
                if request.is_from_plain_cache {
                    let shared = format!("../../{}/{}", path.folder, path.file());
                    return Ok((reply::redirect(&shared), false));
                }
            }
        }
        self.segment(path, request).await
    }

    /// Adds to the edge's estimate a segment that a player with no lease has been let fetch there.
    fn estimate_segment(&self, recipe: &Recipe, caller: Caller) {
        if let Some(rewind) = self.0.state.rewind.get().filter(|_| caller.is_edge) {
            rewind.note_segment_at_edge(recipe.generations(), recipe.share());
        }
    }

    /// The response, and whether it is live video.
    async fn segment(
        &self,
        path: SegmentPath<'_>,
        request: &Request<'_>,
    ) -> Result<(Response, bool), Refusal> {
        let (state, SegmentPath { folder, track, name, .. }) = (&self.0.state, path);
        let (media_type, nothing) = match track.content {
            Content::Subtitles(_) => ("text/vtt", "WEBVTT\n\n"),
            _ => ("video/mp2t", ""),
        };
        if folder == playlist::PLACEHOLDER_FOLDER
            && matches!(name, SegmentName { first: 1..=PLACEHOLDERS, count: 0 })
        {
            return Ok((reply::file(media_type, SEGMENT_LIFETIME, nothing.into()), false));
        }
        let (recipe, archive) = (self.recipe(path, request.caller).await?, state.archive().clone());
        let is_live = recipe.is_recent && state.standing.lock().is_on_air;
        let made = match state.rewind.get() {
            _ if is_live => self.0.segments.get(recipe, archive).await,
            // Our nginx then asks on other connections, where waiting its turn holds up no live segment.
            Some(_) if request.uri.query() == Some("live") => {
                return Ok((refusal(StatusCode::GONE), false));
            }
            Some(rewind) => recipe.make_in_turn(rewind).await,
            None => Err(rewind::Refusal::NotHere),
        };
        let body = made.map_err(|why| match why {
            rewind::Refusal::Busy => PlayerRefusal::Busy.into(),
            _ => Refusal::NOT_FOUND,
        })?;
        if is_live && request.caller.is_edge && track.has_picture() {
            state.demand.lock()[usize::from(track.rendition)].note_fill();
        }
        let lifetime =
            if state.rewind.get().is_some() { OLD_SEGMENT_LIFETIME } else { SEGMENT_LIFETIME };
        Ok((reply::file(media_type, lifetime, body), is_live))
    }

    async fn recipe(&self, path: SegmentPath<'_>, caller: Caller) -> Result<Recipe, Refusal> {
        let (state, playlists) = (&self.0.state, &self.0.playlists);
        once(|| state.archive().is_loaded()).await.map_err(|_| PlayerRefusal::Busy)?;
        let deadline = Instant::now() + if caller.is_edge { SEGMENT_HOLD } else { HOLD };
        loop {
            let listing = playlists.listings.current(state, caller.is_after_end).await;
            let listing = &listing.ok_or(PlayerRefusal::Busy)?;
            match Recipe::find(state, listing, path) {
                Some(recipe) => return Ok(recipe),
                // The other origin has listed it, and we are about to copy it or to cut it ourselves.
                None if Instant::now() < deadline && Recipe::is_coming(state, listing, path) => {
                    sleep(POLL_INTERVAL).await
                }
                None => return Err(Refusal::NOT_FOUND),
            }
        }
    }
}
