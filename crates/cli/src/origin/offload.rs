//! The share of what viewers play that the broadcaster did not have to send.

use swarmcast_proto::{OriginStats, Rate, Rendition, SwarmStats};

#[derive(Default)]
pub struct OffloadMeter {
    /// The generations that had been published at the last reading.
    published: u64,
}

impl OffloadMeter {
    /// The offload since the last reading, in which the origin and the edge `sent` this much.
    /// Video that was never made, or that viewers missed, is no saving.
    pub fn read(
        &mut self,
        stats: OriginStats,
        renditions: &[(Rendition, SwarmStats)],
        sent: Rate,
    ) -> Option<f64> {
        let has_video = std::mem::replace(&mut self.published, stats.published) < stats.published;
        let played_of = |(rendition, swarm): &(Rendition, SwarmStats)| {
            rendition.bitrate.scaled(swarm.watching as f64 * swarm.on_time.unwrap_or(1.0))
        };
        let played: Rate = renditions.iter().map(played_of).sum();
        (has_video && played > Rate::ZERO).then(|| (1.0 - sent.ratio(played)).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_video_that_was_made_and_played_counts_as_offloaded() {
        let mut meter = OffloadMeter::default();
        let mut read = |published, on_time| {
            let swarm = SwarmStats { watching: 8, on_time: Some(on_time), ..Default::default() };
            let renditions = [(Rendition { id: 0, bitrate: Rate::kbps(2_000) }, swarm)];
            meter.read(OriginStats { published, children: 1 }, &renditions, Rate::kbps(4_000))
        };
        assert_eq!([read(5, 1.0), read(10, 0.5), read(15, 0.0)], [Some(0.75), Some(0.5), None]);
        assert_eq!([read(15, 1.0), read(20, 1.0)], [None, Some(0.75)]);
    }
}
