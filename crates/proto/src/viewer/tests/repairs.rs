//! When a viewer pulls what its pushes did not bring, and from whom.

use std::iter::repeat_n;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use swarmcast_codec::{MAX_BLOCKS, encode};

use crate::fixtures::*;
use crate::tuning::{HEDGE, HEDGE_LOAD, NEARLY_WHOLE, PUSH_PATIENCE, STALL};
use crate::viewer::parents::{ParentId, Parents};
use crate::viewer::receive::Receiver;
use crate::viewer::receive::requests::{PlayoutPosition, SERVICE};
use crate::wire::{
    CodedPacket, Have, PacketHeader, ReceiverReport, Status, TruncatedSeq, Upstream,
};
use crate::*;

/// The generation that is to be repaired.
const SEQ: u32 = 1;
const PUSHER: ParentId = ParentId::new(0);
const HOLDERS: [ParentId; 2] = [ParentId::new(1), ParentId::new(2)];
const ROUND_TRIP: TimeDelta = TimeDelta::millis(40);
/// Long enough for a packet that was overtaken to arrive.
const MOMENT: TimeDelta = TimeDelta::millis(30);

/// A viewer's receiving half, with three parents that answer no pull.
struct Bench {
    now: Instant,
    receiver: Receiver,
    parents: Parents,
    rng: ChaCha8Rng,
}

impl Bench {
    /// The pusher has brought all but `missing` packets, and has said that `owed` more will follow.
    fn lacking(missing: u8, owed: u8) -> Self {
        let (now, mut net) = (at(0) + ROUND_TRIP, Notepad::default());
        let mut parents = Parents::new(crate::Profile::Native);
        for index in 0..=HOLDERS.len() {
            let slot = ParentId::new(index);
            let contact =
                PeerAddress { address: address(index as u16), key: PeerKey([index as u8; 32]) };
            parents.connect(at(0), contact, false, &mut net);
            parents.on_connected(now, slot);
            parents.on_status(now, slot, &status(0));
            parents.get_mut(slot).unwrap().on_data(now);
        }
        let mut receiver = Receiver::new(MAX_DELAY, Fidelity::REAL, now);
        receiver.cache.add_manifest(full_generation(SEQ).manifest().clone());
        receiver.follow_from(now, SEQ, &parents);
        let mut bench = Self { now, receiver, parents, rng: rng() };
        (0..MAX_BLOCKS as u8 - missing).rev().for_each(|left| bench.push(SEQ, left + owed));
        bench
    }

    /// The two other parents are trusted, have verified it, and have this `load`.
    fn with_holders(mut self, load: u8) -> Self {
        let have = Have { newest: TruncatedSeq::of(SEQ), recent: 1, run: 0 };
        for slot in HOLDERS {
            self.trust(slot);
            self.parents.on_status(self.now, slot, &Status { have, ..status(load) });
            self.receiver.on_have(self.now, slot, &have, &self.parents);
        }
        self
    }

    fn trust(&mut self, slot: ParentId) {
        self.parents.get_mut(slot).unwrap().on_verified_data();
    }

    fn push(&mut self, seq: u32, left: u8) {
        let generation = full_generation(seq);
        let (layout, blocks) = generation.blocks().unwrap();
        let coefficients: [u8; MAX_BLOCKS] = self.rng.random();
        let mut payload = vec![0; layout.block_len()];
        encode(layout.shape, blocks, &coefficients, &mut payload);
        let (seq, len) = (TruncatedSeq::of(seq), layout.len);
        let header =
            PacketHeader { seq, len, small_mtu: false, verified: false, request_id: 0, left };
        let coded = CodedPacket { header, coefficients: &coefficients, payload: &payload };
        self.receiver.on_coded(self.now, PUSHER, &coded, true, &mut self.parents, &mut self.rng);
    }

    /// Runs on for `span`. Returns who was asked for the generation, and for how many packets.
    fn pulls_within(&mut self, span: TimeDelta) -> Vec<(ParentId, u8)> {
        let Self { now, receiver, parents, rng } = self;
        let position = PlayoutPosition {
            head: Some(SEQ),
            urgent_before: 0,
            live_from: 0,
            in_order: false,
            upload_lanes: 0,
        };
        for _ in 0..span.as_millis() {
            *now += TimeDelta::millis(1);
            if receiver.next_review() <= *now {
                receiver.review(*now, position, parents, rng, &mut Notepad::default());
            }
        }
        let mut net = Notepad::default();
        parents.report(*now, |_| ReceiverReport::default(), &mut net);
        let pulls = net.messages.iter().flat_map(|(conn, message)| {
            let Some(Upstream::Report(report)) = Upstream::parse(message) else { panic!() };
            report.pulls.into_iter().map(|pull| (ParentId::new(conn.0.into()), pull))
        });
        let ours = pulls.filter(|(_, pull)| pull.seq == TruncatedSeq::of(SEQ));
        ours.map(|(slot, pull)| (slot, pull.count)).collect()
    }
}

fn status(load: u8) -> Status {
    Status { epoch: EPOCH.tag(), pull_credit: MAX_BLOCKS as u8, load, ..Status::default() }
}

#[test]
fn what_a_parent_still_owes_is_waited_for_before_it_is_pulled() {
    let mut bench = Bench::lacking(2, 2).with_holders(0);
    assert_eq!(bench.pulls_within(PUSH_PATIENCE - MOMENT), []);
    assert!(matches!(bench.pulls_within(MOMENT * 2)[..], [(_, 2)]));
}

#[test]
fn a_push_of_a_later_generation_has_what_its_sender_still_owed_pulled_without_that_wait() {
    for owed in [2, NEARLY_WHOLE as u8 + 1] {
        let mut bench = Bench::lacking(owed, owed).with_holders(0);
        assert_eq!(bench.pulls_within(MOMENT), []);
        bench.push(SEQ + 1, 0);
        let pulls = bench.pulls_within(MOMENT);
        assert!(matches!(pulls[..], [(_, count)] if count == owed), "{pulls:?} for {owed}");
    }
}

#[test]
fn a_nearly_whole_generation_that_nobody_has_verified_is_repaired_from_a_trusted_part() {
    let mut bench = Bench::lacking(2, 0);
    bench.trust(PUSHER);
    assert_eq!(bench.pulls_within(MOMENT), [(PUSHER, 2)]);
}

#[test]
fn an_untrusted_part_is_left_alone_until_the_generation_has_stalled() {
    assert_eq!(Bench::lacking(2, 0).pulls_within(STALL - MOMENT), []);
}

#[test]
fn a_wary_viewer_repairs_from_no_part_however_trusted() {
    let mut bench = Bench::lacking(2, 0);
    bench.trust(PUSHER);
    bench.receiver.pollution.follow(bench.now, repeat_n(Status::MAX_ALERT, 3));
    assert_eq!(bench.pulls_within(STALL * 2), []);
}

/// The pulls for a small repair from holders with this `load`: at first, and once those have lapsed.
fn repair_and_retry(load: u8) -> [Vec<(ParentId, u8)>; 2] {
    let mut bench = Bench::lacking(HEDGE, 0).with_holders(load);
    [MOMENT, ROUND_TRIP + SERVICE + MOMENT].map(|span| bench.pulls_within(span))
}

#[test]
fn a_small_repair_is_asked_of_one_parent_and_once_unanswered_of_two() {
    let [first, retry] = repair_and_retry(HEDGE_LOAD - 1);
    assert!(matches!(first[..], [(_, HEDGE)]), "{first:?}");
    assert_eq!(retry, HOLDERS.map(|slot| (slot, HEDGE)));
}

#[test]
fn an_unanswered_repair_is_not_also_asked_of_a_second_parent_that_is_heavily_loaded() {
    let [first, retry] = repair_and_retry(HEDGE_LOAD);
    assert!(matches!(retry[..], [(_, HEDGE)]) && retry != first, "{first:?}, then {retry:?}");
}
