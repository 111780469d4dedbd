use crate::fixtures::{Notepad, address, at};
use crate::tuning::{LANES, SUPPLIERS, THIN_LEASE};
use crate::viewer::leases::{assign, dispensable, need};
use crate::viewer::supplier::Supplier;
use crate::viewer::suppliers::Suppliers;
use crate::wire::Status;
use crate::{Contact, Instant, Lanes, LinkKey};

/// Long after everyone was dialled.
const NOW: Instant = Instant::from_micros(10_000_000);

/// Suppliers that would each lease up to so many lanes, with the lanes shared out among them.
fn leased(limits: &[u8]) -> Suppliers {
    let (mut suppliers, mut net) = (Suppliers::new(), Notepad::default());
    for (slot, &limit) in limits.iter().enumerate() {
        let contact = Contact { address: address(slot as u16), key: LinkKey([slot as u8; 32]) };
        suppliers.dial(at(0), contact, false, &mut net);
        suppliers.on_dialled(at(50), slot);
        suppliers.on_status(NOW, slot, &Status { limit, ..Status::default() });
        suppliers.get_mut(slot).unwrap().on_data(NOW);
    }
    settle(&mut suppliers);
    suppliers
}

/// Returns how many lanes each supplier ends up with, having checked that none is leased twice.
fn settle(suppliers: &mut Suppliers) -> Vec<u8> {
    (0..20).for_each(|_| assign(suppliers, NOW));
    let counts: Vec<_> = suppliers.iter().map(|(_, it)| it.lanes.count()).collect();
    let all = suppliers.iter().fold(Lanes::NONE, |all, (_, it)| all | it.lanes);
    assert_eq!(all.count(), counts.iter().sum::<u8>());
    counts
}

fn with_first(change: impl FnOnce(&mut Supplier)) -> Suppliers {
    let mut suppliers = leased(&[LANES; SUPPLIERS]);
    change(suppliers.get_mut(0).unwrap());
    suppliers
}

#[test]
fn every_lane_is_leased_once_and_thinly() {
    let mut suppliers = leased(&[LANES; SUPPLIERS]);
    let counts = settle(&mut suppliers);
    assert_eq!(counts.iter().sum::<u8>(), LANES);
    assert!(counts.iter().all(|&count| count <= THIN_LEASE), "{counts:?}");
    assert_eq!((need(&suppliers, NOW).suppliers, need(&suppliers, NOW).urgent), (0, false));
}

#[test]
fn one_strong_supplier_makes_up_for_weak_ones() {
    assert_eq!(settle(&mut leased(&[1, 2, LANES])), [1, 2, LANES - 3]);
}

#[test]
fn a_supplier_gets_only_a_thin_lease_until_it_has_delivered() {
    let mut suppliers = leased(&[LANES]);
    let supplier = suppliers.get_mut(0).unwrap();
    (supplier.proven, supplier.lanes) = (false, Lanes::NONE);
    assert_eq!(settle(&mut suppliers), [THIN_LEASE]);
}

#[test]
fn lanes_that_nobody_will_carry_make_the_search_for_suppliers_urgent() {
    let lacking = need(&leased(&[2, 2, 2]), NOW);
    assert!(lacking.urgent && lacking.suppliers >= SUPPLIERS - 3);
}

#[test]
fn a_silent_suppliers_lanes_move_at_once_and_those_who_take_them_are_told() {
    let mut suppliers = with_first(|it| it.quiet_at = NOW);
    suppliers.due = 0;
    assign(&mut suppliers, NOW);
    assert_eq!(suppliers.get(0).unwrap().lanes, Lanes::NONE);
    assert!(!need(&suppliers, NOW).urgent && suppliers.due > 1);
}

#[test]
fn a_supplier_that_does_not_deliver_loses_its_lanes_and_is_let_go() {
    let mut suppliers = with_first(|it| (0..50).for_each(|_| it.judge(0.0)));
    assert_eq!(settle(&mut suppliers)[0], 0);
    assert_eq!(dispensable(&suppliers, NOW), Some(0));
}

#[test]
fn when_all_deliver_poorly_the_fault_is_ours_and_nobody_is_let_go() {
    let mut suppliers = leased(&[LANES; SUPPLIERS]);
    suppliers.iter_mut().for_each(|(_, it)| (0..50).for_each(|_| it.judge(0.2)));
    assert_eq!(dispensable(&suppliers, NOW), None);
}

#[test]
fn small_differences_between_suppliers_move_no_lanes() {
    let mut suppliers = with_first(|it| it.judge(0.5));
    suppliers.due = 0;
    settle(&mut suppliers);
    assert_eq!(suppliers.due, 0);
}
