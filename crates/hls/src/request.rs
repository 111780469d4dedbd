//! What is known of a request for anything under `/hls/`.

use hyper::Uri;

use super::admission::{Caller, QUESTION};
use super::names::SegmentPath;

/// A request for something under `/hls/`.
pub struct Request<'a> {
    /// What it asks for.
    pub uri: &'a Uri,
    /// Who asks.
    pub caller: Caller,
    /// It accepts a compressed playlist.
    pub takes_gzip: bool,
    /// It comes from Chromium's own player.
    pub is_chromiums: bool,
    /// It may, and so must be given no dates.
    pub is_undated: bool,
    /// It comes from ExoPlayer.
    pub is_exoplayers: bool,
    /// It comes from VLC.
    pub is_vlcs: bool,
    /// Its player takes a second variant that is like the first for a backup.
    pub takes_backup: bool,
    /// It is for an edge whose budget must hold.
    pub needs_lease: bool,
    /// It comes from an edge that is not our nginx, and so cannot ask about a player and keep one copy for all.
    pub is_from_plain_cache: bool,
    /// Our nginx wants a file for all players, having been told that one may have it.
    pub is_in_edge_folder: bool,
    /// The entity tag of the copy that our nginx holds.
    pub cached_tag: Option<&'a str>,
    /// This origin is the standby of the link.
    pub is_at_standby: bool,
    /// Our nginx has had no answer from the other origin.
    pub is_last_resort: bool,
    /// It will take an origin that does not answer at once to have gone, and after a 404 asks again.
    pub is_hurried: bool,
}

impl Request<'_> {
    /// The segment that it asks for, or asks about.
    pub(super) fn segment(&self) -> Option<SegmentPath<'_>> {
        SegmentPath::parse(self.uri.path().strip_prefix("/hls/")?.trim_end_matches(QUESTION))
    }
}
