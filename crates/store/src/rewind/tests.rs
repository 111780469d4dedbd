use std::path::Path;
use std::time::Duration;

use swarmcast_proto::wire::Denial;
use swarmcast_proto::wire::manifest_fields::PICTURE_ID;
use swarmcast_proto::{Claims, Generation, Origin, OriginConfig, Params, Ticket, prove_ticket};

use super::name::spell;
use super::*;
use crate::log::{DEFAULT_RETENTION_BYTES, DataFolder, Log, PastWatch};
use crate::samples::key;

const RATE: Rate = Rate::kbps(10_000_000);

/// A run of 24 s in two renditions, with a keyframe every 1.5 s. Each of those is named for its date.
fn record_run(data: &Path, wall_clock: u64, ends: bool) -> Vec<Generation> {
    let config = OriginConfig {
        partner: None,
        key: key(),
        cap: RATE,
        max_delay: TimeDelta::secs(8),
        last_epoch: None,
        wall_clock,
        tickets: Default::default(),
        seed: [wall_clock as u8; 32],
        params: &Params::DEFAULT,
    };
    let (mut origin, mut now) = (Origin::new(config, Instant::ZERO), Instant::ZERO);
    for nth in 0..160 {
        for rendition in [0, 1] {
            let bytes = vec![0x47; (180 - 30 * usize::from(rendition)) * 188];
            origin.ingest_frames(now, rendition, now, &bytes, nth % 10 == 0, 1);
        }
        now += TimeDelta::millis(150);
    }
    ends.then(|| origin.finish(now));
    let name = |it: Generation| {
        let mut manifest = it.manifest().clone();
        if manifest.keyframe {
            let date_ms = wall_clock as u32 * 1_000 + manifest.time.as_millis() as u32;
            manifest.extensions.set(PICTURE_ID, &date_ms);
        }
        Generation::sign(manifest, it.bytes().to_vec(), &key())
    };
    let made = Vec::from_iter(std::iter::from_fn(|| origin.poll_record()).map(name));
    let log = Log::open(DataFolder::lock(data).unwrap(), &key().stream(), DEFAULT_RETENTION_BYTES);
    log.unwrap().record(&made).unwrap();
    made
}

fn open(data: &Path, tickets: TicketPolicy, cap: Rate) -> Rewind {
    open_with(PastWatch::default(), data, tickets, cap)
}

fn open_with(copy: PastWatch, data: &Path, tickets: TicketPolicy, cap: Rate) -> Rewind {
    let rewind = Rewind::new(RewindConfig {
        key: key(),
        server_key: key(),
        tickets,
        archive: Archive::open(data, key().stream(), TimeDelta::secs(3_600), copy),
        budget: RewindBudget::new(cap, None),
        egress: Egress::new(None),
        partner: None,
        is_standby: true,
    });
    while !rewind.is_ready() {
        std::thread::sleep(Duration::from_millis(5));
    }
    rewind
}

fn paths(rewind: &Rewind, query: &str) -> Result<Vec<String>, Refusal> {
    let lease = rewind.lease(query, [10, 0, 0, 1].into())?;
    Ok(lease["objects"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it[0].as_str().unwrap().into())
        .collect())
}

fn leased(rewind: &Rewind, query: &str) -> Vec<Generation> {
    let read = |path: &String| {
        let object = rewind.0.namer.object_at(path, clock::calendar_s()).unwrap();
        let generations = rewind.0.archive.read(object.first, object.count).unwrap();
        let body = rewind.object(path).unwrap().body;
        assert!(body.len() as u64 <= plan::MAX_OBJECT_BYTES);
        assert!(body.into_iter().eq(generations.iter().flat_map(Generation::to_record)));
        generations
    };
    paths(rewind, query).unwrap().iter().flat_map(read).collect()
}

fn play_through(rewind: &Rewind) -> Vec<Generation> {
    let mut played = leased(rewind, "at=0&rendition=1");
    while let query = format!("after={}&rendition=1", spell(played.last().unwrap().id()))
        && let more @ [_, ..] = &leased(rewind, &query)[..]
    {
        played.extend_from_slice(more);
    }
    played
}

#[test]
fn what_both_origins_broadcast_is_played_once_and_whole() {
    let data = tempfile::tempdir().unwrap();
    let runs = [1_000, 1_009, 1_012].map(|it| record_run(data.path(), it, it == 1_012));
    let rewind = open(data.path(), TicketPolicy::default(), RATE);
    let played = play_through(&rewind);
    let pictures = Vec::from_iter(played.iter().filter_map(|it| it.manifest().picture_id()));
    assert_eq!(pictures, Vec::from_iter((1_000_000..1_036_000).step_by(1_500)));
    assert_eq!(played.iter().map(|it| it.bytes().len()).sum::<usize>(), 240 * 150 * 188);

    // This viewer had the first run to its end, live.
    let next = leased(&rewind, &format!("after={}", spell(runs[0].last().unwrap().id())));
    assert_eq!(next[0].manifest().picture_id(), Some(1_024_000));
}

#[test]
fn one_lease_after_another_gives_the_whole_broadcast_across_a_restart() {
    let data = tempfile::tempdir().unwrap();
    let made =
        [record_run(data.path(), 1_000, false), record_run(data.path(), 1_100, true)].concat();
    let rewind = open(data.path(), TicketPolicy::default(), RATE);
    let played = play_through(&rewind);
    assert!(played.iter().eq(made.iter().filter(|it| it.id().epoch.rendition == 1)));
    assert!(rewind.archive().is_over());
}

#[test]
fn the_last_group_before_a_break_is_leased_once_no_more_has_come() {
    let data = tempfile::tempdir().unwrap();
    let made = record_run(data.path(), 1_000, false);
    let rewind = open(data.path(), TicketPolicy::default(), RATE);
    let mut played = play_through(&rewind);
    let end_ms = rewind.archive().index().span().unwrap().end.as_millis();
    let rest = |played: &[Generation], end_ms| {
        let last = spell(played.last().unwrap().id());
        leased(&rewind, &format!("after={last}&rendition=1&stopped={end_ms}"))
    };
    assert_eq!(rest(&played, end_ms - 1), []);
    played.extend(rest(&played, end_ms));
    assert!(played.iter().eq(made.iter().filter(|it| it.id().epoch.rendition == 1)));
    assert_eq!(rest(&played, end_ms), []);
}

#[test]
fn a_seek_begins_at_the_keyframe_before_it_or_after_a_gap_at_the_next() {
    let data = tempfile::tempdir().unwrap();
    [1_000, 1_100].into_iter().for_each(|it| _ = record_run(data.path(), it, false));
    let rewind = open(data.path(), TicketPolicy::default(), RATE);
    for (at, begins) in
        [(0, 1_000_000), (1_004_400, 1_003_000), (1_004_500, 1_004_500), (1_050_000, 1_100_000)]
    {
        let first = leased(&rewind, &format!("at={at}&rendition=7"))[0].manifest().clone();
        assert_eq!(first.clock_zero_s().unwrap() as i64 * 1_000 + first.time.as_millis(), begins);
        assert_eq!(first.id.epoch.rendition, 1);
    }
    let before_gap = leased(&rewind, "at=1050000&gap=before")[0].manifest().clone();
    assert_eq!((before_gap.clock_zero_s(), before_gap.time.as_millis()), (Some(1_000), 22_500));
    assert_eq!(paths(&rewind, "at=2000000"), Ok(Vec::new()));
    for query in ["at=-1", "at=99999999999999999", "after=1", "after=1-0/0/0", "rendition=256"] {
        assert_eq!(paths(&rewind, query), Err(Refusal::Malformed), "{query}");
    }
    assert!(paths(&rewind, "after=1-0000000000000000/255/4294967295").is_ok());
}

#[test]
fn the_rendition_changes_only_at_a_keyframe_and_with_nothing_left_out() {
    let data = tempfile::tempdir().unwrap();
    record_run(data.path(), 1_000, false);
    let rewind = open(data.path(), TicketPolicy::default(), RATE);
    let first = leased(&rewind, "at=0");
    let after = |last: &Generation| {
        leased(&rewind, &format!("after={}&rendition=1", spell(last.id())))[0].manifest().clone()
    };
    assert_eq!(after(&first[2]).id.epoch.rendition, 0);
    let next = after(first.last().unwrap());
    assert_eq!((next.id.epoch.rendition, next.keyframe, next.time.as_millis()), (1, true, 3_000));
}

#[test]
fn with_little_room_the_picture_is_softer_and_with_none_the_viewer_waits() {
    let data = tempfile::tempdir().unwrap();
    record_run(data.path(), 1_000, false);
    let rewind = open(data.path(), TicketPolicy::default(), Rate::kbps(1_500));
    assert!(paths(&rewind, "at=0").unwrap()[0].contains("/1/0-"));
    rewind.note_live(LiveUse::default(), true, false);
    assert_eq!(paths(&rewind, "at=0"), Err(Refusal::Busy));
    rewind.note_live(LiveUse::default(), false, true);
    assert_eq!(paths(&rewind, "at=0"), Err(Refusal::NotHere));
}

#[test]
fn a_paid_stream_needs_a_good_ticket_sealed_for_that_request_from_few_networks() {
    let data = tempfile::tempdir().unwrap();
    record_run(data.path(), 1_000, false);
    let rewind = open(data.path(), TicketPolicy { required: true, ..Default::default() }, RATE);
    let proof = |signer: &SigningKey, expires_s| {
        let claims = Claims { expires_s, subject: None, relay: false };
        let ticket = Ticket::mint(&claims, &key().stream(), signer).unwrap();
        hex::encode(prove_ticket(&ticket, &key().stream(), "at=0", &[3; 32]).unwrap())
    };
    let ask = |query, proof: &str, network| {
        rewind.lease(&format!("{query}&proof={proof}"), [11, network, 0, 1].into()).err()
    };
    let (shop, later) = (SigningKey::from_bytes(&[7; 32]), clock::calendar_s() + 600);
    let good = proof(&key(), later);
    for (query, proof, denial) in [
        ("at=0", "", Denial::Missing),
        ("at=5", &good, Denial::Invalid),
        ("at=0", &proof(&shop, later), Denial::Invalid),
        ("at=0", &proof(&key(), 1), Denial::Expired),
    ] {
        assert_eq!(ask(query, proof, 0), Some(Refusal::Ticket(denial)));
    }
    assert!((0..5).chain(0..5).all(|network| ask("at=0", &good, network).is_none()));
    assert_eq!(ask("at=0", &good, 5), Some(Refusal::Ticket(Denial::Shared)));
    rewind.tickets().issuers.push(swarmcast_proto::IssuerKey(shop.stream().0));
    assert_eq!(ask("at=0", &proof(&shop, later), 0), None);
}

#[test]
fn an_origin_that_is_behind_takes_no_viewer_on_to_another_run() {
    let (data, copy) = (tempfile::tempdir().unwrap(), PastWatch::default());
    let earlier = record_run(data.path(), 900, false);
    record_run(data.path(), 2_000, true);
    copy.set(Past::Behind);
    let rewind = open_with(copy.clone(), data.path(), TicketPolicy::default(), RATE);
    let mut ids = earlier.iter().map(Generation::id).filter(|it| it.epoch.rendition == 1);
    let after = |id| paths(&rewind, &format!("after={}&rendition=1", spell(id)));
    assert!(!after(ids.next().unwrap()).unwrap().is_empty());
    let last = ids.next_back().unwrap();
    assert!(matches!(after(last), Err(Refusal::NotHere)));
    let span = rewind.archive().index().span().unwrap();
    let at = |date: TimeDelta| paths(&rewind, &format!("at={}", date.as_millis()));
    assert!(!at(span.start).unwrap().is_empty());
    assert!(matches!(at(span.start + (span.end - span.start) / 2), Err(Refusal::NotHere)));
    copy.set(Past::Whole);
    while rewind.is_behind() {
        std::thread::sleep(Duration::from_millis(5));
    }
    assert!(!after(last).unwrap().is_empty());
}

#[test]
fn an_object_of_another_term_has_another_name_and_is_not_served_in_its_place() {
    let data = tempfile::tempdir().unwrap();
    let first = record_run(data.path(), 1_000, true)[0].id();
    let rewind = open(data.path(), TicketPolicy::default(), RATE);
    let other = swarmcast_proto::Epoch { nonce: !first.epoch.nonce, ..first.epoch };
    let path = |term| rewind.0.namer.path(OldObject::new(first, 2, term), clock::calendar_s());
    assert!(rewind.object(&path(first.epoch)).is_ok());
    assert!(matches!(rewind.object(&path(other)), Err(Refusal::NotHere)));
}
