//! Two copiers with disks in memory, on a link that is stepped a millisecond at a time.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::Epoch;
use crate::fixtures::{Notepad, address, at, generation, key};
use crate::wire::TrackerMessage;

const LATENCY: TimeDelta = TimeDelta::millis(20);
const SHARE: Rate = Rate::kbps(20_000);
/// Ten generations a second make about 1 Mbit/s.
const GENERATION_BYTES: usize = 12_000;
const VIDEO: Rate = Rate::kbps(960);

struct End {
    copier: Copier,
    disk: MemoryDisk,
    /// Each with when the disk will have done it.
    tasks: VecDeque<(Instant, DiskTask)>,
    is_disk_hung: bool,
    /// The epoch that it signs, if it leads, and the next sequence number.
    signing: Option<(Epoch, u32)>,
    /// The session of input that it saves, and how far.
    session: Option<(u64, u64)>,
    followed: Vec<(Instant, Generation)>,
    /// Its own feed has the bytes of whatever the other signs.
    has_feed: bool,
    share: Rate,
    /// Nothing that it sends arrives.
    is_mute: bool,
    /// When its line will have carried all that it has been given.
    line_free: Instant,
    stopped_until: Instant,
    next_tick: Instant,
    sent: Vec<(Instant, Vec<u8>)>,
}

struct Pair {
    now: Instant,
    ends: [End; 2],
    flying: Vec<(Instant, usize, CopyPacket)>,
    loss: f64,
    jitter_ms: i64,
    line: Rate,
    /// The line drops what exceeds its rate, but for a burst, and delays nothing.
    is_policed: bool,
    dropped: usize,
    /// For about this share of the time each end's machine is stopped, for up to 150 ms at once.
    stolen: f64,
    latency: TimeDelta,
    rng: ChaCha8Rng,
}

impl Pair {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let ends = [(); 2].map(|()| End::new(&mut rng, at(0), MemoryDisk::default()));
        let line = Rate::kbps(1_000_000);
        let mut pair = Self {
            now: at(0),
            ends,
            flying: vec![],
            loss: 0.0,
            jitter_ms: 0,
            line,
            is_policed: false,
            dropped: 0,
            stolen: 0.0,
            latency: LATENCY,
            rng,
        };
        pair.run_ms(300);
        pair
    }

    fn lead(&mut self, side: usize) {
        let epoch = Epoch { count: 1_000, nonce: self.rng.random(), rendition: 0 };
        self.ends[side].signing = Some((epoch, 0));
    }

    fn save_input(&mut self, side: usize) {
        self.ends[side].session = Some((self.rng.random(), 0));
    }

    /// It comes back with the first so many records of its disk.
    fn restart(&mut self, side: usize, kept: usize) {
        let (mut disk, mut count) = (self.ends[side].disk.clone(), 0..kept);
        disk.retain(|_| count.next().is_some());
        self.ends[side] = End::new(&mut self.rng, self.now, disk);
    }

    fn stop_recording(&mut self) {
        self.ends.iter_mut().for_each(|it| (it.signing, it.session) = (None, None));
    }

    fn run_ms(&mut self, millis: i64) {
        (0..millis).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now += TimeDelta::millis(1);
        let now = self.now;
        for end in self.ends.iter_mut().filter(|it| self.stolen > 0.0 && now >= it.stopped_until) {
            if self.rng.random_bool(self.stolen / (1.0 - self.stolen) / 75.0) {
                end.stopped_until = now + TimeDelta::millis(self.rng.random_range(0..150));
            }
        }
        let runs = self.ends.each_ref().map(|it| now >= it.stopped_until);
        for (_, to, packet) in self.flying.extract_if(.., |it| it.0 <= now && runs[it.1]) {
            self.ends[to].receive(now, packet);
        }
        for (side, end) in self.ends.iter_mut().enumerate().filter(|it| runs[it.0]) {
            for bytes in end.turn(now) {
                let Some(TrackerMessage::Copy(packet)) = TrackerMessage::parse(&bytes) else {
                    panic!("it sends nothing else");
                };
                if self.is_policed && end.line_free - now > self.line.time_for(8_000) {
                    self.dropped += 1;
                } else {
                    let bytes = bytes.len() as u64 + 29;
                    end.line_free = end.line_free.max(now) + self.line.time_for(bytes);
                    let leaves = if self.is_policed { now } else { end.line_free };
                    let jitter = TimeDelta::millis(self.rng.random_range(0..=self.jitter_ms));
                    if !end.is_mute && !self.rng.random_bool(self.loss) {
                        self.flying.push((leaves + self.latency + jitter, 1 - side, packet));
                    }
                }
                end.sent.push((now, bytes));
            }
        }
    }

    /// Runs until both say that they are level, and checks that they are.
    #[track_caller]
    fn assert_levels_within_s(&mut self, seconds: i64) {
        let since = self.now;
        while !self.ends.iter().all(|it| it.copier.is_level_since(since)) {
            assert!(self.now - since < TimeDelta::secs(seconds), "they are not level");
            self.step();
        }
        let [first, second] = self.ends.each_ref().map(End::labels);
        assert_eq!(first, second);
    }

    fn past(&self, side: usize) -> Past {
        self.ends[side].copier.past(self.now)
    }
}

impl End {
    fn new(rng: &mut ChaCha8Rng, now: Instant, disk: MemoryDisk) -> Self {
        Self {
            copier: Copier::new(&key(), rng.random(), now),
            disk,
            tasks: VecDeque::new(),
            is_disk_hung: false,
            signing: None,
            session: None,
            followed: Vec::new(),
            has_feed: false,
            share: SHARE,
            is_mute: false,
            line_free: now,
            stopped_until: now,
            next_tick: Instant::from_micros((now.as_micros() / 100_000 + 1) * 100_000),
            sent: Vec::new(),
        }
    }

    fn labels(&self) -> Vec<(Track, u64)> {
        let labels = self.disk.items().iter().map(Item::label);
        let mut labels = Vec::from_iter(labels.map(|it| (it.track, it.span.end)));
        labels.sort();
        labels
    }

    fn log(&mut self, generation: Generation) {
        self.copier.on_logging(&generation);
        self.disk.log(Item::Generation(generation));
        self.copier.on_durable(|_| true);
    }

    fn receive(&mut self, now: Instant, packet: CopyPacket) {
        self.copier.on_packet(now, packet);
        self.follow(now);
    }

    fn follow(&mut self, now: Instant) {
        let (follows, mut followed) = (self.signing.is_none(), Vec::new());
        let own = |it: &Manifest| generation(it.id.epoch, it.id.seq, GENERATION_BYTES);
        self.copier.seek_live(now, |it| self.has_feed.then(|| own(it)));
        self.copier.offer_live(|it| follows.then(|| followed.push(it)).is_some());
        for generation in followed {
            self.followed.push((now, generation.clone()));
            self.log(generation);
        }
    }

    fn turn(&mut self, now: Instant) -> Vec<Vec<u8>> {
        self.follow(now);
        while now >= self.next_tick {
            self.next_tick += TimeDelta::millis(100);
            self.record();
            let demand = self.copier.demand(now, self.signing.map(|_| (VIDEO, VIDEO)).as_slice());
            self.copier.set_share(now, demand, self.share);
        }
        if self.tasks.front().is_some_and(|it| it.0 <= now && !self.is_disk_hung) {
            let (_, task) = self.tasks.pop_front().unwrap();
            self.copier.on_outcome(now, self.disk.perform(task));
        }
        let mut net = Notepad::default();
        if self.copier.next_timer() <= now {
            self.copier.on_timer(now, address(1), &mut net);
        }
        let tasks = std::iter::from_fn(|| self.copier.poll_task());
        self.tasks.extend(tasks.map(|task| (now + TimeDelta::millis(5), task)));
        net.unparsed
    }

    fn record(&mut self) {
        if let Some((epoch, seq)) = self.signing {
            self.signing = Some((epoch, seq + 1));
            self.log(generation(epoch, seq, GENERATION_BYTES));
        }
        if let Some((id, end)) = &mut self.session {
            *end += 1;
            let track = Track::Session { id: *id, is_reserve: false };
            let label = Label { track, span: 0..*end, date_s: 1_000 };
            let bytes = vec![7; GENERATION_BYTES];
            self.disk.log(Item::Input(SavedInput { label, is_standbys: false, bytes }));
        }
    }

    fn bytes_sent(&self, times: std::ops::Range<Instant>) -> u64 {
        let sent = self.sent.iter().filter(|(at, _)| times.contains(at));
        sent.map(|(_, bytes)| bytes.len() as u64 + 29).sum()
    }

    fn followed_seqs(&self) -> Vec<u32> {
        self.followed.iter().map(|(_, it)| it.id().seq).collect()
    }
}

/// One in which the first has led for this long, and the second has just come back with an empty disk.
fn after_a_loss_of_seconds(seconds: i64) -> Pair {
    let mut pair = Pair::new(1);
    pair.lead(0);
    pair.run_ms(seconds * 1_000);
    pair.restart(1, 0);
    pair
}

#[test]
fn every_generation_comes_live_and_in_order_though_packets_are_lost_and_reordered() {
    let mut pair = Pair::new(1);
    (pair.loss, pair.jitter_ms) = (0.05, 15);
    pair.lead(0);
    pair.run_ms(30_000);
    pair.stop_recording();
    pair.run_ms(1_000);
    assert_eq!(pair.ends[1].followed_seqs(), Vec::from_iter(0..300));
    let lags = pair.ends[1].followed.iter().map(|(came, it)| *came - at(400) - it.manifest().time);
    assert!(lags.max() < Some(TimeDelta::millis(400)));
}

#[test]
fn a_healthy_copy_costs_little_more_than_the_video_and_shows_none_of_it() {
    let mut pair = Pair::new(1);
    pair.lead(0);
    pair.run_ms(10_000);
    let [there, back] = pair.ends.each_ref().map(|it| it.bytes_sent(at(0)..pair.now) as f64);
    let video = (100 * GENERATION_BYTES) as f64;
    assert!(there < 1.15 * video && back < 0.05 * video, "{there} and {back} for {video}");
    let secret = &pair.ends[1].followed[50].1.bytes()[2_000..2_016];
    assert!(!pair.ends[0].sent.iter().any(|(_, it)| it.windows(16).any(|it| it == secret)));
}

#[test]
fn only_manifests_cross_while_the_other_has_the_same_feed_and_nothing_is_missed_when_that_fails() {
    let mut pair = Pair::new(1);
    (pair.loss, pair.jitter_ms) = (0.05, 15);
    pair.lead(0);
    for has_feed in [true, false, true] {
        pair.ends[1].has_feed = has_feed;
        pair.run_ms(13_000);
        let sent = pair.ends[0].bytes_sent(pair.now - TimeDelta::secs(10)..pair.now);
        let copies = sent as f64 / (100 * GENERATION_BYTES) as f64;
        assert!(if has_feed { copies < 0.06 } else { copies > 1.0 }, "{copies} copies");
    }
    pair.stop_recording();
    pair.run_ms(1_000);
    assert_eq!(pair.ends[1].followed_seqs(), Vec::from_iter(0..390));
}

#[test]
fn the_live_copy_goes_on_for_a_while_though_nothing_comes_back() {
    let mut pair = Pair::new(1);
    pair.lead(0);
    pair.run_ms(1_000);
    pair.ends[1].is_mute = true;
    pair.run_ms(2_550);
    assert_eq!(pair.ends[1].followed_seqs(), Vec::from_iter(0..35));
    pair.run_ms(10_000);
    assert!(pair.ends[0].bytes_sent(pair.now - TimeDelta::secs(5)..pair.now) < 5_000);
    pair.ends[1].is_mute = false;
    pair.run_ms(1_000);
    pair.stop_recording();
    pair.assert_levels_within_s(5);
}

#[test]
fn an_empty_disk_is_behind_until_it_has_caught_up_and_follows_live_meanwhile() {
    let mut pair = after_a_loss_of_seconds(60);
    while pair.past(1) == Past::Behind {
        assert!(pair.now < at(75_000) && pair.past(0) == Past::Whole);
        pair.step();
    }
    assert_eq!(pair.past(1), Past::Whole);
    let held = pair.ends[1].labels();
    assert!((1..=600).eq(held.iter().map(|it| it.1).take(600)));
    assert!(pair.ends[1].followed_seqs().windows(2).all(|it| it[1] == it[0] + 1));
    let seconds = (60_000..75_000).step_by(10).map(|from| at(from)..at(from + 1_000));
    let most = seconds.map(|second| pair.ends[0].bytes_sent(second)).max().unwrap();
    assert!(most as f64 <= SHARE.as_bytes_per_sec() as f64 * 1.01);
}

#[test]
fn an_origin_with_room_hands_over_quickly_while_the_other_is_slow_to() {
    let mut pair = Pair::new(1);
    (0..2).for_each(|side| pair.save_input(side));
    pair.loss = 1.0;
    pair.run_ms(30_000);
    pair.stop_recording();
    (pair.loss, pair.ends[0].share) = (0.0, Rate::kbps(200));
    pair.run_ms(8_000);
    assert!(pair.ends[0].labels().len() == 600 && pair.ends[1].labels().len() < 330);
}

#[test]
fn an_origin_whose_partner_is_away_answers_with_what_it_has() {
    let mut pair = after_a_loss_of_seconds(60);
    pair.run_ms(1_500);
    pair.ends[0].is_mute = true;
    pair.run_ms(5_000);
    assert_eq!(pair.past(1), Past::Behind);
    pair.run_ms(6_000);
    assert_eq!(pair.past(1), Past::Short);
    pair.restart(1, 0);
    assert_eq!(pair.past(1), Past::Behind);
    pair.run_ms(2_001);
    assert_eq!(pair.past(1), Past::Partial);
}

#[test]
fn backfill_keeps_the_queue_of_a_thin_line_short_and_still_uses_it() {
    let mut pair = after_a_loss_of_seconds(60);
    pair.line = Rate::kbps(3_000);
    let mut queues = Vec::from_iter((0..20_000).map(|_| {
        pair.step();
        pair.ends[0].line_free - pair.now
    }));
    queues.sort();
    assert!(queues[10_000] < TimeDelta::millis(40), "{:?}", queues[10_000]);
    assert!(queues[19_999] < TimeDelta::millis(400), "{:?}", queues[19_999]);
    assert!(pair.ends[1].labels().len() > 350, "{}", pair.ends[1].labels().len());
}

#[test]
fn machines_that_keep_being_stopped_are_not_taken_for_a_full_line() {
    for seed in 0..12 {
        let mut pair = Pair::new(seed);
        pair.stolen = 0.3;
        pair.lead(0);
        pair.run_ms(30_000);
        pair.stop_recording();
        pair.restart(1, 0);
        // It takes 3 s if they are never stopped.
        pair.assert_levels_within_s(7);
    }
}

/// Both save input for a minute, on a line that is `changed` each millisecond. Returns the most seconds
/// of the other's that either lacked, after the first ten.
fn worst_lag_of_input(seed: u64, change: impl Fn(&mut Pair, i64)) -> f64 {
    let mut pair = Pair::new(seed);
    change(&mut pair, 0);
    pair.flying.clear();
    (0..2).for_each(|side| pair.restart(side, 0));
    (0..2).for_each(|side| pair.save_input(side));
    let mut worst = 0;
    for ms in 0..60_000 {
        change(&mut pair, ms);
        pair.step();
        let held = pair.ends.each_ref().map(|it| it.disk.items().len() as i64);
        let lacking = 2 * (ms / 100) - held[0].min(held[1]);
        worst = worst.max(if ms > 10_000 { lacking } else { 0 });
    }
    worst as f64 / 10.0
}

#[test]
fn input_keeps_up_through_brief_delays() {
    let swell = |pair: &mut Pair, ms| {
        pair.latency = LATENCY + TimeDelta::millis(if ms % 3_000 < 500 { 25 } else { 0 });
    };
    let lags = [1, 2, 3].map(|seed| worst_lag_of_input(seed, swell));
    assert!(lags.iter().all(|&it| it < 2.0), "{lags:?}");
}

#[test]
fn input_keeps_up_between_distant_origins() {
    let far = |pair: &mut Pair, _| (pair.latency, pair.loss) = (TimeDelta::millis(150), 0.01);
    let lags = [1, 2, 3].map(|seed| worst_lag_of_input(seed, far));
    assert!(lags.iter().all(|&it| it < 3.0), "{lags:?}");
}

#[test]
fn the_live_copy_soon_resumes_on_a_route_that_has_become_longer() {
    let mut pair = Pair::new(1);
    pair.lead(0);
    pair.run_ms(5_000);
    pair.latency = TimeDelta::millis(150);
    pair.run_ms(20_000);
    let before = pair.ends[1].followed.len();
    pair.run_ms(10_000);
    assert!(pair.ends[1].followed.len() >= before + 95, "{}", pair.ends[1].followed.len() - before);
}

#[test]
fn an_origin_that_takes_over_copies_at_once_whatever_its_limit_was_cut_to() {
    let mut pair = after_a_loss_of_seconds(60);
    pair.stop_recording();
    pair.line = Rate::kbps(100);
    pair.run_ms(8_000);
    (pair.line, pair.ends[0].line_free) = (Rate::kbps(100_000), pair.now);
    pair.run_ms(500);
    pair.lead(0);
    pair.run_ms(3_000);
    assert!(pair.ends[1].followed.len() >= 27, "{} of 30", pair.ends[1].followed.len());
}

#[test]
fn the_live_copy_makes_up_for_a_short_outage_within_two_seconds() {
    for outage_ms in [1_000, 2_000, 2_700] {
        let mut pair = Pair::new(1);
        pair.lead(0);
        pair.run_ms(5_000);
        pair.loss = 1.0;
        pair.run_ms(outage_ms);
        pair.loss = 0.0;
        pair.run_ms(2_000);
        let (followed, signed) = (pair.ends[1].followed_seqs(), pair.ends[0].labels().len());
        assert!(
            followed.len() + 3 >= signed,
            "{} of {signed} after {outage_ms} ms",
            followed.len()
        );
    }
}

#[test]
fn an_origin_that_leaves_says_whether_the_other_has_all_that_it_recorded() {
    for (wait_ms, has_all) in [(0, false), (2_000, true)] {
        let mut pair = Pair::new(1);
        pair.save_input(1);
        pair.run_ms(5_000);
        pair.stop_recording();
        pair.ends[1].copier.on_recorded_all(pair.now);
        pair.run_ms(wait_ms);
        let mut net = Notepad::default();
        pair.ends[1].copier.on_shut_down(pair.now, address(1), &mut net);
        for bytes in net.unparsed {
            let Some(TrackerMessage::Copy(packet)) = TrackerMessage::parse(&bytes) else {
                panic!()
            };
            pair.ends[0].receive(pair.now, packet);
        }
        assert_eq!(pair.ends[0].copier.has_all_of_one_that_left(), has_all);
    }
}

#[test]
fn backfill_seldom_overruns_a_line_that_drops_packets_and_queues_none() {
    let mut pair = after_a_loss_of_seconds(60);
    pair.stop_recording();
    (pair.line, pair.is_policed) = (Rate::kbps(400), true);
    pair.run_ms(5_000);
    (pair.dropped, pair.ends[0].sent) = Default::default();
    pair.run_ms(60_000);
    let (sent, held) = (pair.ends[0].sent.len(), pair.ends[1].labels().len());
    println!("{} of {sent} were dropped, and {held} came", pair.dropped);
    assert!(pair.dropped * 10 < sent && held > 120);
}

#[test]
fn the_live_copy_does_not_fill_a_line_that_is_too_thin_for_it() {
    let mut pair = Pair::new(1);
    pair.line = Rate::kbps(700);
    pair.lead(0);
    pair.run_ms(5_000);
    for _ in 0..20_000 {
        pair.step();
        assert!(pair.ends[0].line_free - pair.now < TimeDelta::millis(600));
    }
    assert!(pair.ends[1].followed.len() > 100, "{} of 250", pair.ends[1].followed.len());
    pair.stop_recording();
    pair.assert_levels_within_s(60);
}

#[test]
fn what_lies_before_a_folders_horizon_is_never_sent() {
    let mut pair = after_a_loss_of_seconds(60);
    pair.stop_recording();
    pair.ends[1].disk.horizon.log_s = 1_050;
    pair.run_ms(20_000);
    assert_eq!((pair.ends[1].labels().len(), pair.past(1)), (100, Past::Whole));
    assert!(pair.ends[0].bytes_sent(at(60_400)..pair.now) < 125 * GENERATION_BYTES as u64);
}

#[test]
fn a_disk_with_no_room_is_not_whole_and_catches_up_once_it_has_some() {
    let mut pair = after_a_loss_of_seconds(20);
    pair.run_ms(1_000);
    pair.ends[1].disk.is_full = true;
    let since = pair.now;
    pair.run_ms(70_000);
    assert_eq!(pair.past(1), Past::Behind);
    let claims = |it: &End| {
        it.copier.is_level_since(since)
            || it.copier.is_levelling_since(pair.now, pair.now - TimeDelta::secs(5))
    };
    assert!(!pair.ends.iter().any(claims));
    pair.ends[1].disk.is_full = false;
    pair.stop_recording();
    pair.assert_levels_within_s(10);
    assert_eq!(pair.past(1), Past::Whole);
}

#[test]
fn what_a_full_disk_has_deleted_in_this_run_is_fetched_again() {
    let mut pair = Pair::new(1);
    pair.lead(0);
    pair.run_ms(20_000);
    pair.stop_recording();
    pair.ends[0].disk.retain(|it| !(50..150).contains(&it.label().span.start));
    pair.run_ms(100);
    pair.assert_levels_within_s(10);
}

#[test]
fn of_two_full_disks_that_each_lack_some_the_one_with_more_answers() {
    let mut pair = Pair::new(1);
    pair.loss = 1.0;
    (0..2).for_each(|side| pair.lead(side));
    pair.run_ms(5_000);
    pair.ends[0].signing = None;
    pair.run_ms(5_000);
    pair.stop_recording();
    pair.ends.iter_mut().for_each(|it| it.disk.is_full = true);
    pair.loss = 0.0;
    pair.run_ms(10_000);
    assert_eq!([pair.past(0), pair.past(1)], [Past::Behind, Past::Short]);
}

#[test]
fn packets_for_an_earlier_run_change_nothing_whether_replayed_or_altered() {
    let mut pair = Pair::new(1);
    pair.lead(0);
    pair.run_ms(2_000);
    let old = std::mem::take(&mut pair.ends[0].sent);
    pair.restart(1, 0);
    let (now, standby) = (pair.now, &mut pair.ends[1]);
    for (_, bytes) in old {
        let Some(TrackerMessage::Copy(packet)) = TrackerMessage::parse(&bytes) else { panic!() };
        standby.receive(now, packet.clone());
        standby.receive(now, CopyPacket { counter: packet.counter + 1, ..packet });
    }
    assert!(standby.followed.is_empty() && !standby.copier.link.is_up(now));
}

#[test]
fn a_copier_with_another_key_is_not_heard() {
    let mut pair = Pair::new(1);
    pair.restart(0, 0);
    pair.ends[1].copier = Copier::new(&SigningKey::from_bytes(&[8; 32]), [1; 32], pair.now);
    pair.flying.clear();
    pair.run_ms(2_000);
    assert!(pair.ends.iter().all(|it| !it.copier.link.is_up(pair.now)));
}

#[test]
fn after_any_faults_both_folders_hold_all_that_either_kept_and_each_session_in_order() {
    assert_level_after_faults(0..200, 0.0);
}

#[test]
fn and_so_they_do_with_feeds_that_come_and_go() {
    assert_level_after_faults(200..300, 0.8);
}

/// After each fault, an end has the other's feed with this chance. The disks assert that nothing is written twice.
fn assert_level_after_faults(seeds: std::ops::Range<u64>, feed_chance: f64) {
    for seed in seeds {
        let mut feeds = ChaCha8Rng::seed_from_u64(!seed);
        let mut pair = Pair::new(seed);
        (pair.loss, pair.jitter_ms) = [(0.0, 0), (0.05, 10), (0.1, 60)][seed as usize % 3];
        for _ in 0..12 {
            let side = pair.rng.random_range(0..2);
            let held = pair.ends[side].disk.items().len();
            match pair.rng.random_range(0..9) {
                0 => pair.restart(side, held),
                1 => pair.restart(side, held / 2),
                2 => pair.restart(side, 0),
                3 => pair.ends[side].is_mute ^= true,
                4 => pair.ends[side].is_disk_hung ^= true,
                5 => pair.ends[side].disk.is_full = true,
                6 => pair.save_input(side),
                _ => pair.lead(side),
            }
            pair.ends.iter_mut().for_each(|it| it.has_feed = feeds.random_bool(feed_chance));
            let millis = pair.rng.random_range(1..3_000);
            pair.run_ms(millis);
        }
        pair.stop_recording();
        for end in &mut pair.ends {
            (end.is_mute, end.is_disk_hung, end.disk.is_full) = Default::default();
        }
        pair.run_ms(9_000);
        let kept = pair.ends.each_ref().map(End::labels).concat();
        pair.assert_levels_within_s(120);
        let labels = pair.ends[0].labels();
        assert!(kept.iter().all(|it| labels.binary_search(it).is_ok()), "seed {seed}");
        assert_eq!([pair.past(0), pair.past(1)], [Past::Whole; 2], "seed {seed}");
    }
}
