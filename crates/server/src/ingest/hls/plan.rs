//! Which media playlists to follow, and which of them each rendition carries.

use std::cmp::Reverse;

use swarmcast_media::objects::Variant;
use swarmcast_proto::{MAX_RENDITIONS, Rate};
use url::Url;

use super::playlist::{Playlist, UnreadLine, Variables};

/// All that is taken from the playlist that the operator named.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Where that playlist came from.
    pub source: Url,
    /// Highest first.
    pub variants: Vec<Variant>,
    /// Each variant's mean rate, sound included, if the playlist gives it.
    pub mean_rates: Vec<Option<Rate>>,
    /// Each track's media playlist.
    pub tracks: Vec<Url>,
    /// What those may import.
    pub variables: Variables,
    /// What could not be read of that playlist.
    pub unread: Option<UnreadLine>,
}

impl Plan {
    /// Each variant stream becomes a rendition, with its default audio. Other languages and
    /// subtitles are left to the CDN, since every viewer of a rendition receives all of it.
    pub fn new(playlist: Playlist, source: Url) -> Self {
        let Playlist { variants: mut streams, audio, variables, unread, .. } = playlist;
        let mut plan = Self {
            source,
            variants: Vec::new(),
            mean_rates: Vec::new(),
            tracks: Vec::new(),
            variables,
            unread,
        };
        if streams.is_empty() {
            let tracks = vec![plan.track(plan.source.clone())];
            plan.variants.push(Variant { bandwidth: 0, tracks });
            plan.mean_rates.push(None);
        }
        streams.sort_by_key(|stream| Reverse(stream.bandwidth));
        // The same rate again is a backup of the same stream.
        streams.dedup_by_key(|stream| stream.bandwidth);
        for stream in streams {
            let is_carried = |variant: &Variant| plan.tracks[variant.tracks[0]] == stream.url;
            if plan.variants.len() == MAX_RENDITIONS || plan.variants.iter().any(is_carried) {
                continue;
            }
            let sound = stream.audio.and_then(|group| audio.get(&group).cloned()?);
            let urls = [Some(stream.url), sound].into_iter().flatten();
            let mut tracks: Vec<_> = urls.map(|url| plan.track(url)).collect();
            tracks.dedup();
            let bandwidth = stream.bandwidth.try_into().unwrap_or(u32::MAX);
            plan.variants.push(Variant { bandwidth, tracks });
            let average = stream.average.filter(|it| (1_000..=bandwidth.into()).contains(it));
            plan.mean_rates.push(average.map(|bits| Rate::bytes_per_sec(bits / 8)));
        }
        plan
    }

    /// Whether it has the same renditions, though perhaps at new addresses. Stitchers give a fresh
    /// token at each request, and some packagers revise `BANDWIDTH` as they go.
    pub fn is_like(&self, other: &Self) -> bool {
        let file_name = |url: &Url| url.path().rsplit('/').next().map(String::from);
        let has_same_files =
            self.tracks.iter().map(file_name).eq(other.tracks.iter().map(file_name));
        let has_same_tracks = self
            .variants
            .iter()
            .map(|it| &it.tracks)
            .eq(other.variants.iter().map(|it| &it.tracks));
        self.variants == other.variants || (has_same_tracks && has_same_files)
    }

    /// The `BANDWIDTH` of the highest variant that has this track, in bit/s. Zero if not known.
    pub fn bandwidth_of(&self, track: usize) -> u32 {
        self.variants.iter().find(|it| it.tracks.contains(&track)).map_or(0, |it| it.bandwidth)
    }

    fn track(&mut self, url: Url) -> usize {
        self.tracks.iter().position(|known| *known == url).unwrap_or_else(|| {
            self.tracks.push(url);
            self.tracks.len() - 1
        })
    }
}
