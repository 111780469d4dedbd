//! The multivariant playlist of HLS, which lists every rendition.
//!
//! A viewer receives one rendition at a time, so every variant has the same segments. A player sees
//! only the home network and takes the top one, which leaves the choice to the viewer. One that keeps
//! to a lower variant has been told to, and the viewer follows it. See journal 112.

use std::collections::BTreeMap;

use swarmcast_proto::{Instant, Rate, Rendition, TimeDelta};

use super::hls_feed::PlayerId;

/// Players try several variants as they start, so only a choice that lasts this long counts.
const SETTLING: TimeDelta = TimeDelta::secs(8);
/// `BANDWIDTH` is the peak, as MPEG-TS, and we know the mean, as CMAF.
const PEAK_FACTOR: f64 = 1.3;
/// A variant must state one, though a player that has no other makes no choice by it.
const UNKNOWN_BITRATE: Rate = Rate::kbps(2_000);

#[derive(Default)]
pub struct Variants {
    /// Highest first.
    pub renditions: Vec<Rendition>,
    /// When each variant's present run of requests began, and when it ends unless another comes.
    requests: BTreeMap<u8, (Instant, Instant)>,
}

impl Variants {
    /// It sends a `player` to a folder of its own, since two on one host are otherwise alike.
    pub fn playlist(&self, player: PlayerId) -> String {
        let variant = |bitrate: Rate, folder: String| {
            let peak = 8 * bitrate.scaled(PEAK_FACTOR).as_bytes_per_sec();
            format!("#EXT-X-STREAM-INF:BANDWIDTH={peak}\np{player:x}/{folder}stream.m3u8\n")
        };
        let variants = match &self.renditions[..] {
            [] => variant(UNKNOWN_BITRATE, String::new()),
            [only] => variant(only.bitrate, String::new()),
            all => all.iter().map(|it| variant(it.bitrate, format!("r{}/", it.id))).collect(),
        };
        format!("#EXTM3U\n{variants}")
    }

    /// If the player keeps to this `rendition`, it will ask again within `absence`.
    pub fn on_request(&mut self, now: Instant, rendition: u8, absence: TimeDelta) {
        let run = self.requests.get(&rendition).filter(|&&(_, ends)| now < ends);
        self.requests.insert(rendition, (run.map_or(now, |&(first, _)| first), now + absence));
    }

    /// The highest that any player is asking for, unless that is the top one.
    pub fn wanted(&self, now: Instant) -> Option<u8> {
        let (rank, id, first) = self.renditions.iter().enumerate().find_map(|(rank, it)| {
            let &(first, ends) = self.requests.get(&it.id)?;
            (now < ends).then_some((rank, it.id, first))
        })?;
        (rank > 0 && now - first >= SETTLING).then_some(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn variants() -> Variants {
        let renditions = [(2, 2_000), (0, 1_000), (1, 500)];
        let renditions = renditions.map(|(id, kbps)| Rendition { id, bitrate: Rate::kbps(kbps) });
        Variants { renditions: renditions.into(), ..Variants::default() }
    }

    #[test]
    fn a_choice_holds_between_the_requests_for_long_segments() {
        let (mut variants, mut now) = (variants(), Instant::ZERO);
        for _ in 0..3 {
            variants.on_request(now, 1, TimeDelta::secs(40));
            now += TimeDelta::secs(10);
            assert_eq!(variants.wanted(now), Some(1));
        }
    }

    #[test]
    fn only_a_lasting_choice_of_a_lower_variant_is_followed() {
        let (mut variants, mut now) = (variants(), Instant::ZERO);
        let mut ask_for = |ids: &[u8], seconds| {
            for _ in 0..seconds {
                now += TimeDelta::secs(1);
                ids.iter().for_each(|&id| variants.on_request(now, id, SETTLING));
            }
            variants.wanted(now)
        };
        assert_eq!([ask_for(&[1], 4), ask_for(&[2], 20), ask_for(&[1], 4)], [None; 3]);
        assert_eq!([ask_for(&[1], 6), ask_for(&[0, 1], 10)], [Some(1), Some(0)]);
        assert_eq!([ask_for(&[0, 2], 1), ask_for(&[], 10)], [None; 2]);
    }
}
