//! What a booking brings unasked.

use swarmcast_codec::encode;

use super::rig::*;
use crate::fixtures::*;
use crate::mesh_timers::MeshTimers;
use crate::wire::{DownstreamBody, TruncatedSeq, Wants};

#[test]
fn a_wave_gives_each_child_its_lanes_worth_one_packet_a_round_and_says_how_many_are_left() {
    let mut rig = Rig::new(100, &[3, 0, 1, 2]);
    rig.publish(1);
    rig.run(SECOND);
    let sent: Vec<_> = rig.packets().iter().map(|(to, header)| (*to, header.left)).collect();
    assert_eq!(sent, [(0, 2), (2, 0), (3, 1), (0, 1), (3, 0), (0, 0)]);
}

#[test]
fn a_partly_received_generation_is_recoded_but_no_child_gets_more_than_is_held() {
    let mut rig = Rig::new(100, &[4]);
    rig.receive(2);
    rig.run(SECOND);
    assert!((1..=2).contains(&rig.count(0)));
    let truth = full_generation(1);
    let (layout, blocks) = truth.blocks().unwrap();
    for (_, down) in rig.heard() {
        let DownstreamBody::Coded(coded) = down.body else { continue };
        let mut payload = vec![0; layout.block_len()];
        encode(layout.shape, blocks, coded.coefficients, &mut payload);
        assert!(!coded.header.verified && coded.payload == payload);
        assert_eq!(coded.coefficients.iter().filter(|&&it| it != 0).count(), 2);
    }
    rig.publish(1);
    rig.run(SECOND);
    assert_eq!((rig.count(0), rig.packets()[3].1.verified), (4, true));
}

#[test]
fn nothing_is_pushed_to_a_child_that_is_wary_silent_sated_or_in_another_epoch() {
    let mut rig = Rig::new(100, &[1; 5]);
    rig.report(0, |report| report.verify_first = true);
    rig.reports[1] = None;
    rig.report(2, |report| report.wants = Wants { from: TruncatedSeq(2), except: 0 });
    rig.report(3, |report| report.epoch = NEXT_EPOCH.tag());
    rig.run(MeshTimers::of(BITRATE).quiet());
    rig.publish(1);
    rig.run(SECOND);
    assert_eq!(rig.recipients(), [4]);
}

#[test]
fn a_generation_is_offered_for_pulls_only_once_no_more_of_it_will_be_pushed() {
    let mut rig = Rig::new(100, &[3, 3]);
    rig.publish(1);
    rig.run(SECOND);
    let mut pushes = rig.heard().filter(|(_, it)| matches!(it.body, DownstreamBody::Coded(_)));
    assert!(pushes.all(|(_, it)| {
        !it.status.have.contains(1)
            || matches!(it.body, DownstreamBody::Coded(it) if it.header.left == 0)
    }));
    assert!(rig.status(0).have.contains(1));
}

#[test]
fn hundreds_of_children_get_their_packets_in_runs_of_up_to_eight() {
    let bookings = [&[10, 0, 1][..], &[3; 500]].concat();
    let mut rig = Rig::new(8_000, &bookings);
    rig.receive(2);
    rig.run(SECOND / 2);
    assert_eq!(rig.packets().len(), 0);
    rig.publish(1);
    rig.run(SECOND);
    let packets = rig.packets();
    let runs = Vec::from_iter(packets.chunk_by(|one, next| one.0 == next.0).map(<[_]>::len));
    assert_eq!(runs, [&[8, 1][..], &[3; 500], &[2]].concat());
    assert!(packets.iter().filter(|it| it.0 == 0).map(|it| it.1.left).eq((0..10).rev()));
}

#[test]
fn fewer_children_get_runs_too_if_they_have_booked_enough() {
    let longest_run = |children| {
        let mut rig = Rig::new(20_000, &vec![30; children]);
        rig.publish(1);
        rig.run(SECOND);
        rig.packets().chunk_by(|one, next| one.0 == next.0).map(<[_]>::len).max()
    };
    assert_eq!([100, 300].map(longest_run), [Some(1), Some(8)]);
}
