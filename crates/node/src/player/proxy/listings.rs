//! What the playlists that have passed through say of each segment. A player's request has only its address.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use swarmcast_loader::{Track, Wanted};
use swarmcast_proto::TimeDelta;
use url::Url;

use super::playhead::Place;
use crate::upstream::playlist::{Entry, Playlist, Variables};

/// A player follows a video and a sound playlist, and two of each while it changes quality.
const MAX_MEDIA_PLAYLISTS: usize = 8;
/// The most that one multivariant playlist can name.
const MAX_ROLES: usize = 512;

#[derive(Clone, Copy)]
struct Role {
    track: Track,
    bandwidth: u32,
}

struct MediaPlaylist {
    url: Url,
    role: Role,
    playlist: Playlist,
    /// How many discontinuities come before each media sequence number.
    timelines: BTreeMap<u64, u32>,
    /// It has `EXT-X-START`, so a player may begin anywhere in a segment.
    names_start: bool,
}

#[derive(Default)]
pub struct Listings {
    /// Those of the multivariant playlist.
    pub variables: Variables,
    bandwidths: Vec<u32>,
    /// The media playlists that a swarm may carry, newest first.
    roles: VecDeque<(Url, Role)>,
    /// The last loaded first.
    media: VecDeque<MediaPlaylist>,
}

fn delta(duration: Duration) -> TimeDelta {
    TimeDelta::from_secs_f64(duration.as_secs_f64())
}

impl Listings {
    /// Those of the variant streams.
    pub fn bandwidths(&self) -> &[u32] {
        &self.bandwidths
    }

    /// Takes the `playlist` at `url`, which was read from `text`. The proxy was given the one that `is_entry`.
    pub fn add(&mut self, url: &Url, playlist: Playlist, text: &str, is_entry: bool) {
        if !playlist.variants.is_empty() {
            return self.add_multivariant(playlist);
        }
        let alone =
            is_entry.then_some(Role { track: Track { is_main: true, number: 0 }, bandwidth: 0 });
        let Some(role) = alone.or(self.roles.iter().find(|it| it.0 == *url).map(|it| it.1)) else {
            return;
        };
        let earlier =
            self.media.iter().position(|it| it.url == *url).and_then(|it| self.media.remove(it));
        let timelines =
            timelines(&playlist, text, &earlier.map(|it| it.timelines).unwrap_or_default());
        let names_start = text.contains("#EXT-X-START");
        self.media.push_front(MediaPlaylist {
            url: url.clone(),
            role,
            playlist,
            timelines,
            names_start,
        });
        self.media.truncate(MAX_MEDIA_PLAYLISTS);
    }

    fn add_multivariant(&mut self, playlist: Playlist) {
        let bandwidths =
            playlist.variants.iter().map(|it| it.bandwidth.try_into().unwrap_or(u32::MAX));
        (self.bandwidths, self.variables) = (bandwidths.collect(), playlist.variables);
        for (number, url) in (0..).zip(playlist.audio.into_values().flatten()) {
            self.roles
                .push_front((url, Role { track: Track { is_main: false, number }, bandwidth: 0 }));
        }
        for ((number, variant), &bandwidth) in (0..).zip(playlist.variants).zip(&self.bandwidths) {
            self.roles.push_front((
                variant.url,
                Role { track: Track { is_main: true, number }, bandwidth },
            ));
        }
        self.roles.truncate(MAX_ROLES);
    }

    /// The segment or part with this `url` and `range`, if a live playlist that a swarm may carry lists it.
    pub fn find(&self, url: &Url, range: Option<Range<u64>>) -> Option<(Wanted, Place)> {
        let (media, entry) =
            self.media.iter().filter(|it| !it.playlist.has_ended).find_map(|media| {
                let mut all = media.playlist.segments.iter().chain(&media.playlist.entries);
                Some((media, all.rfind(|it| it.url == *url && it.range == range)?))
            })?;
        let (Role { track, bandwidth }, playlist) = (media.role, &media.playlist);
        let is_later = |it: &&Entry| {
            it.sequence > entry.sequence
                || (it.sequence == entry.sequence && entry.part > 0 && it.part > entry.part)
        };
        let behind_edge =
            delta(playlist.entries.iter().filter(is_later).map(|it| it.duration).sum());
        let wanted = Wanted {
            url: url.as_str().into(),
            range,
            track,
            timeline: media.timelines[&entry.sequence],
            duration: delta(entry.duration),
            behind_edge,
            target: delta(playlist.target),
            bandwidth,
            could_rise: self.bandwidths.iter().any(|&it| it > bandwidth),
        };
        // RFC 8216 has players keep this far from the end.
        let hold_back =
            delta(playlist.part_target.filter(|_| entry.part > 0).unwrap_or(playlist.target)) * 3;
        let if_first = if media.names_start { TimeDelta::ZERO } else { hold_back - behind_edge };
        let place = Place {
            is_main: track.is_main,
            sequence: entry.sequence,
            part: entry.part,
            duration: wanted.duration,
            played_if_first: if_first.clamp(TimeDelta::ZERO, wanted.duration),
            hold_back,
        };
        Some((wanted, place))
    }
}

/// The count goes on from the `earlier` load, since some servers state none, and breaks leave their playlists.
fn timelines(playlist: &Playlist, text: &str, earlier: &BTreeMap<u64, u32>) -> BTreeMap<u64, u32> {
    let mut follows_break = BTreeMap::new();
    for entry in playlist.segments.iter().chain(&playlist.entries) {
        *follows_break.entry(entry.sequence).or_insert(false) |= entry.follows_break;
    }
    let stated = text
        .lines()
        .find_map(|it| it.strip_prefix("#EXT-X-DISCONTINUITY-SEQUENCE:")?.trim().parse().ok());
    // With nothing in common, a break may have come and gone unseen.
    let after_all_earlier = earlier.values().last().map(|last| last.wrapping_add(1));
    let mut count: u32 = stated.or(after_all_earlier).unwrap_or(0);
    let number = |(sequence, is_break): (u64, bool)| {
        count = earlier.get(&sequence).copied().unwrap_or(count.wrapping_add(is_break.into()));
        (sequence, count)
    };
    follows_break.into_iter().map(number).collect()
}
