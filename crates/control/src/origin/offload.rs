//! The share of what viewers play that the broadcaster did not have to send.

use swarmcast_proto::wire::Viewing;
use swarmcast_proto::{OriginStats, Rate, Rendition, Respondent, SwarmStats};

/// Of those `watching`, the share whose players show what they are given. No HLS player is in the `sample`.
pub fn playing_share(sample: &[Respondent], watching: usize, hls_players: usize) -> f64 {
    let is_stopped = |it: &Respondent| {
        matches!(it.report.viewing, Viewing::Paused | Viewing::NeedsTap | Viewing::Undecodable)
    };
    let is_fed = |it: &Respondent| is_stopped(it) || it.report.first_picture.is_some();
    let votes = Respondent::votes(sample, |it| it.is_present && is_fed(it));
    let all: f64 = votes.iter().map(|(_, vote)| vote).sum();
    let stopped: f64 = votes.iter().filter(|(it, _)| is_stopped(it)).map(|(_, vote)| vote).sum();
    let sampled = watching.saturating_sub(hls_players) as f64 / watching.max(1) as f64;
    1.0 - if stopped > 0.0 { sampled * stopped / all } else { 0.0 }
}

#[derive(Default)]
pub struct OffloadMeter {
    /// The generations that had been published at the last reading.
    published: u64,
}

impl OffloadMeter {
    /// The offload since the last reading, in which the origin and the edge `sent` this much.
    /// Video that was never made, or that viewers missed or did not play, is no saving.
    pub fn read(
        &mut self,
        stats: OriginStats,
        (renditions, playing_share): (&[(Rendition, SwarmStats)], f64),
        sent: Rate,
    ) -> Option<f64> {
        let has_video = std::mem::replace(&mut self.published, stats.published) < stats.published;
        let played_of = |(rendition, swarm): &(Rendition, SwarmStats)| {
            rendition.bitrate.scaled(swarm.watching as f64 * swarm.on_time.unwrap_or(1.0))
        };
        let played = renditions.iter().map(played_of).sum::<Rate>().scaled(playing_share);
        (has_video && played > Rate::ZERO).then(|| (1.0 - sent.ratio(played)).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::wire::ScreenReport;

    use super::*;

    #[test]
    fn a_paused_browser_plays_nothing_and_does_not_speak_for_hls_players() {
        let sample = [Viewing::Paused, Viewing::Playing].map(|viewing| Respondent {
            report: ScreenReport { viewing, first_picture: Some(1), ..ScreenReport::default() },
            is_present: true,
            prefix: 0,
            frozen: 0.0,
            start: None,
            is_new_start: false,
        });
        assert_eq!([0, 5].map(|hls_players| playing_share(&sample, 10, hls_players)), [0.5, 0.75]);
        assert_eq!(playing_share(&[], 10, 0), 1.0);
    }

    #[test]
    fn only_video_that_was_made_and_played_counts_as_offloaded() {
        let mut meter = OffloadMeter::default();
        let mut read = |published, on_time| {
            let swarm = SwarmStats { watching: 8, on_time: Some(on_time), ..Default::default() };
            let renditions = [(Rendition { id: 0, bitrate: Rate::kbps(2_000) }, swarm)];
            meter.read(
                OriginStats { published, children: 1, ..Default::default() },
                (&renditions, 1.0),
                Rate::kbps(4_000),
            )
        };
        assert_eq!([read(5, 1.0), read(10, 0.5), read(15, 0.0)], [Some(0.75), Some(0.5), None]);
        assert_eq!([read(15, 1.0), read(20, 1.0)], [None, Some(0.75)]);
    }
}
