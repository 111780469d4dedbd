use crate::fixtures::{Notepad, at, rng};
use crate::viewer::board::Board;
use crate::viewer::suppliers::Suppliers;
use crate::wire::{Nat, Notice};
use crate::{LinkId, LinkKey};

/// Each child's room and distance. Its link and its key are its place among them.
fn board(children: &[(u8, u8)]) -> Board {
    let mut board = Board::default();
    for (place, &(room, distance)) in (0..).zip(children) {
        let notice = Notice { key: LinkKey([place; 32]), nat: Nat::Open, room, distance };
        board.pin(at(0), LinkId(place.into()), notice, &Notepad::default());
    }
    board
}

/// The places of those that are named to `child`, in each of `times` referrals of one.
fn named(board: &mut Board, millis: i64, child: u16, times: usize) -> Vec<u8> {
    let (suppliers, mut rng, mut net) = (Suppliers::new(), rng(), Notepad::default());
    let request = (LinkId(child), Nat::Open, 1);
    let contacts =
        (0..times).flat_map(|_| board.refer(at(millis), request, &suppliers, &mut rng, &mut net));
    contacts.map(|contact| contact.key.0[0]).collect()
}

#[test]
fn a_child_is_named_to_others_until_its_room_is_spoken_for() {
    let mut board = board(&[(6, 20)]);
    assert_eq!(named(&mut board, 100, 0, 9), [0; 0]);
    assert_eq!(named(&mut board, 100, 1, 9), [0; 4]);
}

#[test]
fn an_old_notice_is_not_passed_on() {
    assert_eq!(named(&mut board(&[(60, 20)]), 5_000, 1, 1), [0; 0]);
}

#[test]
fn a_near_child_is_named_before_a_far_one_that_boasts() {
    let named = named(&mut board(&[(60, 20), (u8::MAX, 50)]), 100, 2, 20);
    assert!(named.iter().filter(|&&place| place == 0).count() >= 18, "{named:?}");
}
