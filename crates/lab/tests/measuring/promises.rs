//! Each promise is broken on purpose, and its checker alone must notice.

use swarmcast_lab::check::{self, Violations};
use swarmcast_lab::observation::Fingerprint;
use swarmcast_lab::observation::OriginObservation::{
    Crashed, Durable, Issued, Released, Restarted, Sent,
};
use swarmcast_lab::observation::ViewerObservation::{Back, Paused, Played};

use crate::script::{Broadcast, GENERATION_LEN, id, ratio};

fn none() -> Violations {
    Violations::default()
}

#[test]
fn one_flipped_bit_is_wrong_bytes_and_is_not_served() {
    let mut broadcast = Broadcast::whole();
    let mut bytes = broadcast.ledger.source().bytes(0..GENERATION_LEN);
    bytes[5_000] ^= 1;
    let played = Played {
        id: id(1, 0),
        term: id(1, 0).epoch,
        bytes: Fingerprint::of(&bytes),
        interrupted: false,
    };
    broadcast.viewer(0).sees(1_000, played).plays(1..295).stays();
    let report = broadcast.report();
    assert_eq!(report.violations, Violations { wrong_bytes: 1, ..none() });
    assert_eq!(report.audience.served, ratio(1_250, 1_300));
}

#[test]
fn a_generation_that_the_origin_never_issued_is_wrong_bytes() {
    let mut broadcast = Broadcast::whole();
    let bytes = Fingerprint::of(&broadcast.ledger.source().bytes(0..GENERATION_LEN));
    broadcast
        .viewer(0)
        .sees(1_000, Played { id: id(7, 0), term: id(7, 0).epoch, bytes, interrupted: false })
        .stays();
    assert_eq!(broadcast.report().violations, Violations { wrong_bytes: 1, ..none() });
}

#[test]
fn an_origin_that_drops_a_packet_is_caught_though_the_viewer_agrees_with_it() {
    let mut broadcast = Broadcast::silent();
    broadcast.publish(1, 0..1);
    broadcast.issue(id(1, 1), GENERATION_LEN + 188..2 * GENERATION_LEN);
    broadcast.viewer(0).plays(0..2).stays();
    assert_eq!(broadcast.report().violations, Violations { wrong_bytes: 2, ..none() });
}

#[test]
fn shortened_payloads_are_checked_by_the_start_of_every_block() {
    let broadcast = Broadcast::silent();
    let source = broadcast.ledger.source();
    // 2,444 bytes make three blocks of 815.
    let starts = [188, 1_003, 1_818].map(|start| source.bytes(start..start + 8)).concat();
    let issued = Fingerprint::of(&[]);
    assert_eq!(check::bytes::expected(source, 188, 2_444, 8, issued), Fingerprint::of(&starts));
}

#[test]
fn going_back_or_repeating_is_out_of_order() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..5).plays_at(2_000, 4).plays_at(2_000, 2).plays(5..9).stays();
    assert_eq!(broadcast.report().violations, Violations { out_of_order: 2, ..none() });
}

#[test]
fn a_later_epoch_with_a_lower_number_is_out_of_order() {
    let mut broadcast = Broadcast::silent();
    broadcast.publish(2, 0..10);
    broadcast.publish(1, 10..20);
    broadcast.viewer(0).plays(0..11).stays();
    assert_eq!(broadcast.report().violations, Violations { out_of_order: 1, ..none() });
}

#[test]
fn a_play_just_past_the_greatest_delay_is_too_late_and_not_on_time() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays_at(8_000, 0).plays_at(8_201, 1).leaves(8_300);
    let report = broadcast.report();
    assert_eq!(report.violations, Violations { too_late: 1, ..none() });
    assert_eq!(report.audience.on_time, Some(0.5));
}

#[test]
fn a_pause_excuses_only_the_one_write_that_it_interrupted() {
    let too_late = |pause: bool, interrupted| {
        let mut broadcast = Broadcast::whole();
        let plays = [0, 1].map(|index| match broadcast.played(index) {
            Played { id, term, bytes, .. } => Played { id, term, bytes, interrupted },
            _ => unreachable!(),
        });
        let viewer = broadcast.viewer(0);
        let viewer = if pause { viewer.sees(1_000, Paused).sees(20_000, Back) } else { viewer };
        viewer.sees(20_000, plays[0]).sees(20_000, plays[1]).stays();
        broadcast.report().violations.too_late
    };
    assert_eq!([too_late(true, true), too_late(true, false), too_late(false, true)], [1, 2, 2]);
}

#[test]
fn each_generation_passed_over_in_silence_is_an_unreported_skip() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..10).skips(11..13).skips(13..14).plays(15..20).stays();
    assert_eq!(broadcast.report().violations, Violations { unreported_skip: 2, ..none() });
}

#[test]
fn a_skip_may_span_a_restart_but_may_not_be_left_out() {
    let mut broadcast = Broadcast::silent();
    broadcast.publish(1, 0..10);
    broadcast.publish(2, 20..40);
    broadcast.viewer(0).plays(0..8).skips(8..20).plays(20..30).stays();
    assert_eq!(broadcast.report().violations, none());
    broadcast.viewer(0).plays(0..8).plays(10..30).stays();
    assert_eq!(broadcast.report().violations, Violations { unreported_skip: 2, ..none() });
}

#[test]
fn one_byte_over_the_cap_in_a_sliding_second_is_caught_even_across_a_restart() {
    let mut broadcast = Broadcast::silent();
    broadcast.origin(500, Sent { ip_bytes: 94_000 });
    broadcast.origin(1_500, Sent { ip_bytes: 94_000 });
    assert_eq!((broadcast.report().violations, broadcast.report().origin_peak), (none(), 1.0));
    broadcast.origin(1_600, Crashed);
    broadcast.origin(1_700, Restarted);
    broadcast.origin(2_499, Sent { ip_bytes: 1 });
    assert_eq!(broadcast.report().violations, Violations { over_cap: 1, ..none() });
}

#[test]
fn a_restart_that_reuses_its_epoch_reissues_numbers() {
    let mut broadcast = Broadcast::silent();
    broadcast.publish(1, 0..3);
    broadcast.origin(600, Crashed);
    broadcast.origin(1_000, Restarted);
    broadcast.publish(1, 10..20);
    assert_eq!(broadcast.report().violations, Violations { reissued: 3, ..none() });
}

#[test]
fn sending_what_the_disk_has_not_synced_is_caught() {
    let mut broadcast = Broadcast::silent();
    for seq in 0..3 {
        let start = u64::from(seq) * GENERATION_LEN;
        broadcast.issue(id(1, seq), start..start + GENERATION_LEN);
    }
    broadcast.origin(600, Durable { id: id(1, 1) });
    for seq in [0, 1, 2, 2] {
        broadcast.origin(600, Released { tag: 1, seq });
    }
    assert_eq!(broadcast.report().violations, Violations { sent_before_durable: 1, ..none() });
}

#[test]
fn an_earlier_epochs_sync_does_not_cover_the_same_place_in_a_new_one() {
    let mut broadcast = Broadcast::silent();
    broadcast.publish(1, 0..10);
    let bytes = Fingerprint::of(&broadcast.ledger.source().frame(50));
    broadcast.origin(2_000, Issued { id: id(2, 0), term: id(2, 0).epoch, len: 1_880, bytes });
    broadcast.origin(2_000, Released { tag: 2, seq: 0 });
    assert_eq!(broadcast.report().violations, Violations { sent_before_durable: 1, ..none() });
}
