use crate::fixtures::*;
use crate::tuning::UNSIGNED_LEAD;
use crate::window::Window;
use crate::wire::ShortSeq;
use crate::{Epoch, Manifest, Span};

fn manifest(epoch: Epoch, seq: u32) -> Manifest {
    generation(epoch, seq, 10).manifest().clone()
}

fn window_of(seqs: impl IntoIterator<Item = u32>, keep: Span) -> Window {
    let mut window = Window::new(keep);
    seqs.into_iter().for_each(|seq| verify(&mut window, generation(EPOCH, seq, 10)));
    window
}

#[test]
fn manifests_take_their_places_in_any_order() {
    let window = window_of([7, 3, 9, 5], MAX_DELAY);
    assert_eq!(window.manifests().map(|it| it.id.seq).collect::<Vec<_>>(), [3, 5, 7, 9]);
    assert!(window.seqs().all(|seq| window.generation(seq).is_none_or(|it| it.id().seq == seq)));
    assert_eq!(window.seqs(), 3..10);
}

#[test]
fn a_repeated_manifest_does_not_undo_a_verified_generation() {
    let mut window = window_of([4], MAX_DELAY);
    window.add_manifest(manifest(EPOCH, 4));
    assert!(window.generation(4).is_some());
}

#[test]
fn what_is_too_old_is_forgotten_and_cannot_be_replayed_in() {
    let mut window = window_of(0..=50, PERIOD * 10);
    window.add_manifest(manifest(EPOCH, 39));
    assert_eq!(window.seqs(), 40..51);
}

#[test]
fn a_later_epoch_replaces_everything_and_an_earlier_one_is_ignored() {
    let mut window = window_of(0..5, MAX_DELAY);
    window.add_manifest(manifest(NEXT_EPOCH, 2));
    window.add_manifest(manifest(EPOCH, 6));
    assert_eq!((window.epoch(), window.seqs()), (NEXT_EPOCH, 2..3));
    assert_eq!(window.generation(2), None);
}

#[test]
fn a_neighbour_cannot_name_a_place_far_beyond_the_newest_manifest() {
    let window = window_of([65_535], MAX_DELAY);
    let widen = |seq| window.widen(ShortSeq::of(seq));
    let furthest = 65_535 + UNSIGNED_LEAD;
    assert_eq!([widen(furthest), widen(furthest + 1)], [Some(furthest), None]);
    assert_eq!(Window::new(MAX_DELAY).widen(ShortSeq(0)), None);
}

#[test]
fn it_offers_what_is_verified_back_to_the_first_old_gap_less_what_is_withheld() {
    let seqs = 65_500..65_570;
    let mut window =
        window_of(seqs.clone().filter(|seq| ![65_510, 65_560].contains(seq)), MAX_DELAY);
    window.add_manifest(manifest(EPOCH, 65_560));
    let have = window.have(|seq| seq == 65_569);
    let offered: Vec<_> = (65_400..65_700).filter(|&seq| have.contains(seq)).collect();
    assert_eq!(offered, (65_511..65_569).filter(|&seq| seq != 65_560).collect::<Vec<_>>());
}
