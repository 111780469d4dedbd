use super::*;
use crate::LinkKey;
use crate::fixtures::*;
use crate::webrtc::tab_address;
use crate::wire::{Advert, Caller, Verdict};

/// What a tab's very first request gets from a tracker that has `viewers` with this `strength`.
fn first_replies(viewers: u16, strength: u16) -> Vec<Postcard> {
    let (stream, fidelity) = (StreamKey([1; 32]), Fidelity::REAL);
    let budget = Rate::kbps(100_000);
    let config =
        TrackerConfig { stream, budget, paid: false, wall_clock: 0, seed: [2; 32], fidelity };
    let (mut tracker, mut net) = (Tracker::new(config, at(0)), Notepad::default());
    for host in 0..viewers {
        let caller = Caller { token: host.into(), strength: Some(strength), ..Caller::default() };
        let call = Call { now: at(0), from: address(host), caller, standing: Standing::Proven };
        tracker.desk.on_advert(&call, Advert { key: LinkKey([host as u8; 32]), room: 9 });
    }
    let tab = tab_address(&[0; 16], address(999).ip());
    tracker.handle(at(100), tab, Postcard::Ask(Caller::default(), 12), &mut net);
    net.postcards
}

#[test]
fn only_in_a_small_audience_is_a_tab_answered_before_it_has_a_cookie() {
    assert!(matches!(first_replies(8, 99)[..], [Postcard::Answer(_), Postcard::Cookie { .. }]));
    assert!(matches!(first_replies(80, 99)[..], [Postcard::Cookie { .. }]));
}

#[test]
fn in_a_small_audience_a_queued_tab_may_open_all_its_channels_while_it_is_measured() {
    let Postcard::Answer(answer) = &first_replies(8, 10)[0] else { panic!("no answer") };
    assert!(matches!(answer.verdict, Verdict::Queued(_)));
    assert_eq!(answer.suppliers.len(), 8);
}
