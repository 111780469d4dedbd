//! Lets HLS players in, at an origin or a separate tracker. The role decides, on its own thread.
//! See journal 1422.

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use hyper::{HeaderMap, StatusCode, Uri};
use parking_lot::Mutex;
use swarmcast_node::clock;
use swarmcast_proto::edge::Server;
use swarmcast_proto::{PlayerGrant, PlayerRefusal, PlayerRequest, PlayerStage, Ticket, TimeDelta};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::master::ENOUGH_TO_START;
use super::names::{File, is_same};
use super::newcomers::{Answer, FULL, Newcomers};
use super::reply::{self, Refusal};
use crate::rewind::Rewind;
use swarmcast_http::Response;
use swarmcast_http::slow_work::{CHECKERS, apart, once, once_counted};

/// Requests that may wait for the role.
const MOST_WAITING: usize = 1_024;
const PATIENCE: Duration = Duration::from_secs(2);
/// Time for an origin to restart, in which its cache goes on letting players in.
const RESTART_S: u32 = 30;
/// Some players give up at the first refusal. So one that is playing is tried so many more times, and so far apart.
const RETRIES: (usize, Duration) = (4, Duration::from_millis(500));
/// Follows a playlist's name when a cache asks only whether a player may have it.
pub(super) const QUESTION: &str = ".allowed";
/// The header in which our nginx shows a tracker or an origin its password.
pub const PASSWORD_HEADER: &str = "swarmcast-hls-key";

/// What an origin shares with its trackers so that they can admit players. It opens no video.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct AdmissionSecret(pub [u8; 32]);

impl AdmissionSecret {
    /// By this a tracker knows the broadcaster's cache, and so believes it about a player's address.
    pub fn password(&self) -> String {
        hex::encode(&blake3::derive_key("swarmcast hls password", &self.0)[..16])
    }

    /// The folder of a player's own playlists, less its ticket.
    fn folder(&self, session: u64, rendition: u8) -> String {
        let name = format!("p{session:016x}{rendition:x}");
        let tag = blake3::keyed_hash(&self.0, name.as_bytes());
        name + &hex::encode(&tag.as_bytes()[..8])
    }
}

pub(super) fn shows(headers: &HeaderMap, password: impl FnOnce() -> String) -> bool {
    let shown = headers.get(PASSWORD_HEADER).and_then(|it| it.to_str().ok());
    shown.is_some_and(|it| is_same(it, &password()))
}

/// Who is asking.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Caller {
    /// The player's, even behind the edge.
    pub address: IpAddr,
    /// It has come through the edge.
    pub is_edge: bool,
    /// It has called a separate tracker, and after a 404 will try the others, and then the origins.
    pub is_at_tracker: bool,
    /// It has come after the end of the broadcast.
    pub is_after_end: bool,
}

#[derive(Default)]
struct State {
    secret: Option<AdmissionSecret>,
    /// The role's, while it runs.
    waker: Option<Waker>,
    /// It decides while no role runs.
    replay: Option<Rewind>,
    waiting: Vec<(PlayerRequest, oneshot::Sender<Answer>)>,
    newcomers: Newcomers,
    lull: Lull,
    /// A player that was let in has found no role running.
    is_wanted: bool,
}

/// The sessions that were let in to the window while no video came. It lasts until the log grows.
#[derive(Default)]
struct Lull {
    log_end: Option<TimeDelta>,
    sessions: HashSet<u64>,
}

impl Lull {
    fn add(&mut self, log_end: Option<TimeDelta>, session: u64) {
        if self.log_end != log_end {
            *self = Self { log_end, ..Self::default() };
        }
        self.sessions.insert(session);
    }

    fn has(&self, log_end: Option<TimeDelta>, session: u64) -> bool {
        self.log_end == log_end && self.sessions.contains(&session)
    }
}

/// Carries players' requests from a gateway's threads to a role. Clones share it.
#[derive(Clone, Default)]
pub struct HlsAdmission(Arc<Mutex<State>>);

impl HlsAdmission {
    /// An origin's, which knows its players before any role runs.
    pub(super) fn new(secret: AdmissionSecret) -> Self {
        Self(Arc::new(Mutex::new(State { secret: Some(secret), ..State::default() })))
    }

    /// From now on requests wait for [`Self::answer`], whose thread `waker` wakes.
    pub fn open(&self, secret: AdmissionSecret, waker: Waker) {
        let state = &mut *self.0.lock();
        (state.secret, state.waker) = (Some(secret), Some(waker));
    }

    pub(super) fn offer_replay(&self, replay: Rewind) {
        self.0.lock().replay = Some(replay);
    }

    /// What decides now, if that is no role.
    pub(super) fn replay(&self) -> Option<Rewind> {
        let state = self.0.lock();
        state.replay.clone().filter(|_| state.waker.is_none())
    }

    pub(super) fn take_want(&self) -> bool {
        std::mem::take(&mut self.0.lock().is_wanted)
    }

    pub(super) fn close(&self) {
        let state = &mut *self.0.lock();
        (state.waker, state.waiting, state.newcomers) = Default::default();
    }

    /// Answers those that wait. Call it at every tick, and when woken.
    pub fn answer(&self, decide: impl FnMut(&PlayerRequest) -> Answer) {
        let (waiting, mut newcomers) = {
            let state = &mut *self.0.lock();
            (std::mem::take(&mut state.waiting), std::mem::take(&mut state.newcomers))
        };
        newcomers.answer(clock::now(), waiting, decide);
        self.0.lock().newcomers = newcomers;
    }

    /// Whether a request shows the password that only our nginx has.
    pub fn has_password(&self, headers: &HeaderMap) -> bool {
        self.secret().is_ok_and(|it| shows(headers, || it.password()))
    }

    fn secret(&self) -> Result<AdmissionSecret, Refusal> {
        self.0.lock().secret.ok_or(PlayerRefusal::OffAir.into())
    }

    /// Answers what needs no video, or returns `None`. A yes to a question comes with its grant.
    /// Only an origin can tell whether the file in question `exists`.
    pub async fn get(
        &self,
        uri: &Uri,
        caller: Caller,
        exists: impl FnOnce() -> bool,
    ) -> Option<(Response, Option<PlayerGrant>)> {
        let off_air = Refusal::from(PlayerRefusal::OffAir);
        if uri.path() == swarmcast_proto::edge::HLS_MASTER {
            return match self.join(uri.query(), caller).await {
                Err(refusal) if caller.is_at_tracker && refusal == off_air => None,
                answer => Some((answer.unwrap_or_else(Refusal::into_response), None)),
            };
        }
        // If a tracker dies, the cache can ask an origin.
        let grace_s = if caller.is_at_tracker { 0 } else { RESTART_S };
        let full = Refusal::from(PlayerRefusal::Full(Server::Edge));
        let (folder, file) =
            uri.path().strip_prefix("/hls/")?.strip_suffix(QUESTION)?.split_once('/')?;
        // A segment has a folder of its own inside the player's.
        let file = file.rsplit('/').next()?;
        let refusal = match self.admit(folder, file.parse().ok()?, caller).await {
            Ok(grant) if !grant.is_billed => {
                return Some((reply::allowed_once(grace_s), Some(grant)));
            }
            Ok(grant) => return Some((reply::allowed(grant.lasts, grace_s), Some(grant))),
            // The cache then asks another server, or keeps to its last answer.
            Err(refusal) if refusal == off_air => Refusal::NOT_FOUND.into_response(),
            // Its lease may be with the server that was asked while this one was a spare, or was down.
            Err(refusal) if caller.is_at_tracker && refusal == full => {
                Refusal::NOT_FOUND.into_response()
            }
            Err(refusal) => refusal.unless_missing(exists).into_verdict(),
        };
        Some((refusal, None))
    }

    /// Sends a new player to a master playlist in a folder of its own.
    async fn join(&self, query: Option<&str>, caller: Caller) -> Result<Response, Refusal> {
        let ticket = query.unwrap_or_default().split('&').find_map(|it| it.strip_prefix("ticket="));
        let ticket = ticket.filter(|it| !it.is_empty());
        let seed = crate::fresh_seed().map_err(|_| PlayerRefusal::Busy)?;
        let session = u64::from_le_bytes(*seed.first_chunk().expect("a seed has 32 bytes"));
        let grant = self.ask(caller, (session, PlayerStage::Joining), None, ticket).await?;
        let folder = self.secret()?.folder(session, grant.rendition);
        let ticket = ticket.map_or(String::new(), |it| format!(".{it}"));
        let master = File::Master { left_out: grant.too_dear };
        Ok(reply::redirect(&format!("{folder}{ticket}/{master}")))
    }

    /// Whether the player whose `folder` this is may have a `file` in it.
    pub(super) async fn admit(
        &self,
        folder: &str,
        file: File,
        caller: Caller,
    ) -> Result<PlayerGrant, Refusal> {
        let (name, ticket) =
            folder.split_once('.').map_or((folder, None), |(name, it)| (name, Some(it)));
        let number = |digits| u64::from_str_radix(name.get(digits)?, 16).ok();
        let (session, leased) = number(1..17).zip(number(17..18)).ok_or(Refusal::NOT_FOUND)?;
        if !is_same(name, &self.secret()?.folder(session, leased as u8)) {
            return Err(Refusal::NOT_FOUND);
        }
        let rendition = match file {
            File::Master { .. } => None,
            File::Playlist { track, .. } | File::Segment { track, .. } => {
                track.has_picture().then_some(track.rendition)
            }
        };
        self.ask(caller, (session, PlayerStage::Admitted(leased as u8)), rendition, ticket).await
    }

    async fn ask(
        &self,
        Caller { address, is_edge, is_at_tracker, is_after_end }: Caller,
        (session, stage): (u64, PlayerStage),
        rendition: Option<u8>,
        ticket: Option<&str>,
    ) -> Result<PlayerGrant, Refusal> {
        let ticket = ticket.map(str::parse::<Ticket>).transpose();
        let ticket =
            ticket.map_err(|why| Refusal::new(StatusCode::FORBIDDEN, "ticket-invalid", why))?;
        let server = if is_edge { Server::Edge } else { Server::Origin };
        let request = PlayerRequest { address, session, stage, server, rendition, ticket };
        let is_taken_down =
            self.0.lock().replay.as_ref().is_some_and(|it| it.check_offered().is_err());
        if is_taken_down && stage == PlayerStage::Joining {
            return Err(Refusal::NOT_FOUND);
        }
        // A role runs on for a while after the end, and lets nobody in.
        let is_for_replay = is_after_end && stage == PlayerStage::Joining;
        let replay = if is_for_replay { self.0.lock().replay.clone() } else { self.replay() };
        if let Some(replay) = replay.or_else(|| self.window_of(session)) {
            return match ask_replay(replay.clone(), &request).await {
                // The other origin has what this one has yet to copy, and an edge asks it only after a 404.
                Err(PlayerRefusal::OffAir)
                    if stage == PlayerStage::Joining && replay.is_behind() =>
                {
                    Err(Refusal::NOT_FOUND)
                }
                answer => Ok(answer?),
            };
        }
        let ask_role = || once_counted(PlayerRefusal::Uncounted, || self.ask_role(request.clone()));
        for _ in 0..if is_at_tracker || stage == PlayerStage::Joining { 0 } else { RETRIES.0 } {
            match ask_role().await {
                FULL => tokio::time::sleep(RETRIES.1).await,
                answer => return Ok(answer?),
            }
        }
        let (answer, window) = (ask_role().await, self.0.lock().replay.clone());
        match window {
            // With no video coming, as at half-time, there is still the window.
            Some(window) if answer == Err(PlayerRefusal::OffAir) && has_video(&window).await => {
                let end = log_end(&window);
                let grant = ask_replay(window, &request).await?;
                self.0.lock().lull.add(end, session);
                Ok(grant)
            }
            _ => Ok(answer?),
        }
    }

    /// What holds this session's place until video comes again. The role would hold none for it.
    fn window_of(&self, session: u64) -> Option<Rewind> {
        let window = {
            let state = self.0.lock();
            state.replay.as_ref().filter(|_| state.lull.sessions.contains(&session))?.clone()
        };
        let end = log_end(&window);
        self.0.lock().lull.has(end, session).then_some(window)
    }

    async fn ask_role(&self, request: PlayerRequest) -> Answer {
        let (reply, answer) = oneshot::channel();
        {
            let State { waker, waiting, is_wanted, .. } = &mut *self.0.lock();
            *is_wanted |= waker.is_none() && request.stage != PlayerStage::Joining;
            let waker = waker.as_ref().ok_or(PlayerRefusal::OffAir)?;
            if waiting.len() >= MOST_WAITING {
                return Err(PlayerRefusal::Busy);
            }
            waiting.push((request, reply));
            waker.wake_by_ref();
        }
        timeout(PATIENCE, answer)
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or(Err(PlayerRefusal::Busy))
    }
}

async fn ask_replay(replay: Rewind, request: &PlayerRequest) -> Answer {
    once(|| replay.archive().is_loaded()).await.map_err(|_| PlayerRefusal::Busy)?;
    let ask = || async {
        let (replay, request) = (replay.clone(), request.clone());
        let answer = apart(&CHECKERS, move || Ok(replay.admit_player(&request))).await;
        answer.unwrap_or(Err(PlayerRefusal::Busy))
    };
    once_counted(PlayerRefusal::Uncounted, ask).await
}

fn log_end(window: &Rewind) -> Option<TimeDelta> {
    window.archive().index().span().map(|it| it.end)
}

/// In its first moments, a broadcast has a little in its log, and no live rendition yet.
async fn has_video(window: &Rewind) -> bool {
    let _ = once(|| window.archive().is_loaded()).await;
    window
        .archive()
        .index()
        .span()
        .is_some_and(|it| (it.end - it.start).as_secs_f64() >= ENOUGH_TO_START.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lull_keeps_its_own_sessions_until_the_log_grows() {
        let mut lull = Lull::default();
        let [first, second] = [10, 20].map(|it| Some(TimeDelta::secs(it)));
        lull.add(first, 1);
        lull.add(first, 2);
        assert_eq!([1, 2, 3].map(|it| lull.has(first, it)), [true, true, false]);
        assert!(!lull.has(second, 1));
        lull.add(second, 3);
        assert_eq!([1, 2, 3].map(|it| lull.has(second, it)), [false, false, true]);
    }
}
