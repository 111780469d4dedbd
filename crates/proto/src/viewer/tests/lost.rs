use super::tracker_client::config;
use crate::fixtures::{Notepad, address, at, rng};
use crate::viewer::discovery::Mesh;
use crate::viewer::host::Host;
use crate::viewer::parents::ParentId;
use crate::wire::Status;
use crate::{Instant, LinkProfile, Params, PeerAddress, PeerKey};

const CALLED_AT: i64 = 1_500;

/// A viewer whose one parent was last heard at 100 ms, and that has begun to call the origin since.
fn calling_the_origin(net: &mut Notepad) -> Mesh {
    let host = Host::new(&config(), at(0), &mut rng());
    let mut mesh = Mesh::new(&Params::DEFAULT, &host, at(0), &mut rng());
    let contact = |nth: u8| PeerAddress { address: address(nth.into()), key: PeerKey([nth; 32]) };
    mesh.parents.connect(at(0), contact(3), false, LinkProfile::UDP, net);
    mesh.parents.on_connected(at(50), ParentId::new(0));
    mesh.on_status(at(100), ParentId::new(0), &Status::default());
    mesh.parents.connect(at(CALLED_AT), contact(4), true, LinkProfile::UDP, net);
    assert_eq!(mesh.parents.iter().count(), 2);
    mesh
}

/// Whether it expects to be back soon, and whether each parent that it keeps is the origin.
fn lose(mesh: &mut Mesh, now: Instant, net: &mut Notepad) -> (bool, Vec<bool>) {
    assert!(mesh.is_lost(now));
    let is_back_soon = mesh.on_lost(now, net);
    assert!(!mesh.is_lost(now));
    (is_back_soon, mesh.parents.iter().map(|(_, it)| it.is_origin()).collect())
}

#[test]
fn a_viewer_that_gives_up_on_silent_parents_goes_on_calling_the_origin() {
    let mut net = Notepad::default();
    let mut mesh = calling_the_origin(&mut net);
    let now = at(101) + mesh.parents.timers.dead();
    assert_eq!(lose(&mut mesh, now, &mut net), (true, vec![true]));
}

#[test]
fn a_call_does_not_outlast_a_freeze() {
    let mut net = Notepad::default();
    let mut mesh = calling_the_origin(&mut net);
    assert_eq!(lose(&mut mesh, at(CALLED_AT + 10_000), &mut net), (false, vec![]));
}

#[test]
fn a_call_does_not_outlast_a_change_of_network() {
    let mut net = Notepad::default();
    let mut mesh = calling_the_origin(&mut net);
    mesh.on_network_changed();
    assert_eq!(lose(&mut mesh, at(CALLED_AT + 1), &mut net), (true, vec![]));
}
