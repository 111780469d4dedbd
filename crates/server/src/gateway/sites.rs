//! What a port serves for each of its streams, by the first part of the path.

use std::collections::HashMap;
use std::sync::Arc;

use hyper::Uri;
use parking_lot::RwLock;
use swarmcast_node::WebRtc;

use super::door::Door;
use super::hls::Signpost;
use super::{HlsAdmission, Objects, Page, PublicStatus};

/// One stream's paths.
#[derive(Clone, Default)]
pub struct Site {
    /// What it answers at `/status`.
    pub status: PublicStatus,
    /// With this, it serves a page too.
    pub page: Option<Page>,
    /// With this, it serves the stream as objects too.
    pub objects: Option<Objects>,
    /// With this and no objects, as at a tracker, it admits the edge's HLS players.
    pub hls_admission: Option<HlsAdmission>,
    pub(super) door: Option<Door>,
    /// With this, it has no HLS of its own.
    pub(super) signpost: Option<Signpost>,
}

impl Site {
    /// What is left of a stream that has been removed.
    pub fn removed(status: PublicStatus) -> Self {
        Self { status, signpost: Some(Signpost::Nowhere), ..Self::default() }
    }

    /// This site, whose own name is `name`, for a path that another stream may have later.
    pub fn alias(&self, name: &str) -> Self {
        Self { signpost: Some(Signpost::To(name.into())), door: None, ..self.clone() }
    }

    /// Lets tabs call the node on `socket` at `/signal`.
    pub fn accept_tabs(&mut self, socket: &mut WebRtc) {
        let door = Door::new(socket.beneath().waker(), socket.egress().clone());
        socket.accept_tabs(self.door.insert(door).clone());
    }

    /// The node has gone for good.
    pub fn refuse_tabs(&mut self) {
        self.door = None;
    }
}

/// A port's sites, by name. The one whose name is empty has every path that no other has.
#[derive(Default)]
pub struct Sites(RwLock<HashMap<String, Arc<Site>>>);

impl Sites {
    /// Serves `site` under `/NAME`, in place of any other.
    pub fn insert(&self, name: &str, site: Site) {
        self.0.write().insert(name.into(), site.into());
    }

    /// The site of this `name`.
    pub fn get(&self, name: &str) -> Option<Site> {
        self.0.read().get(name).map(|site| Site::clone(site))
    }

    /// Serves nothing more under `/NAME`.
    pub fn remove(&self, name: &str) {
        self.0.write().remove(name);
    }

    /// Alters the site of this `name`, if there is one.
    pub fn update(&self, name: &str, change: impl FnOnce(&mut Site)) {
        if let Some(site) = self.0.write().get_mut(name) {
            change(Arc::make_mut(site));
        }
    }

    /// The site that `uri` is in. Its name is taken off the path.
    pub(super) fn route(&self, uri: &mut Uri) -> Arc<Site> {
        let sites = self.0.read();
        let target = uri.path_and_query().and_then(|it| it.as_str().strip_prefix('/'));
        let named = target.and_then(|target| {
            let (name, rest) = target.split_at(target.find(['/', '?']).unwrap_or(target.len()));
            let site = sites.get(name).filter(|_| !name.is_empty())?;
            Some((site, format!("/{}", rest.strip_prefix('/').unwrap_or(rest)).parse().ok()?))
        });
        let Some((site, rest)) = named else { return sites.get("").cloned().unwrap_or_default() };
        *uri = rest;
        site.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_name_is_taken_off_a_path() {
        let sites = Sites::default();
        ["", "derby"].iter().for_each(|name| sites.insert(name, Site::default()));
        for (path, left) in [
            ("/derby", "/"),
            ("/derby?peers=off", "/?peers=off"),
            ("/derby/hls/stream.m3u8?a=1", "/hls/stream.m3u8?a=1"),
            ("/derby-2/status", "/derby-2/status"),
            ("//status", "//status"),
        ] {
            let mut uri = path.parse().unwrap();
            sites.route(&mut uri);
            assert_eq!(uri.to_string(), left);
        }
    }
}
