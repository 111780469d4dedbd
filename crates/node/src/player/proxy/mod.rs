//! Stands between any HLS player and a broadcaster's own CDN, and answers segments from the swarm where it can.
//!
//! Playlists pass through with their addresses changed to ours, and keys, advertisements and all else pass through as
//! they are. Nothing here waits for the swarm to exist, so the picture does not depend on it. See journal 4852.

mod cdn;
mod links;
mod listings;
mod playhead;
mod reply;
mod rewrite;
mod segment;
mod shared;
mod site;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_loader::{Loader, Outlook, Totals};
use url::Url;

use self::cdn::Cdn;
use self::links::{Kind, Links};
use self::listings::Listings;
use self::playhead::Playheads;
use self::reply::Reply;
use self::shared::{Shared, State};
pub use self::site::{Site, SiteError};
use super::http::PLAYLIST;
use super::listener::Listener;
use super::request::{Request, Resource};
use super::{Access, PlayerCommand};
use crate::upstream::playlist::Playlist;
use crate::upstream::{MAX_PLAYLIST_BYTES, read_body};
use crate::{clock, fresh_seed};

/// A running proxy. It stops listening when dropped.
pub struct Proxy {
    shared: Arc<Shared>,
    _listener: Listener,
}

/// What a proxy wants of the swarm, and has had from it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// The rendition to be in, or `None` to stay out.
    pub rendition: Option<u8>,
    /// The bytes of media that players were given from the swarm.
    pub from_swarm: u64,
    /// Those that the CDN sent.
    pub from_cdn: u64,
    /// The swarm's bytes differ from the CDN's, so it will never be used again.
    pub has_mismatched: bool,
}

impl Proxy {
    /// Starts serving this machine alone. The pages of the web `origins` may read from it too.
    pub fn start(
        listener: TcpListener,
        site: &Site,
        origins: Vec<String>,
    ) -> Result<Self, SiteError> {
        let settings = site.check()?;
        let state = State {
            loader: Loader::new(settings.options.clone()),
            listings: Listings::default(),
            playheads: Playheads::default(),
        };
        let shared = Arc::new(Shared {
            links: Links::new(fresh_seed().map_err(SiteError::Randomness)?),
            cdn: Cdn::new(&settings.playlist),
            settings,
            state: Mutex::new(state),
        });
        Ok(Self { _listener: shared.listen(listener, origins), shared })
    }

    /// Serves the same addresses from another `listener`.
    pub fn move_to(&mut self, listener: TcpListener, origins: Vec<String>) {
        self._listener = self.shared.listen(listener, origins);
    }

    /// The path to give a player. It cannot be guessed, since the playlists have the viewer's tokens.
    pub fn path(&self) -> String {
        self.shared.links.entry()
    }

    /// Takes what the swarm has brought, or has failed to.
    pub fn push(&self, command: &PlayerCommand) {
        let loader = &mut self.shared.state.lock().loader;
        match command {
            PlayerCommand::Play { generation, .. } => {
                loader.on_generation(
                    clock::now(),
                    generation.bytes(),
                    generation.manifest().keyframe,
                );
            }
            PlayerCommand::Skip(..) => loader.on_skip(),
        }
    }

    /// Ask about ten times a second, with whether the swarm `is_allowed`, and how many bytes have been `received` from it.
    pub fn review(&self, is_allowed: bool, received: u64) -> Standing {
        let (State { loader, listings, playheads }, now) =
            (&mut *self.shared.state.lock(), clock::now());
        let outlook = Outlook { is_allowed, is_playing: playheads.is_playing(now), received };
        let rendition =
            loader.review(now, outlook).then(|| loader.rendition(listings.bandwidths()));
        let Totals { from_swarm, from_cdn } = loader.totals();
        Standing { rendition, from_swarm, from_cdn, has_mismatched: loader.has_mismatched() }
    }
}

impl Shared {
    fn listen(self: &Arc<Self>, listener: TcpListener, origins: Vec<String>) -> Listener {
        let (access, shared) =
            (Access { admits: |ip| ip.to_canonical().is_loopback(), origins }, self.clone());
        Listener::start(listener, access, Arc::default(), move |stream, _, request| {
            shared.serve(stream, &request)
        })
    }

    fn serve(&self, stream: TcpStream, request: &Request) -> io::Result<()> {
        // A player may pause for as long as it likes, in the middle of a segment too.
        stream.set_write_timeout(None)?;
        let reply = Reply::new(stream, request);
        let Resource::Proxied(target) = &request.resource else { return reply.fail(404) };
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        if self.links.is_entry(path) {
            return self.serve_playlist(reply, &self.settings.playlist, query);
        }
        match self.links.open(query) {
            Some((Kind::Playlist, url)) => self.serve_playlist(reply, &url, query),
            Some((Kind::File, url)) => segment::serve(self, reply, &url),
            None => reply.fail(404),
        }
    }

    fn serve_playlist(&self, reply: Reply, url: &Url, players_query: &str) -> io::Result<()> {
        let (response, source) = match self.cdn.playlist(url, players_query, reply.request) {
            Ok((response, _)) if response.status() != 200 => {
                return reply.fail(response.status().as_u16());
            }
            Ok(answer) => answer,
            Err(error) => return reply.fail_for(&error),
        };
        let inherited = self.state.lock().listings.variables.clone();
        let read = read_body(response, MAX_PLAYLIST_BYTES).and_then(|bytes| {
            let text = String::from_utf8_lossy(&bytes).into_owned();
            Ok((Playlist::parse(&text, &source, &inherited)?, text))
        });
        let (playlist, text) = match read {
            Ok(read) => read,
            Err(error) => return reply.fail_for(&error),
        };
        // A player loads a multivariant playlist once, and may use any of its addresses at any time.
        let namer = playlist.variants.is_empty().then_some(url);
        let link = |kind, named: &Url| self.links.target_of(clock::now(), kind, named, namer);
        let ours = rewrite::rewrite(&text, &source, &playlist.variables, link);
        self.links.forget_dropped(clock::now(), url);
        let mut state = self.state.lock();
        let is_entry = *url == self.settings.playlist;
        if is_entry {
            state.loader.set_root(self.settings.media_root.as_ref().unwrap_or(&source).as_str());
        }
        state.listings.add(url, playlist, &text, is_entry);
        drop(state);
        reply.send_whole(PLAYLIST, ours.as_bytes())
    }
}
