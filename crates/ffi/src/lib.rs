//! The viewer, for Kotlin and Swift. An app gives it a link, and gives its player the local address.
//!
//! The comments here become those of the generated bindings.

mod status;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use swarmcast_client::{Builder, Client, Error, Quality, Rate, Site, Upload};

pub use self::status::{OffAirCause, ViewerState, ViewerStats};

uniffi::setup_scaffolding!("swarmcast");

/// How a viewer uses the network.
#[derive(uniffi::Record)]
pub struct ViewerOptions {
    /// Whether the connection is paid for by the byte. Only the app can tell, so it has no default.
    pub metered: bool,
    /// Whether to forward to other viewers even on a metered connection.
    #[uniffi(default = false)]
    pub upload_when_metered: bool,
    /// The most to send, in kbit/s: 0 to forward nothing, or at least 250. By default, what the line can spare.
    #[uniffi(default = None)]
    pub max_upload_kbps: Option<u32>,
    /// Whether other viewers may learn this device's address. If not, all video comes from the
    /// broadcaster's servers.
    #[uniffi(default = true)]
    pub peers: bool,
    /// The highest rendition to choose, in kbit/s. If none is so low, it plays the lowest.
    #[uniffi(default = None)]
    pub max_bitrate_kbps: Option<u32>,
    /// The broadcaster's own HLS, if the link is of an origin that follows it. The viewer is then a proxy for that, and the
    /// player keeps its own quality, DRM and advertisements. The picture goes on in every state.
    #[uniffi(default = None)]
    pub playlist: Option<Playlist>,
}

/// A broadcaster's own HLS.
#[derive(uniffi::Record)]
pub struct Playlist {
    /// The address that this viewer's player would have been given.
    pub url: String,
    /// Hosts that all have the same video at the same path. A host's name may begin with a star and a dot.
    #[uniffi(default = [])]
    pub mirrors: Vec<String>,
    /// The folder, as this viewer's addresses have it, that the origin's playlist is in. The default is that of `url`.
    #[uniffi(default = None)]
    pub media_root: Option<String>,
    /// A segment's path alone decides its video. Never set it if a query can choose an advertisement.
    #[uniffi(default = false)]
    pub ignore_query: bool,
}

impl From<Playlist> for Site {
    fn from(Playlist { url, mirrors, media_root, ignore_query }: Playlist) -> Self {
        let mut site = Self::new(url);
        (site.mirrors, site.media_root, site.ignore_query) = (mirrors, media_root, ignore_query);
        site
    }
}

/// Why a viewer could not start. The message can be shown to the user.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum SwarmcastError {
    /// The link is not a Swarmcast link.
    #[error("{0}")]
    InvalidLink(Error),
    /// An option is out of its range.
    #[error("{0}")]
    InvalidOption(Error),
    /// The device is offline, or the broadcast's host is unknown. Trying again may help.
    #[error("{0}")]
    Network(Error),
}

impl From<Error> for SwarmcastError {
    fn from(error: Error) -> Self {
        match error {
            Error::InvalidLink(_) => Self::InvalidLink(error),
            Error::UploadLimitTooLow | Error::InvalidSite(_) => Self::InvalidOption(error),
            _ => Self::Network(error),
        }
    }
}

/// Hears how a viewer stands.
#[uniffi::export(with_foreign)]
pub trait ViewerListener: Send + Sync {
    /// It is called on the network's thread, so it must return at once. What it throws is ignored.
    fn on_state(&self, state: ViewerState);
}

/// Watches one broadcast, and serves it to a player on this device.
#[derive(uniffi::Object)]
pub struct Viewer {
    /// `None` once it has stopped.
    client: Mutex<Option<Client>>,
    hls_url: String,
    stream_url: String,
    /// Why it has stopped, if no state of the client's says so.
    failure: Arc<OnceLock<String>>,
}

#[uniffi::export]
impl Viewer {
    /// Starts to watch. It looks up the broadcast's host, so keep it off the main thread.
    #[uniffi::constructor(default(listener = None))]
    pub fn new(
        link: String,
        options: ViewerOptions,
        listener: Option<Arc<dyn ViewerListener>>,
    ) -> Result<Self, SwarmcastError> {
        let (failure, tell) = (Arc::<OnceLock<String>>::default(), telling(listener));
        let (noted, tell_failure) = (failure.clone(), tell.clone());
        let builder = options
            .playlist
            .map(Site::from)
            .into_iter()
            .fold(Client::builder(link), Builder::playlist);
        let client = builder
            .upload(upload(options.max_upload_kbps))
            .peers(options.peers)
            .quality(quality(options.max_bitrate_kbps))
            .metered(options.metered)
            .upload_when_metered(options.upload_when_metered)
            .serve_locally()
            .on_state(move |state| tell(state.into()))
            .on_error(move |error| {
                if !matches!(error, Error::Refused(_)) {
                    let remedy = noted.get_or_init(|| error.to_string()).clone();
                    tell_failure(ViewerState::Failed { remedy });
                }
            })
            .start()?;
        Ok(Self {
            hls_url: client.hls_url().unwrap_or_default(),
            stream_url: client.stream_url().unwrap_or_default(),
            client: Mutex::new(Some(client)),
            failure,
        })
    }

    /// The address to give to ExoPlayer or AVPlayer. It can be opened at once, and never changes.
    pub fn hls_url(&self) -> String {
        self.hls_url.clone()
    }

    /// The stream as one endless response. ExoPlayer and VLC can play it, with less delay than HLS.
    /// With a playlist it is empty.
    pub fn stream_url(&self) -> String {
        self.stream_url.clone()
    }

    /// How it stood a moment ago. Nothing, once it has been stopped.
    pub fn stats(&self) -> Option<ViewerStats> {
        let stats = self.with(|client| ViewerStats::from(client.stats()))?;
        let failed = self.failure.get().map(|it| ViewerState::Failed { remedy: it.clone() });
        Some(ViewerStats { state: failed.unwrap_or(stats.state), ..stats })
    }

    /// Call it when the system reports another network. The viewer moves to it, and forwards nothing
    /// while it is metered.
    pub fn network_changed(&self, metered: bool) {
        self.with(|client| {
            client.set_metered(metered);
            client.network_changed();
        });
    }

    /// Changes the option of the same name.
    pub fn set_max_upload_kbps(&self, kbps: Option<u32>) -> Result<(), SwarmcastError> {
        Ok(self.with(|client| client.set_upload(upload(kbps))).unwrap_or(Ok(()))?)
    }

    /// Changes the option of the same name, at a keyframe soon after.
    pub fn set_max_bitrate_kbps(&self, kbps: Option<u32>) {
        self.with(|client| client.set_quality(quality(kbps)));
    }

    /// Changes the option of the same name. Call it when the user gives or withdraws consent.
    pub fn set_peers(&self, allowed: bool) {
        self.with(|client| client.set_peers(allowed));
    }

    /// Leaves the swarm, and uses neither network nor battery. Call it when playback goes to the background.
    pub fn pause(&self) {
        self.with(Client::suspend);
    }

    /// Joins the swarm again, at the live edge.
    pub fn resume(&self) {
        self.with(Client::resume);
    }

    /// Leaves the swarm for good, and frees its ports and threads. Releasing the object does the same.
    pub fn stop(&self) {
        // The lock is let go first, since a listener that is being waited for may want it.
        let client = self.client.lock().take();
        drop(client);
    }
}

impl Viewer {
    fn with<T>(&self, call: impl FnOnce(&Client) -> T) -> Option<T> {
        self.client.lock().as_ref().map(call)
    }
}

/// An exception in the listener comes here as a panic, which must not end the network's thread.
fn telling(listener: Option<Arc<dyn ViewerListener>>) -> impl Fn(ViewerState) + Clone + Send {
    move |state| {
        let tell = || listener.as_ref().map(|it| it.on_state(state));
        let _ = catch_unwind(AssertUnwindSafe(tell));
    }
}

fn quality(max_kbps: Option<u32>) -> Quality {
    max_kbps.map_or(Quality::Auto, |kbps| Quality::AtMost(Rate::kbps(kbps.into())))
}

fn upload(max_kbps: Option<u32>) -> Upload {
    match max_kbps {
        None => Upload::Auto,
        Some(0) => Upload::Off,
        Some(kbps) => Upload::AtMost(Rate::kbps(kbps.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Throwing(Mutex<u32>);

    impl ViewerListener for Throwing {
        fn on_state(&self, _: ViewerState) {
            *self.0.lock() += 1;
            panic!("as UniFFI does for an exception");
        }
    }

    #[test]
    fn a_listener_that_throws_stops_nothing_and_hears_the_next_state() {
        let listener = Arc::new(Throwing(Mutex::new(0)));
        [ViewerState::Live, ViewerState::Ended]
            .into_iter()
            .for_each(telling(Some(listener.clone())));
        assert_eq!(*listener.0.lock(), 2);
    }
}
