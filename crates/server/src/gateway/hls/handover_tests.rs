//! Two origins' playlists through drawn takeovers, partings and old disks. A generation's number is its place in the film.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmcast_proto::{Instant, TimeDelta};

use super::handover::{Handover, avoid_numbers};
use super::index::{Cursor, Index, Record};
use super::playlist::PLACEHOLDER_FOLDER;
use super::tests::{Run, media_of_edition, segments};

#[derive(Default)]
struct Origin {
    index: Index,
    handover: Handover,
    is_active: bool,
    run: Option<Run>,
}

impl Origin {
    fn on_disk(disk: &[Record]) -> Self {
        let mut index = Index { window: Duration::from_secs(3_600), ..Index::default() };
        disk.iter().for_each(|it| index.apply(it.clone()));
        Self { index, ..Self::default() }
    }

    fn disk(&self) -> Vec<Record> {
        let pieces = self.index.records_after(&Default::default(), usize::MAX);
        [vec![Record::Edition(self.index.edition)], pieces].concat()
    }
}

#[derive(Default)]
struct Player {
    target: usize,
    edition: u64,
    seen: BTreeMap<i32, (i32, f64, String)>,
    reached: u32,
}

#[derive(Default)]
struct Day {
    seed: u64,
    tick: u32,
    /// The first is the one that broadcasts, between faults.
    origins: [Origin; 2],
    players: Vec<Player>,
    /// The newest piece that the cache has had, while all players are behind one.
    cached: Option<Cursor>,
    /// The run and the generations of every address that either origin has had in a playlist.
    contents: BTreeMap<String, Vec<(u64, std::ops::Range<u32>)>>,
}

impl Day {
    fn now(&self) -> (Instant, Duration) {
        let date = Duration::from_millis(1_800_000_000_000 + 100 * u64::from(self.tick));
        (Instant::ZERO + TimeDelta::millis(100) * i64::from(self.tick), date)
    }

    fn draw(&self, purpose: &str, range: std::ops::Range<u32>) -> u32 {
        let hash = blake3::hash(format!("{} {} {purpose}", self.seed, self.tick).as_bytes());
        range.start
            + u32::from_le_bytes(*hash.as_bytes().first_chunk().unwrap()) % range.len() as u32
    }

    /// Players ask the origins in `asked` by turns of their own numbers.
    fn pass(&mut self, ticks: u32, is_followed: bool, asked: &[usize]) {
        for _ in 0..ticks {
            let ((now, date), tick) = (self.now(), self.tick);
            for (side, origin) in (0..).zip(&mut self.origins) {
                if origin.is_active && origin.run.is_none() && tick % 20 == 0 {
                    let run = Run::new(u64::from(tick) + side, 0, u64::from(tick / 10));
                    origin.run.insert(run).next.seq = tick;
                }
                origin.run.iter_mut().for_each(|it| it.step(&mut origin.index, tick % 20 == 0));
            }
            if is_followed {
                let [first, second] = &mut self.origins;
                avoid_numbers(&mut first.index, &second.handover.served, date);
                let news = first.index.records_after(&second.index.cursor(), usize::MAX);
                news.into_iter().for_each(|it| second.index.apply(it));
                (second.index.edition, second.index.is_current) = (first.index.edition, true);
                first.handover.note_follower(now, second.index.cursor());
            }
            for (nth, &side) in (0..self.players.len()).zip(asked.iter().cycle()) {
                if (tick as usize + nth).is_multiple_of(15) {
                    self.reload(nth, side);
                }
            }
            if tick % 20 == 0 {
                self.check_addresses();
            }
            self.tick += 1;
        }
    }

    /// Any cache keeps a segment by its address, whichever origin it asks.
    fn check_addresses(&mut self) {
        for Origin { index, .. } in &self.origins {
            let listed = segments(&media_of_edition(index, 0, 0, index.edition.id));
            for (number, (.., address)) in listed.into_iter().rev().take(8) {
                let pieces = index.timelines[0].pieces.iter();
                let own = pieces.filter(|it| index.edition.number(it, 0) == number as u64);
                let content = Vec::from_iter(own.map(|it| (it.epoch().nonce, it.seqs.clone())));
                if !address.contains(PLACEHOLDER_FOLDER) {
                    let earlier = self.contents.entry(address).or_insert(content.clone());
                    assert_eq!(*earlier, content, "seed {}: one address, two segments", self.seed);
                }
            }
        }
    }

    fn reload(&mut self, nth: usize, side: usize) {
        let ((now, date), seed) = (self.now(), self.seed);
        let (player, Origin { index, handover, .. }) =
            (&mut self.players[nth], &mut self.origins[side]);
        if handover.note_request(now) {
            index.open_edition(date, 0);
        }
        self.cached.inspect(|had| _ = avoid_numbers(index, had, date));
        let listed = segments(&media_of_edition(index, 0, player.target, player.edition));
        if !index.is_current || listed.is_empty() {
            return;
        }
        handover.note_served(index, 0);
        self.cached = self.cached.map(|_| handover.served);
        let had = player.seen.keys().last().copied();
        assert!(listed.keys().last().copied() >= had, "seed {seed}: the last number fell");
        for (number, segment) in listed {
            assert_eq!(
                *player.seen.entry(number).or_insert(segment.clone()),
                segment,
                "seed {seed}"
            );
            if Some(number) > had && !segment.2.contains(PLACEHOLDER_FOLDER) {
                let pieces = index.timelines[0].pieces.iter();
                for piece in
                    pieces.filter(|it| index.edition.number(it, player.target) == number as u64)
                {
                    assert!(piece.seqs.start >= player.reached, "seed {seed}: video came twice");
                    player.reached = piece.seqs.end;
                }
            }
        }
    }

    fn take_over(&mut self) {
        let (now, _) = self.now();
        self.origins[1].handover.note_takeover(now);
        self.origins[1].is_active = true;
    }

    fn suffer_a_fault(&mut self, old_disk: &[Record]) {
        let disk = if self.draw("empty", 0..3) == 0 { &[] } else { old_disk };
        match self.draw("fault", 0..5) {
            // The first dies.
            0 => {
                self.origins[0] = Origin::on_disk(disk);
                self.take_over();
                self.pass(self.draw("away", 10..300), false, &[1]);
                self.origins.swap(0, 1);
            }
            // They are parted, each with players, and either gives way.
            1 => {
                self.take_over();
                self.pass(self.draw("parted", 10..400), false, &[0, 1]);
                let winner = self.draw("winner", 0..2) as usize;
                self.origins.swap(0, winner);
                (self.origins[1].is_active, self.origins[1].run) = (false, None);
            }
            // The first is cut off, and returns as the second dies.
            2 => {
                self.take_over();
                self.pass(self.draw("cut off", 130..400), false, &[1]);
                self.origins[1] = Origin::on_disk(disk);
                self.pass(100, false, &[0]);
            }
            // They are parted, and a cache turns to the second before that has missed its players.
            3 => {
                self.take_over();
                self.cached = Some(Cursor::default());
                self.pass(self.draw("before the turn", 30..100), false, &[0]);
                self.pass(100, false, &[1]);
                self.origins.swap(0, 1);
                (self.origins[1].is_active, self.origins[1].run, self.cached) = (false, None, None);
            }
            // Both die, and the first returns alone.
            _ => {
                self.origins =
                    [Origin { is_active: true, ..Origin::on_disk(disk) }, Origin::on_disk(&[])];
                self.pass(100, false, &[0]);
            }
        }
    }
}

#[test]
fn whatever_the_faults_no_number_names_two_segments_and_no_video_comes_twice() {
    for seed in 0..60 {
        let mut day =
            Day { seed, origins: [(); 2].map(|()| Origin::on_disk(&[])), ..Day::default() };
        day.origins[0].is_active = true;
        for _ in 0..6 {
            let old_disk = day.origins[0].disk();
            day.pass(day.draw("calm", 200..400), true, &[0]);
            assert!(
                day.players.iter().all(|it| it.reached + 100 > day.tick),
                "seed {seed}: a player is stuck"
            );
            let index = &day.origins[0].index;
            let edition = index.edition_to_join();
            assert_eq!(
                segments(&media_of_edition(index, 0, 0, edition)).len(),
                index.timelines[0].pieces.len()
            );
            day.players.extend([0, 0, 2].map(|target| Player {
                target,
                edition,
                ..Player::default()
            }));
            day.pass(20, true, &[0]);
            day.suffer_a_fault(&old_disk);
        }
    }
}

#[test]
#[should_panic = "known issue"]
fn a_plain_cache_that_turns_between_parted_origins_is_given_no_number_again() {
    let mut day = Day { origins: [(); 2].map(|()| Origin::on_disk(&[])), ..Day::default() };
    day.origins[0].is_active = true;
    day.players.extend([Player::default(), Player::default()]);
    day.pass(200, true, &[0]);
    day.take_over();
    day.pass(100, false, &[0, 1]);
    let listed = segments(&media_of_edition(&day.origins[1].index, 0, 0, 0));
    let is_as_seen = |(number, it)| day.players[0].seen.get(number).is_none_or(|seen| seen == it);
    assert!(listed.iter().all(is_as_seen), "known issue");
}
