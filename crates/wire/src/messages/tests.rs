use std::net::{IpAddr, SocketAddr};

use proptest::collection::vec;
use proptest::option::of as maybe;
use proptest::prelude::*;
use proptest::sample::select;
use swarmcast_codec::{Digest, MAX_BLOCKS};

use super::*;
use crate::fixtures::{EPOCH, generation, key};
use crate::stream::generation::{Layout, MAX_GENERATION_LEN, blocks_for, coefficients_len};
use crate::*;

mod vectors;

fn address() -> impl Strategy<Value = SocketAddr> {
    let ip = prop_oneof![
        any::<[u8; 4]>().prop_map(IpAddr::from),
        any::<[u8; 16]>().prop_map(IpAddr::from)
    ];
    (ip, any::<u16>()).prop_map(SocketAddr::from)
}

fn contacts() -> impl Strategy<Value = Vec<PeerAddress>> {
    let contact = |(address, key)| PeerAddress { address, key: PeerKey(key) };
    vec((address(), any::<[u8; 32]>()).prop_map(contact), 0..=PeerResponse::MAX_PARENTS)
}

fn nat() -> impl Strategy<Value = Nat> {
    select(&Nat::ALL[..])
}

fn reach() -> impl Strategy<Value = Reach> {
    (nat(), any::<bool>()).prop_map(|(nat, ipv6)| Reach { nat, ipv6 })
}

fn close_reason() -> impl Strategy<Value = CloseReason> {
    select(&[CloseReason::NotNeeded, CloseReason::Banned, CloseReason::NoSlot][..])
}

fn epoch() -> impl Strategy<Value = Epoch> {
    (0..1u64 << 37, any::<u64>(), 0..8u8).prop_map(|(count, nonce, rendition)| Epoch {
        count,
        nonce,
        rendition,
    })
}

fn time() -> impl Strategy<Value = TimeDelta> {
    (0..1i64 << 48).prop_map(TimeDelta::micros)
}

prop_compose! {
    fn manifest()(
        epoch in epoch(), time in time(), small_mtu in any::<bool>(), rate in 0..1u64 << 24,
        (seq, len, keyframe, last, hash, signature) in any::<(u32, u16, bool, bool, [u8; 32], Signature)>(),
    ) -> Manifest {
        let (id, bitrate) = (GenerationId { epoch, seq }, Rate::bytes_per_sec(rate));
        Manifest { id, time, len, bitrate, keyframe, last, small_mtu, extensions: Default::default(), hash, signature }
    }
}

prop_compose! {
    fn status()(
        nat in nat(), [epoch, counter, run, load, pull_credit, lag] in any::<[u8; 6]>(),
        granted in 0..64u8, limit in 0..64u8, verify_first in 0..=Status::MAX_ALERT,
        (stamp, newest, recent) in any::<(u16, u16, u32)>(),
    ) -> Status {
        let (stamp, have) = (Timestamp(stamp), Have { newest: TruncatedSeq(newest), recent, run });
        Status { epoch, stamp, counter, have, granted, limit, load, pull_credit: pull_credit / 2, on_edge: pull_credit % 2 == 1, lag, verify_first, nat, seniority: None, depth: None }
    }
}

prop_compose! {
    fn shown()(
        (holder, issued_s, expires_s, relay, paid) in any::<([u8; 32], u64, u64, bool, bool)>(),
        [signature, proof] in any::<[Signature; 2]>(),
    ) -> Box<CredentialProof> {
        Box::new(CredentialProof { pass: Credential { holder, issued_s, expires_s, relay, paid, extensions: Default::default(), signature }, proof })
    }
}

prop_compose! {
    fn ranks()(first in any::<u16>(), ranks in vec(0..=32u8, 0..=Ranks::MAX_LEN)) -> Ranks {
        Ranks { first: TruncatedSeq(first), ranks }
    }
}

prop_compose! {
    fn pull()(
        count in 0..64u8, (seq, manifest, backlog, request_id) in any::<(u16, bool, bool, u8)>(),
    ) -> Pull {
        Pull { seq: TruncatedSeq(seq), count, manifest, backlog, request_id }
    }
}

prop_compose! {
    fn report()(
        pulls in vec(pull(), 0..=ReceiverReport::MAX_PULLS), pass in maybe(shown()), ranks in maybe(ranks()),
        [epoch, queuing_delay, received, lost] in any::<[u8; 4]>(), [from, upload_lanes, stamp] in any::<[u16; 3]>(),
        (lanes, except, verify_first, newcomer, restricted) in any::<(u64, u32, bool, bool, bool)>(),
    ) -> ReceiverReport {
        let (lanes, wants) = (Lanes::from_bits(lanes), Wants { from: TruncatedSeq(from), except });
        let feedback = Feedback { stamp: Timestamp(stamp), queuing_delay, received, lost };
        ReceiverReport { epoch, lanes, wants, verify_first, newcomer, restricted, upload_lanes, feedback, pass, pulls, ranks, shortfall: epoch % 3 * 11, epoch_check: newcomer.then_some(except), rendition: epoch % 8 }
    }
}

prop_compose! {
    fn header()(
        reach in reach(), [nat_untested, admitted, provisional, fed_by_origin, lagging] in any::<[bool; 5]>(),
        (ipv6, private_address) in (proptest::option::of(address()), proptest::option::of(address())),
        (cookie, token, distance, upload_lanes, delay) in any::<(u64, u64, u8, Option<u16>, u8)>(),
        [age_s, played, missed, waited_cs] in any::<[u16; 4]>(),
    ) -> RequestHeader {
        let sample = QoeReport { played, missed, delay, waited_cs };
        let ipv6_address = ipv6.map(|address| ProvenAddress { address, cookie: !cookie });
        let (viewing, path) = (Viewing::ALL[usize::from(delay) % 11], DeliveryPath::ALL[usize::from(delay) % 4]);
        let screen = admitted.then_some(ScreenReport { viewing, path, nat: reach.nat, rendition: delay % 8, is_browser: lagging, changes_ports: lagging.then_some(provisional), session: age_s, first_picture: upload_lanes, frozen: missed, picture_age: distance });
        RequestHeader { card: nat_untested.then_some(StandingCard { fingerprint: [delay; 32], secret: [distance; 16] }), list: ListVersion { serial: age_s.into(), ..Default::default() }, is_one_of_few: provisional, is_imputed: admitted && lagging, screen, on_edge: delay % 2 == 1, wants_lanes: delay % 4 == 1, no_peers: lagging && !admitted, versions: Versions { oldest: distance, newest: delay }, rendition: delay % 8, cookie, token, reach, nat_untested, distance, upload_lanes, age_s, admitted, provisional, fed_by_origin, lagging, sample, ipv6_address, private_address }
    }
}

prop_compose! {
    fn answer()(
        parents in contacts(), kind in 0..6usize,
        (token, wait_s, again_ms, origin) in any::<(u64, u8, u16, Option<[u8; 32]>)>(),
    ) -> PeerResponse {
        use AdmissionDecision::*;
        let decision = [AnnounceAck, Admitted, Queued(wait_s), Full, Shed, NoPath][kind];
        let (retry_after, origin) = (TimeDelta::millis(again_ms.into()), origin.map(PeerKey));
        let swarm = |rendition| SwarmLoad { rendition, bitrate: Rate::kbps(token % 9_000), demand: token as u32 >> 3, supply: (token >> 32) as u32 };
        let swarms = (0..token as u8 % 4).map(swarm).collect();
        PeerResponse { is_rush: token & 128 > 0, is_crowd: kind == 1, stay_on_edge: token & 32 > 0, edge_is_reserve: token & 64 > 0, edge_room: (token >> 8) as u32, headcount: (kind == 2).then_some(Headcount { viewers: token as u32, per_prefix: 3, upload_lanes: 90, issuer: 7, date: token >> 24, tag: token }), is_passive: false, token, decision, retry_after, origin, relays: (token % 16) as u8, overloaded: token & 16 > 0, parents, swarms }
    }
}

prop_compose! {
    fn signed_time()(
        epoch in epoch(), time in time(), signature in any::<Signature>(),
        nonces in vec(any::<u64>(), 0..=SignedTime::MAX_NONCES),
    ) -> SignedTime {
        SignedTime { versions: Versions::SUPPORTED, max_delay: crate::fixtures::MAX_DELAY, epoch, time, nonces, extensions: Default::default(), signature }
    }
}

prop_compose! {
    fn nonce_path()(nonce in any::<[u8; 16]>(), siblings in vec(any::<[u8; 16]>(), 0..=NoncePath::MAX_LEN)) -> NoncePath {
        NoncePath { nonce: TimeNonce(nonce), siblings: siblings.into_iter().map(TimeNonce).collect() }
    }
}

fn control() -> impl Strategy<Value = DownstreamBody<'static>> {
    prop_oneof![
        Just(DownstreamBody::Keepalive),
        shown().prop_map(DownstreamBody::Relay),
        vec(manifest(), 0..=Downstream::MAX_MANIFESTS).prop_map(DownstreamBody::Manifests),
        any::<u8>().prop_map(DownstreamBody::Reject),
        ranks().prop_map(DownstreamBody::Ranks),
        any::<(u8, u32, u32)>().prop_map(|(train, gap_us, error_us)| DownstreamBody::ProbeResult(
            ProbeResult { train, gap_us, error_us }
        )),
        any::<(u16, [u8; 256])>().prop_map(|(seq, digest)| DownstreamBody::Digest(
            TruncatedSeq(seq),
            Box::new(Digest(digest))
        )),
        contacts().prop_map(DownstreamBody::PexResponse),
        close_reason().prop_map(DownstreamBody::Close),
        any::<u16>().prop_map(DownstreamBody::Ping),
        (signed_time(), nonce_path())
            .prop_map(|(time, path)| DownstreamBody::TimeProof(time.into(), path.into())),
    ]
}

fn up() -> impl Strategy<Value = Upstream> {
    prop_oneof![
        report().prop_map(Upstream::Report),
        (any::<[u8; 2]>(), 0..=MAX_MESSAGE - 3)
            .prop_map(|([train, left], filler)| Upstream::Probe(Probe { train, left, filler })),
        any::<u8>().prop_map(Upstream::ManifestRequest),
        any::<(u16, [u8; 16])>()
            .prop_map(|(seq, seed)| Upstream::ChecksumRequest(TruncatedSeq(seq), seed)),
        (reach(), any::<u8>()).prop_map(|(reach, count)| Upstream::PexRequest(reach, count)),
        (reach(), any::<([u8; 32], u8, u8)>()).prop_map(|(reach, (key, room, distance))| {
            Upstream::PexAnnounce(PexAnnounce { key: PeerKey(key), reach, room, distance })
        }),
        address().prop_map(Upstream::PunchRequest),
        manifest().prop_map(|manifest| Upstream::StaleEpoch(Box::new(manifest))),
        close_reason().prop_map(Upstream::Close),
        any::<u16>().prop_map(Upstream::Pong),
        any::<([u8; 16], u8)>()
            .prop_map(|(nonce, hops)| Upstream::TimeRequest(TimeNonce(nonce), hops)),
    ]
}

fn call() -> impl Strategy<Value = TrackerMessage> {
    let announcement = any::<([u8; 32], u16)>().prop_map(|(key, room)| Announcement {
        headcount: None,
        key: PeerKey(key),
        room,
        defaulter: room
            .is_multiple_of(2)
            .then_some(Defaulter { address: ([192, 0, 2, 7], room).into(), key: [9; 8] }),
    });
    prop_oneof![
        (header(), any::<u8>())
            .prop_map(|(header, count)| TrackerMessage::PeerRequest(header, count)),
        (header(), announcement)
            .prop_map(|(header, announcement)| TrackerMessage::Announce(header, announcement)),
    ]
}

prop_compose! {
    fn place()([seniority, run, tag] in any::<[u64; 3]>(), rendition in any::<u8>(), rate in any::<u32>()) -> Place {
        let rate = Rate::bytes_per_sec(rate.into());
        let (all_places, date) = (rate + rate, tag >> 24);
        Place { seniority, run, server: Server::Origin, rendition, rate, all_places, date, tag }
    }
}

prop_compose! {
    fn edge_request()(
        header in header(), purpose in maybe(select(&Purpose::ALL[..])), drawn in 0..1u64 << 48,
        server in select(&[Server::Edge, Server::Origin][..]), whole_stream in any::<bool>(), place in maybe(place()),
    ) -> TrackerMessage {
        TrackerMessage::EdgeRequest(header, EdgeRequest { holder: drawn as u32, server, drawn, whole_stream, is_behind: drawn % 2 == 0, purpose, waited: drawn as u8, place, is_served: drawn % 3 == 0, requests: drawn as u32 / 9, unbilled_bytes: drawn as u32 / 5, unbilled_requests: drawn as u32 / 11, lost_bytes: drawn as u32 / 13 })
    }
}

prop_compose! {
    fn edge_response()(
        epoch in epoch(), kind in 0..3usize, [token, current, next] in any::<[u64; 3]>(),
        [rate, burst, period, seq, start] in any::<[u32; 5]>(), millis in any::<u16>(),
        place in maybe(place()), revoked in any::<Option<u64>>(),
    ) -> TrackerMessage {
        let (duration, interval) = (TimeDelta::millis(millis.into()), TimeDelta::micros(millis.into()));
        let terms = LeaseTerms { rate: Rate::bytes_per_sec(rate.into()), burst, duration };
        let (keys, newest) = (ObjectKeys { span: Span::ALL[seq as usize % Span::ALL.len()], period, current, next }, GenerationId { epoch, seq });
        let grant = Grant { server: Server::Edge, terms, keys, newest, term: epoch, start, resume: start / 2, interval };
        let decision = [EdgeDecision::Granted(grant), EdgeDecision::Full, EdgeDecision::NoStream][kind];
        TrackerMessage::EdgeResponse(EdgeResponse { permit: Some([token as u8; 32]), token, retry_after: duration, decision, best: (kind > 0).then_some(millis as u8), place, revoked, is_active: kind == 2, is_starved: kind == 1, is_ts: kind == 0, start_offset: token as u32 })
    }
}

prop_compose! {
    fn description()(
        ufrag in "[a-z+/]{4}", password in "[A-Z0-9]{22,24}", ssrc in any::<u32>(),
        ports in vec(any::<u16>(), 0..Description::MAX_CANDIDATES),
    ) -> Description {
        let candidates = ports.into_iter().map(|port| SocketAddr::from(([192, 0, 2, port as u8 % 2], port)).into()).collect();
        Description { ufrag, password, fingerprint: [7; 32], candidates }.with_rtp_streams(&[ssrc])
    }
}

prop_compose! {
    fn deck()(
        [is_for_children, changes_ports, is_continued] in any::<[bool; 3]>(),
        cards in vec((any::<u16>(), description()), 0..8),
    ) -> TrackerMessage {
        let cards = cards.into_iter().map(|(number, description)| Card { number, description }).collect();
        TrackerMessage::Deck(Deck { is_for_children, changes_ports, is_continued, cards, linked: vec![513] }.into())
    }
}

prop_compose! {
    fn introduction()(
        peer in address(), theirs in description(), (is_parent, card, proof) in any::<(bool, u16, u64)>(),
    ) -> TrackerMessage {
        TrackerMessage::Introduction(Introduction { is_parent, card, peer, theirs, proof }.into())
    }
}

fn payload() -> impl Strategy<Value = TrackerMessage> {
    let denial = select(&[Denial::Missing, Denial::Invalid, Denial::Expired, Denial::Shared][..]);
    prop_oneof![
        deck(),
        any::<u16>().prop_map(|ms| TrackerMessage::BriefOffer(TimeDelta::millis(ms.into()))),
        any::<u16>().prop_map(|ms| TrackerMessage::AwaitRoom(TimeDelta::millis(ms.into()))),
        introduction(),
        any::<(u64, u64)>().prop_map(|(nonce, cookie)| TrackerMessage::TimeRequest {
            nonce,
            cookie,
            nonce_tail: nonce % 2 * !cookie
        }),
        (signed_time(), nonce_path())
            .prop_map(|(time, path)| TrackerMessage::TimeProof(time, path)),
        signed_time().prop_map(TrackerMessage::TimeResponse),
        (epoch(), any::<(bool, u64, u64, [u8; 16])>()).prop_map(
            |(epoch, (is_active, stamp, echo, mac))| {
                let (durable_frames, has_input) = (stamp >> 20, echo & 1 > 0);
                TrackerMessage::Heartbeat(Heartbeat {
                    line: (echo & 1024 > 0).then_some(epoch),
                    followers: (echo >> 40) as u32,
                    outranks: (echo & 2048 > 0).then_some(epoch),
                    disk_wait_ms: (stamp >> 50) as u32,
                    is_sequel: echo & 4096 > 0,
                    is_deaf: echo & 8192 > 0,
                    is_input_over: echo & 16384 > 0,
                    is_following: echo & 32768 > 0,
                    unix_s: (echo & 65536 > 0).then_some(stamp >> 30),
                    epoch,
                    is_active,
                    stamp,
                    echo,
                    mac,
                    durable_frames,
                    has_input,
                    is_unwatched: echo & 2 > 0,
                    keyframe: (echo & 4 > 0).then_some(KeyframeReport { hash: echo, stamp }),
                    feeds_no_swarm: echo & 16 > 0,
                    is_deserted: echo & 32 > 0,
                    awaits_input: echo & 512 > 0,
                    sizes: (echo & 64 > 0).then_some(SizeReport {
                        count: echo as u16,
                        stamp,
                        sizes: mac,
                    }),
                    places_on_edge: stamp >> 30,
                    others_on_edge: stamp >> 31,
                    file: (echo & 256 > 0).then_some(FileReport { len: echo, began: stamp }),
                    clock: (echo & 128 > 0).then_some(ClockReport {
                        time: TimeDelta::micros((stamp >> 16) as i64),
                        versions: Versions::SUPPORTED,
                        max_delay: crate::fixtures::MAX_DELAY,
                        is_paid: is_active,
                    }),
                })
            }
        ),
        any::<(u64, u64, [u8; 20])>().prop_map(|(sender, counter, sealed)| {
            TrackerMessage::Copy(CopyPacket { sender, counter, sealed: Ciphertext(sealed.into()) })
        }),
        (any::<u64>(), manifest()).prop_map(|(cookie, manifest)| {
            TrackerMessage::StaleEpoch { cookie, manifest: Box::new(manifest) }
        }),
        (any::<u64>(), manifest())
            .prop_map(|(token, it)| TrackerMessage::Ended(token, Box::new(it))),
        any::<(u64, u8, u32)>().prop_map(|(token, weight, serial)| {
            let trackers =
                vec![
                    ListedTracker { weight, name: ServerName::new("a.example:443").unwrap() };
                    usize::from(weight % 4)
                ];
            let version = ListVersion { serial, ..Default::default() };
            TrackerMessage::Trackers(
                token,
                Box::new(TrackerList { version, trackers, signature: [weight; 64] }),
            )
        }),
        call(),
        any::<([u64; 2], [u8; 32], u32)>().prop_map(|([token, cookie], key, expires_s)| {
            let delegation =
                Box::new(Delegation { key, expires_s: expires_s.into(), signature: [7; 64] });
            TrackerMessage::Delegation { token, cookie, delegation }
        }),
        any::<([u8; 12], [u8; 2])>()
            .prop_map(|(nonce, it)| TrackerMessage::TicketUses(nonce, Ciphertext(it.into()))),
        any::<(u8, u64, [u8; 32], [u8; 2])>().prop_map(|(version, nonce, stream, body)| {
            let body = Ciphertext(body.into());
            TrackerMessage::TrackerHello(TrackerHello { version, nonce, stream, body })
        }),
        any::<(u64, [u8; 2])>()
            .prop_map(|(nonce, it)| TrackerMessage::TrackerWelcome(nonce, Ciphertext(it.into()))),
        edge_request(),
        edge_response(),
        (any::<[u64; 2]>(), address()).prop_map(|([token, cookie], reflexive_address)| {
            TrackerMessage::Cookie { token, cookie, reflexive_address }
        }),
        answer().prop_map(TrackerMessage::PeerResponse),
        (any::<u64>(), vec(address(), 0..=TrackerMessage::MAX_PUNCH_TARGETS))
            .prop_map(|(token, viewers)| TrackerMessage::PunchRequest { token, viewers }),
        (any::<u64>(), shown())
            .prop_map(|(token, it)| TrackerMessage::Credential(token, Box::new(it.pass))),
        (any::<u64>(), denial).prop_map(|(token, why)| TrackerMessage::Denied(token, why)),
        any::<(u64, u8, u8)>().prop_map(|(token, oldest, newest)| {
            TrackerMessage::UnsupportedVersion { token, versions: Versions { oldest, newest } }
        }),
        (header(), any::<[u8; 32]>(), prop::collection::vec(any::<u8>(), 0..80)).prop_map(
            |(header, holder, ticket)| {
                let ticket = SealedTicket(ticket);
                TrackerMessage::SealedRequest(header, Box::new(SealedRequest { holder, ticket }))
            }
        ),
        (any::<u16>(), any::<[u8; 12]>(), prop::collection::vec(any::<u8>(), 0..80)).prop_map(
            |(wait_ms, nonce, message)| {
                let (next_request_after, message) =
                    (TimeDelta::millis(wait_ms.into()), Ciphertext(message));
                TrackerMessage::SealedReply(Box::new(SealedReply {
                    next_request_after,
                    is_last: wait_ms % 2 == 1,
                    nonce,
                    message,
                }))
            }
        ),
        (shown(), prop_oneof![call(), edge_request()])
            .prop_map(|(shown, call)| TrackerMessage::WithCredential(shown, Box::new(call))),
    ]
}

proptest! {
    #[test]
    fn a_parents_control_messages_read_back_as_written(status in status(), body in control()) {
        let down = Downstream { status, body };
        let message = down.write();
        prop_assert!(!carries_stream(&message));
        prop_assert_eq!(Downstream::parse(&message), Some(down));
    }

    #[test]
    fn a_coded_packet_of_any_generation_fits_a_message_and_reads_back(
        status in status(),
        len in prop_oneof![1..=MAX_GENERATION_LEN, Just(MAX_GENERATION_LEN)],
        bytes in vec(any::<u8>(), MAX_MESSAGE),
        (seq, small_mtu, verified, request_id, left) in any::<(u16, bool, bool, u8, u8)>(),
    ) {
        let small_mtu = small_mtu && blocks_for(len as u16, true) <= MAX_BLOCKS;
        let shape = Layout::of(len as u16, small_mtu).unwrap().shape;
        let header = PacketHeader { seq: TruncatedSeq(seq), len: len as u16, small_mtu, verified, request_id: request_id % 16, half_rank: request_id / 16, left: left % 64 };
        let (coefficients, rest) = bytes.split_at(coefficients_len(shape.blocks(), small_mtu));
        let coded = CodedPacket { header, coefficients, payload: &rest[..shape.block_len()] };
        let down = Downstream { status, body: DownstreamBody::Coded(coded) };
        let message = down.write();
        prop_assert!(carries_stream(&message));
        prop_assert_eq!(Downstream::parse(&message), Some(down));
    }

    #[test]
    fn a_childs_messages_read_back_as_written_and_never_as_a_parents(up in up()) {
        let message = up.write();
        prop_assert_eq!(Downstream::parse(&message), None);
        prop_assert_eq!(Upstream::parse(&message), Some(up));
    }

    #[test]
    fn tracker_messages_read_back_as_written(payload in payload()) {
        prop_assert_eq!(TrackerMessage::parse(&payload.write()), Some(payload));
    }

    #[test]
    fn a_truncated_sequence_number_widens_to_the_true_one_across_the_wrap(
        near in 1u32 << 15..1 << 31,
        offset in any::<i16>(),
    ) {
        let seq = near.wrapping_add_signed(offset.into());
        prop_assert_eq!(TruncatedSeq::of(seq).widen(near), Some(seq));
    }

    #[test]
    fn stamps_measure_up_to_eight_seconds_either_way_across_the_wrap(
        start in 0i64..1 << 40,
        micros in -8_000_000i64..8_000_000,
    ) {
        let stamp = |micros| Timestamp::at(Instant::from_micros(micros));
        prop_assert!((stamp(start + micros).since(stamp(start)).as_micros() - micros).abs() < 256);
    }
}

#[test]
fn wants_leave_out_the_past_and_the_exceptions_across_the_wrap() {
    let wants = Wants { from: TruncatedSeq::of(65_534), except: 0b110 | 1 << 31 };
    let unwanted: Vec<_> = (65_532..65_600).filter(|&seq| !wants.contains(seq)).collect();
    assert_eq!(unwanted, [65_532, 65_533, 65_535, 65_536, 65_565]);
}

#[test]
fn a_request_for_the_time_without_its_padding_is_ignored() {
    let request = TrackerMessage::TimeRequest { nonce: 1, cookie: 0, nonce_tail: 0 }.write();
    assert_eq!(TrackerMessage::parse(&request[..request.len() - 1]), None);
}

#[test]
fn a_generation_with_a_wrong_byte_or_dirty_padding_does_not_verify() {
    let truth = generation(EPOCH, 1, 2_001);
    let blocks = truth.blocks().unwrap().1;
    let check = |blocks| Generation::check(truth.manifest(), blocks);
    assert_eq!(check(blocks.to_vec()).as_ref(), Some(&truth));
    for index in [0, 2_000, 2_001] {
        let mut wrong = blocks.to_vec();
        wrong[index] ^= 1;
        assert_eq!(check(wrong), None, "byte {index}");
    }
}

#[test]
fn a_record_reads_back_only_under_the_key_that_signed_it() {
    let truth = generation(EPOCH, 1, 2_001);
    let read = |stream| Generation::from_record(&truth.to_record(), &stream);
    assert_eq!(read(key().stream()).as_ref(), Some(&truth));
    assert_eq!(read(crate::SigningKey::from_bytes(&[99; 32]).stream()), None);
}

#[test]
fn a_new_epoch_never_has_the_tag_of_the_one_before() {
    let mut rng = crate::fixtures::rng();
    assert!(
        (0..5_000).all(|_| crate::Epoch::draw(1, false, [EPOCH], &mut rng).tag() != EPOCH.tag())
    );
}

/// Spelt out from `docs/spec/messages.md`, since a round trip cannot notice both ends changing.
#[test]
fn a_manifest_is_laid_out_and_signed_as_specified() {
    let generation = generation(EPOCH, 20, 2_001);
    let (manifest, stream) = (generation.manifest(), key().stream());
    let fields =
        "80 0000001f40 000000000000000b 00000014 0000001e8480 07d1 03d090".replace(' ', "");
    let hash = blake3::hash(generation.bytes());
    let fields = [&hex::decode(fields).unwrap()[..], hash.as_bytes()].concat();
    let signed = [b"swarmcast manifest", &stream.0[..], &fields].concat();
    assert!(stream.verify(&signed, &manifest.signature));
    let message = Upstream::StaleEpoch(Box::new(manifest.clone())).write();
    assert_eq!(*message, [&[38 << 2], &fields[..], &manifest.signature].concat());
}
