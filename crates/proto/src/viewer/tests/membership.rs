use crate::fixtures::{Notepad, address, at, key};
use crate::tuning::UPKEEP;
use crate::wire::{Answer, Postcard, Verdict};
use crate::*;

const ORIGIN: u16 = 1;

fn viewer() -> Viewer {
    let config = ViewerConfig {
        stream: key().stream(),
        origin: address(ORIGIN),
        trackers: vec![],
        local: address(2),
        max_delay: Span::secs(8),
        max_upload: None,
        ticket: None,
        seed: [1; 32],
        fidelity: Fidelity::REAL,
    };
    Viewer::new(config, at(0))
}

/// Waits for the viewer to ask a tracker, and returns the token that it uses.
fn next_ask(viewer: &mut Viewer, now: &mut Instant) -> u64 {
    loop {
        let mut net = Notepad::default();
        *now += UPKEEP;
        viewer.on_timer(*now, &mut net);
        if let Some(Postcard::Ask(caller, _)) =
            net.postcards.iter().find(|it| matches!(it, Postcard::Ask(..)))
        {
            return caller.token;
        }
    }
}

fn tell(viewer: &mut Viewer, now: Instant, token: u64, verdict: Verdict) -> Option<Event> {
    let again_in = Span::secs(2);
    let answer = Answer { token, verdict, again_in, origin: None, suppliers: vec![], relays: 0 };
    let postcard = Postcard::Answer(answer).write();
    viewer.on_postcard(now, address(ORIGIN), &postcard, &mut Notepad::default());
    viewer.poll_event()
}

#[test]
fn a_verdict_that_was_overtaken_by_an_order_to_leave_changes_nothing() {
    let (mut viewer, mut now) = (viewer(), at(0));
    let old = next_ask(&mut viewer, &mut now);
    tell(&mut viewer, now, old, Verdict::Admitted);
    let shed = tell(&mut viewer, now, old, Verdict::Shed);
    assert_eq!(shed, Some(Event::State(State::Refused(Refusal::Shed))));
    assert_eq!(tell(&mut viewer, now, old, Verdict::Admitted), None);

    let new = next_ask(&mut viewer, &mut now);
    assert_eq!(tell(&mut viewer, now, old, Verdict::Admitted), None);
    assert_eq!(
        tell(&mut viewer, now, new, Verdict::Admitted),
        Some(Event::State(State::Connecting))
    );
    assert_eq!(tell(&mut viewer, now, old, Verdict::Shed), None);
}
