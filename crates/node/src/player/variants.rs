//! The multivariant playlist of HLS, which lists every rendition.
//!
//! A viewer receives one rendition at a time, so every variant has the same segments. A player sees
//! only the home network and takes the top one, which leaves the choice to the viewer. One that keeps
//! to a lower variant has been told to, and the viewer follows it. See journal 112.

use std::collections::BTreeMap;
use std::fmt::Write;

use swarmcast_proto::{Instant, Rendition, TimeDelta};

/// Players try several variants as they start, so only a choice that lasts this long counts.
const SETTLING: TimeDelta = TimeDelta::secs(8);
/// `BANDWIDTH` is the peak, as MPEG-TS, and we know the mean, as CMAF.
const PEAK_FACTOR: f64 = 1.3;

#[derive(Default)]
pub struct Variants {
    /// Highest first.
    pub renditions: Vec<Rendition>,
    /// When each variant's present run of requests began, and when it ends unless another comes.
    requests: BTreeMap<u8, (Instant, Instant)>,
}

impl Variants {
    /// `None` for a stream of one rendition.
    pub fn playlist(&self) -> Option<String> {
        let mut text = String::from("#EXTM3U\n");
        for Rendition { id, bitrate } in &self.renditions {
            let peak = 8 * bitrate.scaled(PEAK_FACTOR).as_bytes_per_sec();
            let _ = writeln!(text, "#EXT-X-STREAM-INF:BANDWIDTH={peak}\nr{id}/stream.m3u8");
        }
        (self.renditions.len() > 1).then_some(text)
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
    use swarmcast_proto::Rate;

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
