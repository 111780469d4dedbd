//! The copy between two origins, on lines with the kernel's own limits and loss.

use std::io::Write;
use std::process::Stdio;
use std::time::Instant;

use crate::homes::{assert_all_ends_well, origin_on};
use crate::on_air::peak;
use crate::rig::internet::Internet;
use crate::rig::*;

/// A standby with an empty disk comes to an origin that has 10 s of video and is on air to three viewers.
/// Returns the most Mbit that the origin sent in any second.
fn catch_up_beside_viewers(internet: &Internet, uplink: &str, cap: &str) -> f64 {
    let (rig, past) = (Rig::new(), clip(10));
    let [first, second, home] = [uplink, "100mbit", "100mbit"].map(|it| internet.server(it));
    let mut earlier = origin_on(&first, &rig, "--cap 12Mbit --key key");
    earlier.child.stdin.take().unwrap().write_all(&past).unwrap();
    earlier.succeeds();

    let (tap, [ours, theirs]) = (first.tap(), [&first, &second].map(|it| it.public_ip() + ":7350"));
    let flags = format!("--cap {cap} --key key --advertise {ours} --standby {theirs}");
    let mut origin = origin_on(&first, &rig, &flags);
    let encoder = Encoder::start(&mut origin);
    let mut viewers = Vec::from_iter((0..3).map(|_| home.viewer(&rig.link(), "")));
    watch_on(&viewers, 20);
    let flags = format!("--cap {cap} --key key --advertise {theirs} --standby-for {ours}");
    let mut command = second.adopt(&rig.command(&format!("origin --data b {flags}")));
    let (standby, began) = (Process::spawn(command.stdin(Stdio::piped())), Instant::now());
    let (logged, listing) =
        (rig.logged(), || rig.command("verify b --list").output().unwrap().stdout);
    wait_until("the standby has caught up", || {
        watch_on(&viewers, 10);
        let listing = String::from_utf8(listing()).unwrap();
        logged.values().all(|hash| listing.contains(hash))
    });
    println!("it caught up in {:.0?}", began.elapsed());
    assert_all_ends_well(encoder, &mut viewers);
    origin.succeeds();
    assert!(!standby.said().contains("now broadcasting"));
    peak(&tap.finish(), 0.0..f64::MAX)
}

#[test]
fn a_backfill_through_loss_keeps_to_the_cap_in_every_second_and_costs_viewers_nothing() {
    Internet::run(2, |internet| {
        let peak = catch_up_beside_viewers(internet, "100mbit", "20Mbit");
        println!("a peak of {peak:.2} Mbit/s");
        assert!(peak <= 20.0);
    });
}

#[test]
fn a_backfill_leaves_room_for_viewers_on_a_line_that_is_far_slower_than_the_cap() {
    Internet::run(0, |internet| _ = catch_up_beside_viewers(internet, "14mbit", "100Mbit"));
}
