//! Where ExoPlayer waits for video, since it gives up after four refusals. See journal 6151.
//!
//! No master playlist can be written before the tracks are known. So the player is sent blank lines, as a viewer's own
//! HLS does, until it could start. Its answer is then broken off, and it joins again like any newcomer.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Bytes;
use parking_lot::Mutex;
use swarmcast_http::{Body, Response};
use swarmcast_media::hls::MediaPlaylist;
use swarmcast_proto::IpPrefix;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::reply;

/// Its name, under `/hls/`.
pub(super) const FILE: &str = "waiting.m3u8";
/// Each holds a connection to the origin. Any more are refused, as other players are.
const MOST: usize = 512;
const MOST_PER_NETWORK: usize = 64;
/// ExoPlayer gives up on a connection that is silent for 8 s, and our nginx too.
const BLANK_INTERVAL: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The network of each player that is waiting, unless its address is a private one.
#[derive(Default)]
pub(super) struct WaitingRoom(Arc<Mutex<Vec<Option<IpPrefix>>>>);

impl WaitingRoom {
    /// The answer for a player at this `address`, which lasts until the wait `is_over`. `None` if there is no room.
    pub fn enter(
        &self,
        address: IpAddr,
        is_over: impl Future<Output = ()> + Send + 'static,
    ) -> Option<Response> {
        let (waiting, network) = (self.0.clone(), IpPrefix::of((address, 0).into()));
        {
            let mut waiting = waiting.lock();
            let neighbours = waiting.iter().filter(|&&it| it.is_some() && it == network).count();
            (waiting.len() < MOST && neighbours < MOST_PER_NETWORK)
                .then(|| waiting.push(network))?;
        }
        let (sender, receiver) = mpsc::channel(1);
        tokio::spawn(async move {
            let (is_over, mut due) = (tokio::spawn(is_over), Instant::now());
            let mut line = MediaPlaylist::FIRST_LINE;
            while !(is_over.is_finished() || sender.is_closed()) {
                if Instant::now() >= due && sender.try_send(Bytes::from(line)).is_ok() {
                    (line, due) = ("\n", Instant::now() + BLANK_INTERVAL);
                }
                sleep(POLL_INTERVAL).await;
            }
            is_over.abort();
            let mut waiting = waiting.lock();
            let place = waiting.iter().position(|&it| it == network).expect("it has entered");
            waiting.swap_remove(place);
        });
        Some(reply::held_playlist(Body::Held(receiver)))
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use http_body_util::BodyExt;

    use super::*;
    use crate::pair_tests::run;

    #[test]
    fn an_answer_begins_as_a_playlist_and_is_broken_off_when_the_wait_is_over() {
        run(async {
            let (begin, begun) = tokio::sync::oneshot::channel::<()>();
            let answer = WaitingRoom::default().enter([192, 0, 2, 1].into(), async {
                _ = begun.await;
            });
            let mut body = answer.unwrap().into_body();
            assert_eq!(body.frame().await.unwrap().unwrap().into_data().unwrap(), "#EXTM3U\n");
            drop(begin);
            assert!(body.collect().await.is_err());
        });
    }

    #[test]
    fn one_network_cannot_fill_it_and_those_who_leave_give_their_places_back() {
        run(async {
            let room = WaitingRoom::default();
            let enter = |network: u8| room.enter([11, network, 0, 1].into(), pending());
            let first = Vec::from_iter(std::iter::from_fn(|| enter(0)));
            let others = Vec::from_iter((0..).map_while(|nth| enter(1 + (nth % 100) as u8)));
            assert_eq!([first.len(), others.len()], [MOST_PER_NETWORK, MOST - MOST_PER_NETWORK]);
            drop(first);
            while enter(0).is_none() {
                sleep(POLL_INTERVAL).await;
            }
        });
    }
}
