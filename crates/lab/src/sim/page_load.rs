//! A browser's first visit: the download of the page, before which the core cannot start.
//!
//! It has the viewer's downlink to itself and no other host takes part, so it is played out at once.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use swarmcast_proto::{Instant, Rate, TimeDelta, UDP_OVERHEAD};

use super::https::{Event, Https, REQUEST_HEADER_BYTES, RESPONSE_HEADER_BYTES};
use crate::network::{HostId, Rng, RngStream, SITE_RTT, World};

/// The HTML, which names the other files, and so is fetched first.
pub const HTML_BYTES: usize = 2_000;
/// A download that has not ended by now is given up, and counted as ended.
const PATIENCE: TimeDelta = TimeDelta::secs(60);
const PEER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 443);

/// When the parts of a page have come.
#[derive(Clone, Copy)]
pub struct PageLoad {
    /// The HTML has a script of its own, which connects to a tracker.
    pub html: Instant,
    pub core: Instant,
}

impl PageLoad {
    /// The host `id` asks the site, at `asked`, for a page of `bytes` in all.
    pub fn new(world: &World, id: HostId, asked: Instant, bytes: usize) -> Self {
        let host = world.host(id);
        let path = Path {
            one_way: SITE_RTT / 2 + host.access,
            downlink: host.download,
            loss: 1.0 - (1.0 - world.scenario.network.loss) * (1.0 - host.extra_loss),
        };
        let files = [HTML_BYTES, bytes.saturating_sub(HTML_BYTES)];
        let [html, core] = path.fetch_in_turn(files, &mut world.rng(RngStream::Page, id));
        Self { html: asked + html, core: asked + core }
    }
}

struct Path {
    one_way: TimeDelta,
    downlink: Rate,
    loss: f64,
}

/// One end of the connection, and the packets on their way to it with when they arrive.
#[derive(Default)]
struct End {
    https: Https,
    arriving: VecDeque<(Instant, Vec<u8>)>,
}

impl Path {
    /// How long after the start each of the `files`, given by their sizes, has come.
    fn fetch_in_turn(&self, files: [usize; 2], rng: &mut Rng) -> [TimeDelta; 2] {
        let (mut browser, mut site, mut now) = (End::default(), End::default(), Instant::ZERO);
        let socket = browser.https.connect(now, PEER);
        files.map(|bytes| {
            browser.https.send(now, socket, &[], REQUEST_HEADER_BYTES);
            while browser.https.poll().is_none() {
                if let Some(Event::Message(socket, _)) = site.https.poll() {
                    site.https.send(now, socket, &[], RESPONSE_HEADER_BYTES + bytes);
                }
                let browser_due = self.send(now, &mut browser.https, &mut site, None, rng);
                let site_due =
                    self.send(now, &mut site.https, &mut browser, Some(self.downlink), rng);
                now = browser_due.min(site_due).max(now + TimeDelta::micros(1));
                if now > Instant::ZERO + PATIENCE {
                    return PATIENCE;
                }
                browser.receive(now, false);
                site.receive(now, true);
            }
            now - Instant::ZERO
        })
    }

    /// Sends what is due through any `bottleneck`. Returns the next timer of `from` or arrival at `to`.
    fn send(
        &self,
        now: Instant,
        from: &mut Https,
        to: &mut End,
        bottleneck: Option<Rate>,
        rng: &mut Rng,
    ) -> Instant {
        let timer = from.flush(now, |_, packet, extra| {
            let ip_bytes = (UDP_OVERHEAD + packet.len() + extra) as u64;
            let earliest = now + self.one_way;
            let begins = to.arriving.back().map_or(earliest, |(last, _)| earliest.max(*last));
            let takes = bottleneck.map_or(TimeDelta::ZERO, |rate| rate.time_for(ip_bytes));
            if !rng.chance(self.loss) {
                to.arriving.push_back((begins + takes, packet.into()));
            }
            true
        });
        to.arriving.front().map_or(timer, |(arrives, _)| timer.min(*arrives))
    }
}

impl End {
    fn receive(&mut self, now: Instant, listens: bool) {
        let arrived = self.arriving.partition_point(|(arrives, _)| *arrives <= now);
        for (_, packet) in self.arriving.drain(..arrived) {
            self.https.receive(now, PEER, &packet, listens);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(downlink_kbps: u64, loss: f64) -> f64 {
        let path =
            Path { one_way: TimeDelta::millis(15), downlink: Rate::kbps(downlink_kbps), loss };
        let fetch = |seed| {
            path.fetch_in_turn([HTML_BYTES, 400_000], &mut Rng::new(seed, RngStream::Page, 0))[1]
        };
        (0..20).map(|seed| fetch(seed).as_secs_f64()).sum::<f64>() / 20.0
    }

    #[test]
    fn a_page_takes_its_round_trips_its_share_of_the_link_and_longer_under_loss() {
        let (fast, slow, lossy) =
            (seconds(100_000, 0.0), seconds(2_000, 0.0), seconds(100_000, 0.05));
        assert!((0.2..0.35).contains(&fast), "{fast}");
        assert!((1.75..2.0).contains(&slow), "{slow}");
        assert!(lossy > 1.3 * fast, "{lossy}");
        assert_eq!(seconds(100_000, 1.0), PATIENCE.as_secs_f64());
    }
}
