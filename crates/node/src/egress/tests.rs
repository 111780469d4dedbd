use swarmcast_proto::TimeDelta;

use super::*;

const CAP: Rate = Rate::kbps(12_000);
const BUDGET: Rate = Rate::kbps(5_000);
const PACKET_BYTES: usize = 500;
/// The prefix that holds two leases, of 3,000 kbit/s together.
const HOLDER: u8 = 9;

fn from(class: Class, prefix: u8) -> Option<Account> {
    Some(Account::new(class, ([64, 0, prefix, 1], 1).into()))
}

/// The kbit/s that each gets of the kbit/s that it asks for, once settled. `None` is the stream.
fn granted<const N: usize>(demands: [(Option<Account>, u64); N]) -> [u64; N] {
    let (egress, mut bytes) = (Egress::new(Some(CAP)), [0; N]);
    egress.set_edge_allowance(Rate::kbps(2_600));
    egress.set_leases([(([64, 0, HOLDER, 2], 1).into(), Rate::kbps(1_500)); 2].into_iter());
    let began = clock::now();
    for ms in 0..20_000 {
        let now = began + TimeDelta::millis(ms as i64);
        egress.with_limits(|it| it.set_spare(now, BUDGET));
        for (&(account, kbps), got) in demands.iter().zip(&mut bytes) {
            let packets_by = |ms| ms * kbps / 8 / PACKET_BYTES as u64;
            for _ in packets_by(ms)..packets_by(ms + 1) {
                let sent = account.is_none_or(|it| egress.admit(now, it, PACKET_BYTES))
                    && egress.take(now, PACKET_BYTES);
                *got += if sent && ms >= 10_000 { PACKET_BYTES as u64 } else { 0 };
            }
        }
    }
    bytes.map(|bytes| bytes * 8 / 10_000)
}

#[test]
fn every_kind_of_request_from_every_prefix_draws_on_one_budget() {
    let classes = [Class::Download, Class::Signalling, Class::Stun, Class::Channel];
    let got = granted([0, 1, 2, 3].map(|it| (from(classes[it], it as u8), 20_000)));
    assert!((4_900..=5_010).contains(&got.iter().sum::<u64>()), "{got:?}");
    assert!(got.iter().all(|&kbps| kbps > 1_000), "{got:?}");
}

#[test]
fn the_stream_comes_first() {
    let got = granted([(from(Class::Download, 1), 20_000), (None, 11_000)]);
    assert!(got[1] == 11_000 && got[0] + got[1] <= CAP.as_kbps(), "{got:?}");
}

#[test]
fn room_that_is_kept_for_resends_comes_out_of_a_large_budget() {
    const CAP: Rate = Rate::kbps(100_000);
    let (egress, reserved) = (Egress::new(Some(CAP)), CAP.as_bytes_per_sec() as usize / 5);
    let began = clock::now();
    egress.reserve(began, 0, reserved);
    egress.set_stranger_budget(CAP.scaled(0.8));
    let mut sent = 0;
    for ms in 0..10_000 {
        let (now, account) = (began + TimeDelta::millis(ms), from(Class::Download, ms as u8));
        while egress.admit(now, account.unwrap(), PACKET_BYTES) {
            sent += PACKET_BYTES;
        }
    }
    assert!((reserved..=3 * reserved).contains(&(sent / 10)), "{sent}");
}

#[test]
fn the_edge_is_filled_in_full_whatever_strangers_ask_for() {
    let flood = |prefix| (from(Class::Download, prefix), 20_000);
    let got = granted([flood(1), flood(2), flood(3), (None, 7_000), (from(Class::Edge, 1), 2_500)]);
    assert_eq!(got[3..], [7_000, 2_500]);
}

#[test]
fn beyond_its_allowance_the_edge_shares_the_strangers_budget() {
    let got = granted([(from(Class::Edge, 1), 20_000), (from(Class::Download, 2), 1_000)]);
    assert!((5_000..=6_700).contains(&got[0]) && got[1] == 1_000, "{got:?}");
}

#[test]
fn a_lease_is_honoured_whoever_loads_the_page_or_has_learnt_the_objects_names() {
    let floods = [(Class::Download, 1), (Class::Download, HOLDER), (Class::Leased, 2)];
    let [first, second, third] = floods.map(|(class, prefix)| (from(class, prefix), 20_000));
    let got = granted([first, second, third, (from(Class::Leased, HOLDER), 2_900)]);
    assert_eq!(got[3], 2_900);
    assert!(got.iter().sum::<u64>() <= 5_010, "leases are part of what the stream spares: {got:?}");
}

#[test]
fn strangers_get_what_lease_holders_leave_and_holders_no_more_than_was_promised() {
    let flood = |class, prefix| (from(class, prefix), 20_000);
    let got = granted([flood(Class::Download, 1), flood(Class::Stun, 2)]);
    assert!(got[0] + got[1] > 4_900, "{got:?}");
    let got = granted([flood(Class::Leased, HOLDER), (from(Class::Download, 1), 800)]);
    assert_eq!(got[1], 800);
}

#[test]
fn one_prefix_gets_nearly_as_much_as_a_hundred_would() {
    for class in [Class::Download, Class::Signalling, Class::Stun] {
        let apart = granted::<100>(std::array::from_fn(|it| (from(class, it as u8), 200)));
        let (apart, [together]) = (apart.iter().sum::<u64>(), granted([(from(class, 1), 20_000)]));
        assert!(together * 100 >= apart * 96, "{class:?}: {together} against {apart}");
    }
}

#[test]
fn a_prefix_may_use_most_of_the_budget_but_only_what_lighter_ones_leave() {
    let flood = (from(Class::Signalling, 1), 20_000);
    assert!(granted([flood])[0] > 3_900);
    assert_eq!(granted([flood, (from(Class::Signalling, 2), 1_000)])[1], 1_000);
}

#[test]
fn a_prefix_that_is_busy_downloading_can_still_signal() {
    let got = granted([(from(Class::Download, 1), 20_000), (from(Class::Signalling, 1), 1_000)]);
    assert_eq!(got[1], 1_000);
}

#[test]
fn forged_requests_do_not_use_up_a_prefixs_share_of_tcp() {
    let got = granted([(from(Class::Stun, 1), 20_000), (from(Class::Download, 1), 1_000)]);
    assert_eq!(got[1], 1_000);
}

#[test]
fn a_light_prefix_gets_through_a_flood_of_its_class_while_the_tracker_replies_in_bursts() {
    let egress = Egress::new(Some(CAP));
    egress.set_stranger_budget(BUDGET);
    let [heavy, light] = [1, 2].map(|prefix| from(Class::Stun, prefix).unwrap());
    let (began, mut refused) = (clock::now(), 0);
    for ms in 0..10_000 {
        let now = began + TimeDelta::millis(ms);
        while egress.admit(now, heavy, 60) {}
        while egress.admit(now, from(Class::Signalling, 1).unwrap(), 1_272) {}
        egress.note_tracker_reply(now, if ms % 10 == 0 { 2_500 } else { 0 });
        refused += u32::from(ms > 3_000 && ms % 37 == 0 && !egress.admit(now, light, 60));
    }
    assert_eq!(refused, 0);
}

#[test]
fn no_flood_from_other_prefixes_has_the_edge_or_a_returning_encoder_muted() {
    let (egress, rate) = (Egress::new(Some(Rate::kbps(12_000))), Rate::kbps(100));
    let address = |prefix: u8| SocketAddr::from(([64, 0, prefix, 1], 1));
    egress.note_encoder(address(100));
    egress.set_edge_allowance(rate);
    egress.set_leases((0..20).map(|prefix| (address(prefix), rate)));
    let now = clock::now();
    let account = |class, prefix| Account::new(class, address(prefix));
    for (class, prefix) in (0..20).flat_map(|it| [(Class::Signalling, it), (Class::Leased, it)]) {
        egress.note_replies(now, account(class, prefix), 100_000);
    }
    assert!(egress.is_silenced(now, account(Class::Signalling, 99)));
    for essential in [account(Class::Signalling, 100), account(Class::Edge, 101)] {
        assert!(!egress.is_silenced(now, essential));
        egress.note_replies(now, essential, 100_000);
        assert!(egress.is_silenced(now, essential), "its own replies still count");
    }
}

/// Eight threads' purses take turns to ask for twice a cap of 1 Gbit/s, for the prefix that `asker`
/// gives each packet. Returns the fullest second's share of that cap, and how often a light prefix was refused.
fn with_purses(asker: fn(u32) -> u32) -> (f64, usize) {
    let cap = Rate::kbps(1_000_000);
    let (egress, began) = (Egress::new(Some(cap)), clock::now());
    let purses = [(); 8].map(|()| egress.with_purse());
    let account = |class, prefix: u32| {
        Account::new(class, ((64 << 24 | prefix << 8).to_be_bytes(), 1).into())
    };
    let (mut sent_by_ms, mut refused) = (Vec::new(), 0);
    for ms in 0..4_000_u32 {
        let (now, mut sent) = (began + TimeDelta::millis(ms.into()), 0);
        assert!(ms < 30 || egress.take(now, 10_000), "the stream was refused at {ms}");
        sent += if ms < 30 { 0 } else { 10_000 };
        for nth in 0..250 {
            let flood = account(CLASSES[nth as usize % 2], asker(ms * 250 + nth));
            sent += 1_000 * u64::from(purses[nth as usize / 2 % 8].pay(now, flood, 1_000));
            if nth == 0 && ms > 1_000 && ms % 20 == 0 {
                let is_paid = purses[0].pay(now, account(Class::Signalling, 60_000), 1_000);
                (sent, refused) =
                    (sent + 1_000 * u64::from(is_paid), refused + usize::from(!is_paid));
            }
        }
        sent_by_ms.push(sent);
    }
    purses.iter().for_each(|it| it.report(began + TimeDelta::secs(4)));
    assert_eq!(egress.sent(), sent_by_ms.iter().sum::<u64>());
    let fullest = sent_by_ms.windows(1_000).map(|it| it.iter().sum::<u64>()).max().unwrap();
    (fullest as f64 / cap.as_bytes_per_sec() as f64, refused)
}

#[test]
fn threads_with_purses_keep_the_cap_together_and_count_every_byte() {
    let (fullest, _) = with_purses(|packet| packet % 50_000);
    assert!((0.9..0.982).contains(&fullest), "{fullest}");
}

#[test]
fn a_prefix_that_floods_every_thread_is_given_no_purse_and_keeps_no_light_one_out() {
    let (fullest, refused) = with_purses(|_| 1);
    assert!(fullest < 0.982 && refused == 0, "{fullest}, {refused}");

    let egress = Egress::new(Some(Rate::kbps(1_000_000))).with_purse();
    let [heavy, light] = [1, 2].map(|it| from(Class::Signalling, it).unwrap());
    let now = clock::now() + TimeDelta::secs(1);
    egress.note_received(now, heavy, 1_000_000_000);
    let later = now + TimeDelta::millis(10);
    assert_eq!([heavy, light].map(|it| egress.is_over_share(later, it)), [true, false]);
    assert!(egress.purse_covering(later, light, 1_000).is_some());
}
