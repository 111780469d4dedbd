use swarmcast_proto::wire::{
    CloseReason, CodedPacket, Downstream, DownstreamBody, Have, PacketHeader, Pull, ReceiverReport,
    Status, TruncatedSeq, Upstream,
};
use swarmcast_proto::{Lanes, TimeDelta};

use super::tactic::Fate;
use super::*;

const LINK: ConnectionId = ConnectionId(3);
const PAYLOAD: [u8; 100] = [7; 100];

fn rng() -> Rng {
    Rng::new(1, RngStream::Machine, 0)
}

fn recoded_packet() -> Vec<u8> {
    let header = PacketHeader {
        half_rank: 0,
        seq: TruncatedSeq(9),
        len: 100,
        small_mtu: false,
        verified: false,
        request_id: 0,
        left: 0,
    };
    let body = DownstreamBody::Coded(CodedPacket { header, coefficients: &[1], payload: &PAYLOAD });
    Downstream { status: Status::default(), body }.write().to_vec()
}

fn status_with(have: Have) -> Vec<u8> {
    Downstream { status: Status { have, ..Status::default() }, body: DownstreamBody::Keepalive }
        .write()
        .to_vec()
}

/// What reaches the network when the viewer sends `message`, `secs` into its session.
fn sent(tactic: &mut impl Tactic, secs: i64, message: &[u8]) -> Option<Vec<u8>> {
    match tactic.outgoing(Instant::ZERO + TimeDelta::secs(secs), LINK, message) {
        Fate::Sent => Some(message.to_vec()),
        Fate::Replaced(forgery) => Some(forgery.to_vec()),
        Fate::Dropped => None,
    }
}

#[test]
fn a_polluter_corrupts_the_payload_alone_and_vouches_for_it() {
    let forgery = sent(&mut Polluter::new(rng()), 0, &recoded_packet()).unwrap();
    let DownstreamBody::Coded(coded) = Downstream::parse(&forgery).unwrap().body else { panic!() };
    assert!(coded.header.verified);
    assert_eq!((coded.coefficients, coded.payload.len()), (&[1][..], PAYLOAD.len()));
    assert!(coded.payload.iter().all(|byte| *byte != 7));
}

#[test]
fn a_sly_polluter_behaves_for_twenty_seconds_and_then_corrupts_one_packet_in_fifty() {
    let (mut sly, packet) = (SlyPolluter::new(rng(), Instant::ZERO), recoded_packet());
    let mut corrupt_at =
        |secs| (0..10_000).filter(|_| sent(&mut sly, secs, &packet).unwrap() != packet).count();
    assert_eq!(corrupt_at(19), 0);
    assert!((160..240).contains(&corrupt_at(20)));
}

#[test]
fn a_sly_polluter_gives_up_its_key_when_shunned_but_not_when_merely_dropped() {
    let mut sly = SlyPolluter::new(rng(), Instant::ZERO);
    sly.incoming(LINK, &Upstream::Close(CloseReason::NotNeeded).write());
    assert!(!sly.is_exposed());
    sly.incoming(LINK, &Upstream::Close(CloseReason::Banned).write());
    assert!(sly.is_exposed());
}

#[test]
fn a_blackhole_grants_every_lane_and_claims_every_generation_but_sends_none() {
    let mut hole = Blackhole::new(Instant::ZERO);
    hole.incoming(
        ConnectionId(0),
        &status_with(Have { newest: TruncatedSeq(90), recent: 1, run: 0 }),
    );
    let pulls = vec![Pull {
        seq: TruncatedSeq(90),
        count: 5,
        manifest: false,
        backlog: false,
        request_id: 1,
    }];
    let asked = ReceiverReport { lanes: Lanes::ALL.lowest(11), pulls, ..ReceiverReport::default() };
    let heard = hole.incoming(LINK, &Upstream::Report(asked).write()).unwrap();
    assert_eq!(Upstream::parse(&heard), Some(Upstream::Report(ReceiverReport::default())));

    assert_eq!(sent(&mut hole, 0, &recoded_packet()), None);
    let boast = sent(&mut hole, 0, &status_with(Have::default())).unwrap();
    let status = Downstream::parse(&boast).unwrap().status;
    assert_eq!((status.granted, status.pull_credit), (11, 127), "all that its seven bits hold");
    assert!((0..=90).all(|seq| status.have.contains(seq)));
}

#[test]
fn a_hog_asks_for_every_lane_and_pulls_whatever_its_parent_has() {
    let mut hog = Hog::new(Instant::ZERO);
    let have = Have { newest: TruncatedSeq(90), recent: 0b10101, run: 0 };
    hog.incoming(LINK, &status_with(have));
    let modest =
        Upstream::Report(ReceiverReport { newcomer: true, ..ReceiverReport::default() }).write();
    let Some(Upstream::Report(report)) = Upstream::parse(&sent(&mut hog, 0, &modest).unwrap())
    else {
        panic!()
    };
    assert!(report.lanes == Lanes::ALL && !report.newcomer);
    assert!(
        report.pulls.iter().all(|pull| have.contains(pull.seq.0.into()) && pull.request_id != 0)
    );
    assert!(report.pulls.iter().map(|pull| u32::from(pull.count)).sum::<u32>() > 100);
}

#[test]
fn a_garbler_replaces_about_one_number_in_four() {
    let mut garbler = Garbler::new(rng());
    let report =
        Upstream::Report(ReceiverReport { upload_lanes: 77, ..ReceiverReport::default() }).write();
    let mut upload_lanes = || match Upstream::parse(&sent(&mut garbler, 0, &report).unwrap()) {
        Some(Upstream::Report(report)) => report.upload_lanes,
        other => panic!("{other:?}"),
    };
    let strengths: Vec<_> = (0..4_000).map(|_| upload_lanes()).collect();
    assert!((900..1_100).contains(&strengths.iter().filter(|it| **it != 77).count()));
    assert!(strengths.contains(&0) && strengths.contains(&u16::MAX));
}
