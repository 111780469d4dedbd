//! `--events`: a line of JSON for each generation, in the order of the stream.
//!
//! | Field | Meaning |
//! |---|---|
//! | `event` | `played` or `skipped`; `http_skipped` if just one HTTP player missed it; `late` if it was written, but the write was held up beyond the limit on delay |
//! | `generation` | Its whole number: its term, and its sequence number. One that never arrived is given the term of the last that did |
//! | `epoch` | What the number of its epoch's first generation begins with. One rendition's lines are in order of this and then of sequence number |
//! | `until` | Only for a gap whose generations cannot be listed: the first number after it, or the greatest if the broadcast ended unseen |
//! | `rendition`, `hash`, `bytes`, `keyframe` | From its signed manifest; `null` if it never arrived. Of CMAF, other bytes than these are written |
//! | `origin_ms` | When it reached the origin, since that origin started; likewise |
//! | `delay_ms` | How far behind the origin it was played |
//! | `unix_ms` | When this happened, by this machine's wall clock. For a play, when the write returned |
//! | `reason` | `late`, `corrupt`, `outage`, `switch`, `origin_restart` or `slow_player` |
//! | `player` | Only for what one HTTP player missed or got late: that player's address |

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use serde::Serialize;
use swarmcast_node::clock;
use swarmcast_node::player::{Cause, Outcome};
use swarmcast_proto::{Epoch, Generation, GenerationId, GenerationNumber, SkipReason};

/// A longer gap, such as a night asleep, takes one line instead of one for each generation.
const LONGEST_LISTED_GAP: u32 = 10_000;
/// Outcomes that may await a reader who has paused: about an hour's, or 10 MB.
const QUEUE: usize = 32_768;

/// Counts what players got, and writes it down if asked to.
pub struct Events {
    /// To the thread that writes the file, so that the video never waits for it.
    queue: Mutex<Option<SyncSender<String>>>,
    /// The term of the latest generation in each epoch that has had more than one.
    terms: Mutex<BTreeMap<Epoch, Epoch>>,
    /// The lines that found the queue full.
    unwritten: AtomicU64,
    played: AtomicU64,
    skipped: AtomicU64,
    http_skipped: AtomicU64,
    late: AtomicU64,
}

/// The counts so far.
pub struct Tally {
    played: u64,
    skipped: u64,
    http_skipped: u64,
    late: u64,
}

#[derive(Default, Serialize)]
struct Line {
    event: &'static str,
    generation: String,
    epoch: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    until: Option<String>,
    rendition: Option<u8>,
    hash: Option<String>,
    bytes: Option<u16>,
    keyframe: Option<bool>,
    origin_ms: Option<i64>,
    delay_ms: Option<i64>,
    unix_ms: u128,
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    player: Option<SocketAddr>,
}

impl Events {
    /// Also returns the thread that writes the `file`. It ends after [`Self::close`], or if it fails.
    pub fn start(file: Option<File>) -> (Self, Option<JoinHandle<io::Result<()>>>) {
        let (queue, thread) = file.map(start_writing).unzip();
        let (terms, unwritten, played, skipped, http_skipped, late) = Default::default();
        (
            Self {
                queue: Mutex::new(queue),
                terms,
                unwritten,
                played,
                skipped,
                http_skipped,
                late,
            },
            thread,
        )
    }

    /// No more are to be written. Returns how many were left out because their reader was too slow.
    pub fn close(&self) -> u64 {
        *self.queue.lock() = None;
        self.unwritten.load(Ordering::Relaxed)
    }

    /// Notes what happened at the output, or at the HTTP player with this address. It never blocks.
    pub fn record(&self, outcome: &Outcome, player: Option<SocketAddr>) {
        let (event, count) = match (outcome, player) {
            (Outcome::Played { .. }, _) => ("played", &self.played),
            (Outcome::Late { .. }, _) => ("late", &self.late),
            (_, None) => ("skipped", &self.skipped),
            (_, Some(_)) => ("http_skipped", &self.http_skipped),
        };
        let unix_ms = match outcome {
            Outcome::Played { written, .. } => clock::wall_at(*written).as_millis(),
            _ => clock::wall().as_millis(),
        };
        let lines = lines(outcome, &mut self.terms.lock());
        let line_count = lines.len() as u64;
        count.fetch_add(line_count, Ordering::Relaxed);

        let Some(queue) = &*self.queue.lock() else { return };
        let text = lines.into_iter().map(|line| {
            serde_json::to_string(&Line { event, unix_ms, player, ..line }).expect("it has no map")
                + "\n"
        });
        if let Err(TrySendError::Full(_)) = queue.try_send(text.collect()) {
            self.unwritten.fetch_add(line_count, Ordering::Relaxed);
        }
    }

    pub fn tally(&self) -> Tally {
        let [played, skipped, http_skipped, late] =
            [&self.played, &self.skipped, &self.http_skipped, &self.late]
                .map(|count| count.load(Ordering::Relaxed));
        Tally { played, skipped, http_skipped, late }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} played, {} skipped", self.played, self.skipped)?;
        if self.late > 0 {
            write!(f, ", {} written too late", self.late)?;
        }
        if self.http_skipped > 0 {
            write!(f, ", {} missed by slow HTTP players", self.http_skipped)?;
        }
        Ok(())
    }
}

fn start_writing(mut file: File) -> (SyncSender<String>, JoinHandle<io::Result<()>>) {
    let (queue, texts) = mpsc::sync_channel::<String>(QUEUE);
    let thread = thread::spawn(move || {
        // The picture matters more than the record of it, so it plays on.
        texts.iter().try_for_each(|text| file.write_all(text.as_bytes())).inspect_err(|error| {
            let _ = writeln!(io::stderr(), "No more events will be written: {error}");
        })
    });
    (queue, thread)
}

fn lines(outcome: &Outcome, terms: &mut BTreeMap<Epoch, Epoch>) -> Vec<Line> {
    let mut describe = |generation: &Generation| {
        let (epoch, term) = (generation.id().epoch, generation.number().term);
        terms.extend((term != epoch).then_some((epoch, term)));
        describe(generation)
    };
    match outcome {
        Outcome::Played { generation, ingest_time, written } => {
            vec![Line {
                delay_ms: Some((*written - *ingest_time).as_millis()),
                ..describe(generation)
            }]
        }
        Outcome::Late { generation, delay } => {
            vec![Line { delay_ms: Some(delay.as_millis()), ..describe(generation) }]
        }
        Outcome::Dropped(generation) => {
            vec![Line { reason: Some(name(Cause::SlowPlayer)), ..describe(generation) }]
        }
        Outcome::Skipped(gap, cause) => {
            let (from, until, reason) = (gap.start, gap.end, Some(name(*cause)));
            let number = |GenerationId { epoch, seq }| {
                GenerationNumber { term: *terms.get(&epoch).unwrap_or(&epoch), seq }.to_string()
            };
            let line = |seq| {
                let generation = number(GenerationId { seq, ..from });
                Line { generation, epoch: name_of(from.epoch), reason, ..Line::default() }
            };
            if from.epoch == until.epoch && until.seq.saturating_sub(from.seq) <= LONGEST_LISTED_GAP
            {
                (from.seq..until.seq).map(line).collect()
            } else {
                vec![Line { until: Some(number(until)), ..line(from.seq) }]
            }
        }
    }
}

fn describe(generation: &Generation) -> Line {
    let manifest = generation.manifest();
    Line {
        generation: manifest.number().to_string(),
        epoch: name_of(manifest.id.epoch),
        hash: Some(hex::encode(manifest.hash)),
        bytes: Some(manifest.len),
        rendition: Some(generation.id().epoch.rendition),
        keyframe: Some(manifest.keyframe),
        origin_ms: Some(manifest.time.as_millis()),
        ..Line::default()
    }
}

fn name_of(epoch: Epoch) -> String {
    format!("{:012}-{:016x}", epoch.count, epoch.nonce)
}

fn name(cause: Cause) -> &'static str {
    match cause {
        Cause::Swarm(SkipReason::Late) => "late",
        Cause::Swarm(SkipReason::Corrupt) => "corrupt",
        Cause::Swarm(SkipReason::Outage) => "outage",
        Cause::Swarm(SkipReason::Switch) => "switch",
        Cause::Swarm(SkipReason::OriginRestart) => "origin_restart",
        Cause::SlowPlayer => "slow_player",
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::{Instant, Origin, OriginConfig, Params, Rate, SigningKey, TimeDelta};

    use super::*;

    fn id(count: u64, seq: u32) -> GenerationId {
        GenerationId { epoch: Epoch { count, nonce: 0, rendition: 0 }, seq }
    }

    fn listed(gap: std::ops::Range<GenerationId>) -> Vec<(String, Option<String>)> {
        let lines =
            lines(&Outcome::Skipped(gap, Cause::Swarm(SkipReason::Late)), &mut BTreeMap::new());
        lines.into_iter().map(|line| (line.generation, line.until)).collect()
    }

    fn any_generation() -> Generation {
        let config = OriginConfig {
            partner: None,
            key: SigningKey::from_bytes(&[1; 32]),
            cap: Rate::ZERO,
            max_delay: swarmcast_terminal::MAX_DELAY,
            last_epoch: None,
            wall_clock: 0,
            tickets: Default::default(),
            seed: [0; 32],
            params: &Params::DEFAULT,
        };
        let mut origin = Origin::new(config, Instant::ZERO);
        origin.finish(Instant::ZERO);
        origin.poll_record().unwrap()
    }

    #[test]
    fn a_play_is_stamped_with_the_time_of_its_write_however_late_the_line_is_written() {
        let generation = any_generation();
        let written = clock::now() - TimeDelta::secs(60);
        let latest_ms = clock::wall().as_millis() as u64 - 59_000;

        let file = tempfile::NamedTempFile::new().unwrap();
        let played =
            Outcome::Played { generation, ingest_time: written - TimeDelta::secs(2), written };
        let (events, writer) = Events::start(file.reopen().ok());
        events.record(&played, None);
        events.close();
        writer.unwrap().join().unwrap().unwrap();
        let line: serde_json::Value = serde_json::from_reader(file).unwrap();
        assert!(line["unix_ms"].as_u64().unwrap() < latest_ms && line["delay_ms"] == 2_000);
    }

    #[test]
    #[cfg(unix)]
    fn a_reader_that_pauses_holds_nothing_up_and_every_event_is_written_or_counted() {
        let (reader, pipe) = io::pipe().unwrap();
        let (events, _) = Events::start(Some(std::os::fd::OwnedFd::from(pipe).into()));
        let outcome = Outcome::Dropped(any_generation());
        (0..2 * QUEUE).for_each(|_| events.record(&outcome, None));
        let unwritten = events.close() as usize;
        assert!((1..=QUEUE).contains(&unwritten), "{unwritten}");
        assert_eq!(io::read_to_string(reader).unwrap().lines().count() + unwritten, 2 * QUEUE);
    }

    #[test]
    fn a_gap_takes_a_line_for_each_generation_if_they_can_be_listed() {
        assert_eq!(listed(id(1, 7)..id(1, 9)), [7, 8].map(|seq| (id(1, seq).to_string(), None)));
        for until in [id(2, 9), id(1, u32::MAX)] {
            assert_eq!(listed(id(1, 7)..until), [(id(1, 7).to_string(), Some(until.to_string()))]);
        }
    }
}
