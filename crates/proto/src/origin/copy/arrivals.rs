//! What has come by the live copy, made whole from our own feed and kept in order. See journal 6302.

use std::collections::{BTreeMap, VecDeque};

use super::holdings::Label;
use super::message::Message;
use crate::{Generation, Instant, Manifest, TimeDelta};

/// Our feed has this long to bring a generation whose manifest has come. A later feed would hold the log up.
const FEED_PATIENCE: TimeDelta = TimeDelta::millis(300);
/// The bytes that we have then asked for hold up later generations for this much longer.
const RESEND_PATIENCE: TimeDelta = TimeDelta::secs(1);
/// A rendition's feeds are taken to be the same once ours has had so many generations in a row.
const SAME_FEED_RUN: u32 = 16;

struct Arrival {
    manifest: Manifest,
    /// `None` until we have its bytes.
    generation: Option<Generation>,
    came: Instant,
}

#[derive(Default)]
pub(super) struct Arrivals {
    /// In the order of the other origin's log.
    queue: VecDeque<Arrival>,
    /// What we have yet to find in our feed or give up on, whether or not it came whole, and when it came.
    sought: VecDeque<(Manifest, Instant)>,
    /// For each rendition, how many in a row have been found since the other was last told.
    runs: BTreeMap<u8, u32>,
}

impl Arrivals {
    /// Takes a genuine `manifest`, with its `generation` if that came too.
    pub fn push(&mut self, now: Instant, manifest: Manifest, generation: Option<Generation>) {
        if let Some(known) = self.queue.iter_mut().find(|it| it.manifest == manifest) {
            known.generation = known.generation.take().or(generation);
        } else {
            self.sought.extend((!manifest.last).then(|| (manifest.clone(), now)));
            self.queue.push_back(Arrival { manifest, generation, came: now });
        }
    }

    /// Looks for them in our `own` feed. Returns what to tell the other origin.
    pub fn seek(
        &mut self,
        now: Instant,
        own: impl Fn(&Manifest) -> Option<Generation>,
    ) -> Vec<Message> {
        let mut news = Vec::new();
        self.sought.retain(|(manifest, came)| {
            let (found, rendition) = (own(manifest), manifest.id.epoch.rendition);
            if found.is_none() && now - *came < FEED_PATIENCE {
                return true;
            }
            let run = self.runs.entry(rendition).or_default();
            *run = if found.is_some() { *run % SAME_FEED_RUN + 1 } else { 0 };
            news.extend((*run == SAME_FEED_RUN).then_some(Message::SameFeed { rendition }));
            let is_awaited =
                |it: &&mut Arrival| it.generation.is_none() && it.manifest == *manifest;
            match (self.queue.iter_mut().find(is_awaited), found) {
                (Some(awaited), Some(found)) => awaited.generation = Some(found),
                (Some(_), None) => {
                    news.push(Message::Lack { label: Label::of(manifest), rendition })
                }
                (None, _) => {}
            }
            false
        });
        news
    }

    /// The next that is whole, unless an earlier one is still worth waiting for.
    pub fn pop(&mut self, now: Instant) -> Option<Generation> {
        loop {
            let is_due = |it: &&Arrival| {
                it.generation.is_some() || now - it.came > FEED_PATIENCE + RESEND_PATIENCE
            };
            self.queue.front().filter(is_due)?;
            if let Some(generation) = self.queue.pop_front()?.generation {
                return Some(generation);
            }
        }
    }

    /// The other end is new. It knows nothing of our feed, and cannot send what the last one left out.
    pub fn on_renewed(&mut self) {
        self.queue.retain(|it| it.generation.is_some());
        (self.sought, self.runs) = Default::default();
    }
}
