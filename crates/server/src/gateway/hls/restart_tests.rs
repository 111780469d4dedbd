//! What players are given by an origin whose index is behind, or was only read from the disk.

use super::index::{Piece, Record};
use super::tests::{Run, media_of_edition, segments};
use super::*;

/// Five pieces from long ago.
fn old_index() -> Index {
    let (mut made, mut index, mut run) = (Index::default(), Index::default(), Run::new(1, 0, 0));
    (0..101).for_each(|nth| run.step(&mut made, nth % 20 == 0));
    let shift = made.end().saturating_sub(clock::wall()) + Duration::from_secs(100);
    for piece in &made.timelines[0].pieces {
        index.apply(Record::Piece(Piece { date: piece.date - shift, ..piece.clone() }));
    }
    index
}

#[test]
fn a_tail_that_is_listed_after_a_jump_is_only_for_newcomers() {
    let (mut index, mut first, mut second) =
        (Index::default(), Run::new(1, 0, 0), Run::new(2, 0, 30));
    (0..101).for_each(|nth| first.step(&mut index, nth % 20 == 0));
    let last = index.timelines[0].pieces.back().unwrap().clone();
    index.open_edition(last.end() + Duration::from_secs(15), 5);
    index.append_tail(0, vec![Piece { keyframe: 100, seqs: 100..120, ..last }]);
    assert_eq!(media_of_edition(&index, 0, 0, 0), "");

    (0..21).for_each(|nth| second.step(&mut index, nth % 20 == 0));
    let [earlier, newcomers] =
        [0, index.edition.id].map(|it| segments(&media_of_edition(&index, 0, 0, it)));
    let is_placeholder = earlier.values().map(|it| it.2.contains(playlist::PLACEHOLDER_FOLDER));
    assert_eq!(Vec::from_iter(is_placeholder), [true, true, true, false]);
    assert_eq!((newcomers.len(), newcomers.last_key_value()), (7, earlier.last_key_value()));
}

#[test]
fn a_cache_that_waits_while_an_old_index_is_copied_is_given_no_number_again() {
    let (hls, mut copy) = (Hls::default(), old_index());
    copy.is_current = true;
    let (number, mark) = copy.cursor()[0].unwrap();
    let tag = follower::write_place((number + 4, mark));
    let request = Request {
        uri: &hyper::Uri::from_static("/hls/shared/m0-2.m3u8"),
        caller: Caller {
            address: [192, 0, 2, 1].into(),
            is_edge: true,
            is_at_tracker: false,
            is_after_end: false,
        },
        takes_gzip: false,
        is_chromiums: false,
        is_undated: false,
        takes_backup: false,
        needs_lease: true,
        is_from_plain_cache: false,
        is_in_edge_folder: true,
        cached_tag: Some(&tag),
        edge: None,
    };
    let state = &hls.0.state;
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().build().unwrap().block_on(async {
        let mut answer = std::pin::pin!(hls.get(&request));
        assert!(timeout(Duration::from_millis(20), &mut answer).await.is_err());
        state.index.send_replace(copy);
        assert!(timeout(Duration::from_millis(20), &mut answer).await.is_err(), "it went back");
    });
    assert!(state.index.borrow().edition.jump > number + 4);
}

#[test]
fn an_index_from_the_disk_is_repeated_unless_players_may_have_had_more() {
    let mut index = old_index();
    let (soon, late) = (index.end() + Duration::from_secs(5), clock::wall());
    assert!(index.may_be_repeated(late, false) && index.may_be_repeated(soon, true));
    assert!(!index.may_be_repeated(late, true));
    index.provenance = Provenance::Copy;
    assert!(!index.may_be_repeated(soon, false));
    assert!(!Index::default().may_be_repeated(soon, false));
}
