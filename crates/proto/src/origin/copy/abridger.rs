//! Leaves out of the live copy the bytes that the other origin has in its own feed. See journal 6302.
//!
//! Two origins cut one feed alike, so a manifest is then all that the other needs. It says in which renditions
//! that is so, and asks for whatever it turns out to lack. [`Arrivals`](super::arrivals) is its end.

use std::collections::{BTreeSet, VecDeque};

use super::holdings::Label;
use super::message::Message;
use crate::{Generation, Instant};

#[derive(Default)]
pub(super) struct Abridger {
    /// The renditions of which only manifests are sent.
    renditions: BTreeSet<u8>,
    /// What has lately been sent so, and when.
    abridged: VecDeque<(Generation, Instant)>,
}

impl Abridger {
    pub fn abridges(&self, rendition: u8) -> bool {
        self.renditions.contains(&rendition)
    }

    /// What to send for a `generation` that we have signed.
    pub fn message_for(&mut self, now: Instant, generation: Generation) -> Vec<u8> {
        let manifest = generation.manifest();
        if manifest.last || !self.abridges(manifest.id.epoch.rendition) {
            return Message::of_generation(&generation);
        }
        let message = Message::Manifest(manifest.clone()).encode();
        self.abridged.push_back((generation, now));
        message
    }

    pub fn on_same_feed(&mut self, rendition: u8) {
        self.renditions.insert(rendition);
    }

    /// The other's feed lacks this generation. Returns those of its rendition from there on, which must go
    /// whole after all, each with when it was first sent.
    pub fn on_lack(&mut self, label: &Label, rendition: u8) -> Vec<(Generation, Instant)> {
        self.renditions.remove(&rendition);
        let first = self.abridged.iter().position(|(it, _)| Label::of(it.manifest()) == *label);
        let later = self.abridged.split_off(first.unwrap_or(self.abridged.len()));
        let (lacked, others): (Vec<_>, _) =
            later.into_iter().partition(|(it, _)| it.id().epoch.rendition == rendition);
        self.abridged.extend(others);
        lacked
    }

    pub fn forget_before(&mut self, time: Instant) {
        self.abridged.drain(..self.abridged.partition_point(|&(_, sent)| sent < time));
    }
}
