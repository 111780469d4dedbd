//! What a broadcaster says of its own HLS.

use std::io;

use swarmcast_loader::{BadMirror, Options};
use url::Url;

/// A broadcaster's own HLS, which a swarm carries too. `docs/broadcaster/hls.md` explains the settings.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Site {
    /// The address that this viewer's player would have been given.
    pub playlist: String,
    /// Hosts that all have the same video at the same path, such as `https://*.cdn.example.org`.
    pub mirrors: Vec<String>,
    /// The folder, as this viewer's addresses have it, that the origin's playlist is in. The default is the `playlist`'s own.
    pub media_root: Option<String>,
    /// A segment's path alone decides its video. Never set it if a query can choose an advertisement.
    pub ignore_query: bool,
}

/// Why a proxy did not start. None repeats an address, which may hold a token.
#[derive(Debug, thiserror::Error)]
pub enum SiteError {
    /// [`Site::playlist`] is no HTTP address.
    #[error("write the playlist's address as https://cdn.example.org/live/master.m3u8")]
    Playlist,
    /// [`Site::media_root`] is no HTTP folder.
    #[error("write the media root as https://cdn.example.org/live/, with its last slash")]
    MediaRoot,
    /// One of [`Site::mirrors`] is not just a scheme and a host.
    #[error(transparent)]
    Mirror(#[from] BadMirror),
    /// The proxy was to listen beyond this machine.
    #[error("a proxy for a playlist listens only on loopback, such as 127.0.0.1:7380")]
    NotLoopback,
    /// The operating system gave no random numbers.
    #[error("cannot make a secret: {0}")]
    Randomness(#[source] io::Error),
}

pub struct Settings {
    pub playlist: Url,
    pub media_root: Option<Url>,
    pub options: Options,
}

fn http_url(text: &str) -> Option<Url> {
    Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"))
}

impl Site {
    /// The one whose playlist has this address, with no other setting.
    pub fn new(playlist: impl Into<String>) -> Self {
        Self { playlist: playlist.into(), ..Self::default() }
    }

    pub(super) fn check(&self) -> Result<Settings, SiteError> {
        let folder =
            |text| http_url(text).filter(|it| it.path().ends_with('/')).ok_or(SiteError::MediaRoot);
        let mirrors = self.mirrors.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
        Ok(Settings {
            playlist: http_url(&self.playlist).ok_or(SiteError::Playlist)?,
            media_root: self.media_root.as_deref().map(folder).transpose()?,
            options: Options { mirrors, ignores_query: self.ignore_query },
        })
    }
}
