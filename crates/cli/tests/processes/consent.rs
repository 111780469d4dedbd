//! A viewer that allows no peers. `web/test/consent.test.js` has the packet capture.

use swarmcast_client::Client;

use crate::rig::*;

#[test]
fn with_no_peers_a_ticket_and_a_choice_of_quality_work_and_the_tracker_lists_nobody() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin(
        "--listen 127.0.0.1:0 --cap 12Mbit --ladder 90p:400kbit,90p:200kbit --require-tickets \
         --log-format json",
    );
    let _encoder = Encoder::start(&mut origin);
    let link = String::from_utf8(rig.output_of("ticket --data data")).unwrap();
    let viewer = [Viewer::recording(link.trim(), "--peers none --quality lowest")];
    let is_lowest = || viewer[0].played().last().is_some_and(|it| it.generation.ends_with("-r1"));
    wait_until("it plays the lowest rendition", is_lowest);
    watch_on(&viewer, 40);

    let said = origin.said();
    let figures = |name: &str| {
        let after = said.split(&format!("\"{name}\":")).skip(1).collect::<Vec<_>>();
        after.into_iter().filter_map(|rest| rest.split([',', '}']).next()).collect::<Vec<_>>()
    };
    // The swarm's demand counts everyone in the tracker's table, even one who has yet to announce.
    let demands = figures("demand_bytes_per_second");
    assert!(demands.len() > 1 && demands.iter().all(|&demand| demand == "0"), "{demands:?}");
    assert!(figures("viewers").contains(&"1"), "it is counted as watching all the same");
}

#[test]
fn an_app_joins_its_peers_with_no_gap_when_the_user_agrees_and_leaves_them_again() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 30Mbit");
    let _encoder = Encoder::start(&mut origin);
    let others = rig.viewers(2);
    watch_on(&others, 5);
    let client = Client::builder(rig.link()).peers(false).start().unwrap();
    let play_on = |generations| {
        let enough = client.stats().played + generations;
        wait_until("it plays on", || client.stats().played >= enough);
        client.stats()
    };
    let alone = play_on(20);
    assert_eq!((alone.parents, alone.children), (0, 0));

    client.set_peers(true);
    wait_until("it has parents", || client.stats().parents > 0);
    assert_eq!(play_on(40).gaps, alone.gaps);

    client.set_peers(false);
    wait_until("it has left them", || client.stats().parents == 0);
    let again = play_on(20);
    assert_eq!((again.parents, again.children), (0, 0));
}
