//! Has an origin that stands by serve HLS if the other does, so that a takeover stops no television.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use swarmcast_proto::{SigningKey, StreamUrl};
use swarmcast_server::Server;
use swarmcast_server::gateway::{Gateway, Hls, HlsAuthority, Objects, Page};

use super::agreement::Agreement;

/// What an origin that was not given `--hls` would need to serve it.
pub struct PartnersHls {
    agreement: Arc<Agreement>,
    link: StreamUrl,
    key: SigningKey,
    folder: PathBuf,
    objects: Objects,
    /// Once it has begun.
    hls: Option<Hls>,
}

impl PartnersHls {
    pub fn new(
        agreement: Arc<Agreement>,
        (link, key): (&StreamUrl, &SigningKey),
        folder: &Path,
        objects: &Objects,
    ) -> Self {
        let (link, key, objects) = (link.clone(), key.clone(), objects.clone());
        Self { agreement, link, key, folder: folder.into(), objects, hls: None }
    }

    pub fn is_wanted(&self) -> bool {
        self.hls.is_none() && self.agreement.partner_has("hls")
    }

    pub fn begin(&mut self, server: &mut Server, gateway: &Gateway) {
        let Self { link, key, folder, objects, .. } = &*self;
        let hls = Hls::new(link, key, HlsAuthority::of(key), folder, objects.past.clone());
        objects.rewind().inspect(|&it| hls.set_rewind(it.clone()));
        gateway.sites().update("", |site| {
            site.objects.iter_mut().for_each(|it| it.hls = Some(hls.clone()));
            if let Some(Ok(page)) = site.page.clone().map(Page::using_hls) {
                site.page = Some(page);
            }
        });
        self.hls = Some(hls);
        self.resume(server);
    }

    /// Goes on, if it has begun, with the `server` of another broadcast.
    pub fn resume(&self, server: &mut Server) {
        self.hls.iter().for_each(|it| server.serve_hls(it.clone()));
    }
}
