//! Lets HLS players in, at an origin or a separate tracker. The role decides, on its own thread.
//! See journal 1422.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use hyper::{HeaderMap, StatusCode, Uri};
use parking_lot::Mutex;
use swarmcast_proto::edge::Server;
use swarmcast_proto::{PlayerGrant, PlayerRefusal, PlayerRequest, PlayerStage, SigningKey, Ticket};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::super::{EdgeCertificate, Response};
use super::names::{File, is_same};
use super::reply::{self, Refusal};

/// Requests that may wait for the role.
const MOST_WAITING: usize = 1_024;
const PATIENCE: Duration = Duration::from_secs(2);
/// Follows a playlist's name when a cache asks only whether a player may have it.
const QUESTION: &str = ".allowed";
/// The header in which a cache shows a tracker its [`AdmissionSecret::password`].
const PASSWORD_HEADER: &str = "swarmcast-hls-key";

type Answer = Result<PlayerGrant, PlayerRefusal>;

/// What an origin shares with its trackers so that they can admit players. It opens no video.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct AdmissionSecret(pub [u8; 32]);

impl AdmissionSecret {
    /// That of the server with this `key`.
    pub fn of(key: &SigningKey) -> Self {
        Self(blake3::derive_key("swarmcast hls admission", &key.sign(b"hls")))
    }

    /// By this a tracker knows the broadcaster's cache, and so believes it about a player's address.
    pub fn password(&self) -> String {
        hex::encode(&blake3::derive_key("swarmcast hls password", &self.0)[..16])
    }

    /// By this the cache knows a tracker, before it shows it anyone's ticket.
    pub fn certificate(&self) -> std::io::Result<EdgeCertificate> {
        EdgeCertificate::derive(&blake3::derive_key("swarmcast hls certificate", &self.0))
    }

    /// The folder of a player's own playlists, less its ticket.
    fn folder(&self, session: u64, rendition: u8) -> String {
        let name = format!("p{session:016x}{rendition:x}");
        let tag = blake3::keyed_hash(&self.0, name.as_bytes());
        name + &hex::encode(&tag.as_bytes()[..8])
    }
}

/// Who is asking.
#[derive(Clone, Copy)]
pub(in crate::gateway) struct Caller {
    /// The player's, even behind the edge.
    pub address: IpAddr,
    pub is_edge: bool,
}

#[derive(Default)]
struct State {
    secret: Option<AdmissionSecret>,
    /// The role's, while it runs.
    waker: Option<Waker>,
    waiting: Vec<(PlayerRequest, oneshot::Sender<Answer>)>,
}

/// Carries players' requests from a gateway's threads to a role. Clones share it.
#[derive(Clone, Default)]
pub struct HlsAdmission(Arc<Mutex<State>>);

impl HlsAdmission {
    /// From now on requests wait for [`Self::answer`], whose thread `waker` wakes.
    pub fn open(&self, secret: AdmissionSecret, waker: Waker) {
        let state = &mut *self.0.lock();
        (state.secret, state.waker) = (Some(secret), Some(waker));
    }

    pub(super) fn close(&self) {
        let state = &mut *self.0.lock();
        (state.waker, state.waiting) = Default::default();
    }

    /// Answers all that wait.
    pub fn answer(&self, mut decide: impl FnMut(&PlayerRequest) -> Answer) {
        let waiting = std::mem::take(&mut self.0.lock().waiting);
        for (request, reply) in waiting {
            let _ = reply.send(decide(&request));
        }
    }

    pub(in crate::gateway) fn has_password(&self, headers: &HeaderMap) -> bool {
        let shown = headers.get(PASSWORD_HEADER).and_then(|it| it.to_str().ok());
        shown.is_some_and(|shown| self.secret().is_ok_and(|it| is_same(shown, &it.password())))
    }

    fn secret(&self) -> Result<AdmissionSecret, Refusal> {
        self.0.lock().secret.ok_or(PlayerRefusal::OffAir.into())
    }

    /// Answers what needs no video, or returns `None`.
    pub(in crate::gateway) async fn get(&self, uri: &Uri, caller: Caller) -> Option<Response> {
        if uri.path() == swarmcast_proto::edge::HLS_MASTER {
            return Some(
                self.join(uri.query(), caller).await.unwrap_or_else(Refusal::into_response),
            );
        }
        let (folder, file) =
            uri.path().strip_prefix("/hls/")?.strip_suffix(QUESTION)?.split_once('/')?;
        Some(match self.admit(folder, file.parse().ok()?, caller).await {
            Ok(grant) => reply::allowed(grant.lasts),
            Err(refusal) => refusal.into_verdict(),
        })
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
        Ok(reply::redirect(&format!("{folder}{ticket}/{master}"), None))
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
            File::Playlist { track, .. } => track.has_picture().then_some(track.rendition),
            File::Segment { .. } => return Err(Refusal::NOT_FOUND),
        };
        self.ask(caller, (session, PlayerStage::Admitted(leased as u8)), rendition, ticket).await
    }

    async fn ask(
        &self,
        Caller { address, is_edge }: Caller,
        (session, stage): (u64, PlayerStage),
        rendition: Option<u8>,
        ticket: Option<&str>,
    ) -> Result<PlayerGrant, Refusal> {
        let ticket = ticket.map(str::parse::<Ticket>).transpose();
        let ticket =
            ticket.map_err(|why| Refusal::new(StatusCode::FORBIDDEN, "ticket-invalid", why))?;
        let server = if is_edge { Server::Edge } else { Server::Origin };
        let request = PlayerRequest { address, session, stage, server, rendition, ticket };
        let (reply, answer) = oneshot::channel();
        {
            let State { waker, waiting, .. } = &mut *self.0.lock();
            let waker = waker.as_ref().ok_or(PlayerRefusal::OffAir)?;
            if waiting.len() >= MOST_WAITING {
                return Err(PlayerRefusal::Busy.into());
            }
            waiting.push((request, reply));
            waker.wake_by_ref();
        }
        Ok(timeout(PATIENCE, answer)
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or(Err(PlayerRefusal::Busy))?)
    }
}
