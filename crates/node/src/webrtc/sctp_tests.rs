use proptest::prelude::*;

use super::*;

const NOW: Instant = Instant::ZERO;

/// Gives it one chunk, and returns the messages that this completes.
fn feed(association: &mut Association, kind: u8, flags: u8, body: &[u8]) -> Vec<Vec<u8>> {
    let mut browser = Association::new(1);
    browser.add(kind, flags, &[body]);
    let mut messages = Vec::new();
    association.receive(NOW, &browser.packet(None), &mut |it| messages.push(it.to_vec()));
    messages
}

fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

fn data(association: &mut Association, tsn: u32, flags: u8, payload: &[u8]) -> Vec<Vec<u8>> {
    feed(association, DATA, UNORDERED | flags, &[&words(&[tsn, 0, 53]), payload].concat())
}

fn kinds_due(association: &mut Association, now: Instant) -> Vec<u8> {
    association.poll(now).iter().map(|packet| packet[12]).collect()
}

/// An association whose browser numbers its data from `first_tsn`.
fn open(first_tsn: u32) -> Association {
    let mut association = Association::new(7);
    feed(&mut association, INIT, 0, &words(&[9, 0, 0, first_tsn]));
    assert_eq!(kinds_due(&mut association, NOW), [INIT_ACK, COOKIE_ACK]);
    feed(&mut association, COOKIE_ECHO, 0, &[]);
    assert_eq!(kinds_due(&mut association, NOW), [COOKIE_ACK]);
    association
}

#[test]
fn it_opens_though_the_browsers_init_and_cookie_are_both_lost() {
    let (mut association, later) = (Association::new(7), NOW + HANDSHAKE_REPEAT);
    association.expect_init(NOW);
    assert!(association.poll(NOW).is_empty());
    assert_eq!(kinds_due(&mut association, later), [INIT]);
    feed(&mut association, INIT_ACK, 0, &words(&[9, 0, 0, 1]));
    assert_eq!(kinds_due(&mut association, later), [INIT_ACK, COOKIE_ACK]);
    assert_eq!(data(&mut association, 1, FIRST | LAST, b"hi"), [b"hi"]);
    assert_eq!(association.phase, Phase::Open);
}

#[test]
fn a_lost_packet_is_acknowledged_with_the_rest_so_the_browser_never_slows_down() {
    let mut association = open(u32::MAX);
    for tsn in [u32::MAX, 2, 1] {
        assert_eq!(data(&mut association, tsn, FIRST | LAST, b"hi"), [b"hi"]);
    }
    assert!(association.poll(NOW).is_empty());
    let packet = association.poll(NOW + ACK_DELAY).remove(0);
    assert_eq!((packet[12], &packet[16..]), (SACK, &words(&[2, WINDOW_BYTES, 0])[..]));
}

#[test]
fn a_gap_that_the_browser_reports_is_skipped_and_not_filled() {
    let mut association = open(1);
    feed(&mut association, SACK, 0, &words(&[10, 0, 2 << 16, 2 << 16 | 3, 5 << 16 | 6]));
    let packet = association.packet(Some(b"next"));
    assert_eq!((packet[12], word(&packet, 16), packet[20]), (FORWARD_TSN, Some(16), DATA));
}

#[test]
fn fragments_make_a_message_only_if_none_is_missing() {
    let mut association = open(1);
    let fragments = [(1, FIRST, "a"), (3, LAST, "c"), (4, FIRST, "d"), (5, 0, "e"), (6, LAST, "f")];
    let messages =
        fragments.map(|(tsn, flags, it)| data(&mut association, tsn, flags, it.as_bytes()));
    assert_eq!(messages.concat(), [b"def"]);
}

proptest! {
    #[test]
    fn no_chunks_make_it_panic_or_say_much(
        chunks in prop::collection::vec((0..12u8, 0..8u8, prop::collection::vec(any::<u8>(), 0..40)), 0..200),
    ) {
        let mut association = open(1);
        for (kind, flags, body) in chunks {
            feed(&mut association, kind, flags, &body);
        }
        prop_assert!(association.packet(None).len() < 200);
    }
}
