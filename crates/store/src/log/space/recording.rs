//! The video in one data folder. Only this deletes any that is part of the recording: either log
//! whose input reads back sound, or under `--retain` spare reserves and the oldest. See journal 1702.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use swarmcast_proto::{Epoch, StreamKey};

use super::copies::{Copies, Expendable};
use super::dates::LogDates;
use super::listing::{Segment, all_but_newest, bytes_in};
use crate::log::disk::{Disk, Folder};
use crate::log::input::{self, Cover, Soundness, Verdict};
use crate::log::replay::first_run_in;
use crate::log::shelf::Kind;
use crate::log::{excused, segments_in, trim};

/// Under `--retain` the log keeps at least this much, so that recent renditions export.
const LEAST_LOG_BYTES: u64 = 128_000_000;

/// One round of deleting.
pub struct Sweep {
    /// How much more input may be read back. No input is saved meanwhile.
    allowance: u64,
    /// More of the log may turn out to be covered, once more has been read.
    pub is_pending: bool,
    pub trimmed_bytes: u64,
    /// Those of spare reserves that have gone.
    pub spare_bytes: u64,
    /// Some of the oldest video has gone.
    pub has_retired: bool,
}

impl Sweep {
    pub fn new() -> Self {
        Self {
            allowance: 128_000_000,
            is_pending: false,
            trimmed_bytes: 0,
            spare_bytes: 0,
            has_retired: false,
        }
    }
}

pub struct Recording {
    data: PathBuf,
    pub stream: StreamKey,
    pub log: Folder,
    pub input: Folder,
    pub reserves: Folder,
    pub copies: Copies,
    /// Viewers may play this much of the log again, so retention spares it.
    pub rewind_window: Option<Duration>,
    soundness: Soundness,
    dates: LogDates,
}

impl Recording {
    pub fn new(data: &Path, stream: StreamKey) -> Self {
        Self {
            data: data.into(),
            stream,
            log: Folder::new(&segments_in(data)),
            input: input::segments_of(data),
            reserves: input::reserves_of(data),
            copies: Copies::new(data),
            rewind_window: None,
            soundness: Soundness::default(),
            dates: LogDates::default(),
        }
    }

    /// The log keeps this much of `--retain` though input covers it.
    pub fn log_share(&mut self, limit: u64, log: &[Segment]) -> u64 {
        (limit / 16 * 7).min(bytes_in(self.window_of(log)).max(LEAST_LOG_BYTES))
    }

    /// The oldest run in the log.
    pub fn first_run(&self) -> Option<Epoch> {
        first_run_in(&self.log, self.log.list().ok()?.first()?.0, &self.stream)
    }

    /// What trimming would free, if all input is sound.
    pub fn covered_bytes(&self) -> u64 {
        let (log, covers) = (self.log.list().unwrap_or_default(), self.covers_from(0));
        let is_covered = |it: &&Segment| covers.iter().any(|by| by.log.contains(&it.0));
        bytes_in(all_but_newest(&log).iter().filter(is_covered))
    }

    /// Leaves `slack` bytes of `limit` free. Covered log goes first, down to its share, then spare
    /// reserves, and then whatever is oldest, whether it is our own or a copy.
    pub fn keep_within(&mut self, limit: u64, slack: u64, sweep: &mut Sweep) -> io::Result<()> {
        let (log, input) = (self.log.list()?, self.input.list().unwrap_or_default());
        self.dates.keep_only(&log);
        let besides_log = bytes_in(&input)
            + bytes_in(&self.reserves.list().unwrap_or_default())
            + self.copies.list();
        let excess_of = |log| (bytes_in(log) + besides_log + slack).saturating_sub(limit);
        let log_share = self.log_share(limit, &log);
        let over_share = bytes_in(&log).saturating_sub(log_share);
        if bytes_in(&log) + besides_log > limit / 4 * 3 && !input.is_empty() {
            trim::announce(&self.log);
        }
        // Log that is older than all of its input is the oldest video, which is due to go anyway.
        let covers = self.covers_from(input.first().map_or(0, |it| it.0));
        self.trim_under(&covers, excess_of(&log).min(over_share), sweep)?;
        if sweep.is_pending {
            return Ok(());
        }
        let (log, covers) = (self.log.list()?, Cover::all_in(&self.data));
        let (mut excess, mut log_bytes) = (excess_of(&log), bytes_in(&log));
        self.drop_spare(excess, sweep)?;
        excess = excess.saturating_sub(sweep.spare_bytes);
        let mut reserves = &self.closed_reserves()[..];
        let window_from = self.window_of(&log).first().map_or(u64::MAX, |it| it.0);
        let window_s = self.rewind_window.filter(|_| excess > 0).map_or(u64::MAX, |window| {
            let own_s = log.last().and_then(|it| Kind::Log.first_date_s(&self.log, it.0));
            let bytes = (limit / 16 * 7).saturating_sub(log_bytes);
            self.copies.window_from(own_s.unwrap_or(0), window.as_secs(), bytes)
        });
        let (mut log, mut input) = (&log[..], &input[..]);
        while excess > 0 {
            let is_logs_turn = self.expendable(log).first().is_some_and(|&(oldest, _)| {
                let is_in_share = log_bytes <= log_share;
                all_but_newest(input).first().is_none_or(|it| {
                    !(is_in_share && oldest >= window_from)
                        && self.goes_before(log, it.0, &covers, is_in_share)
                })
            });
            let expendable = || {
                let date_s = |kind: Kind, folder, segments: &[Segment]| {
                    kind.first_date_s(folder, all_but_newest(segments).first()?.0)
                };
                let log_s = date_s(Kind::Log, &self.log, log).unwrap_or(u64::MAX);
                let input_s = date_s(Kind::Input, &self.input, input).unwrap_or(u64::MAX);
                let is_log_spared =
                    log_bytes <= log_share && log.first().is_some_and(|it| it.0 >= window_from);
                let (log_s, input_s) = match is_logs_turn {
                    true => (log_s, if is_log_spared { u64::MAX } else { log_s }),
                    false => (log_s.min(input_s), input_s),
                };
                let is_log_due = is_logs_turn || all_but_newest(input).is_empty();
                Expendable { log_s, input_s, window_s, is_log_due }
            };
            if let Some(len) = self.copies.remove_oldest(expendable)? {
                (excess, sweep.has_retired) = (excess.saturating_sub(len), true);
                continue;
            }
            if let Some(&(number, len)) = reserves.first()
                && !is_logs_turn
                && all_but_newest(input)
                    .first()
                    .is_none_or(|it| self.is_reserve_older(number, it.0))
            {
                self.remove_reserve(number)?;
                (reserves, sweep.has_retired) = (&reserves[1..], true);
                excess = excess.saturating_sub(len);
                continue;
            }
            let (folder, segments) = match is_logs_turn {
                true => (&mut self.log, &mut log),
                false => (&mut self.input, &mut input),
            };
            let Some(&(number, len)) = all_but_newest(segments).first() else { break };
            trim::remove_oldest(folder, number)?;
            if is_logs_turn {
                trim::note_retired(folder);
            }
            *segments = &segments[1..];
            sweep.has_retired = true;
            excess = excess.saturating_sub(len);
            log_bytes -= if is_logs_turn { len } else { 0 };
        }
        let [first_log, first_input] = [log, input].map(|it| it.first().map_or(0, |it| it.0));
        self.soundness.forget_below(first_input);
        let first_run = first_run_in(&self.log, first_log, &self.stream);
        let is_spent = |it: &&Cover| {
            it.input.end <= first_input && it.log.end <= first_log && Some(it.run) < first_run
        };
        covers.iter().filter(is_spent).try_for_each(|it| fs::remove_file(it.path(&self.data)))
    }

    /// Deletes about `wanted` bytes of the reserves near which the saved input has no hole, oldest first.
    fn drop_spare(&mut self, wanted: u64, sweep: &mut Sweep) -> io::Result<()> {
        for (number, len) in self.closed_reserves() {
            if sweep.spare_bytes < wanted && input::spare_mark(&self.reserves, number).exists() {
                self.remove_reserve(number)?;
                sweep.spare_bytes += len;
            }
        }
        Ok(())
    }

    /// All but the newest, whose loss would pass for damage.
    fn closed_reserves(&self) -> Vec<Segment> {
        let mut segments = self.reserves.list().unwrap_or_default();
        segments.pop();
        segments
    }

    fn remove_reserve(&mut self, segment: u64) -> io::Result<()> {
        trim::remove(&mut self.reserves, segment)?;
        let _ = fs::remove_file(input::spare_mark(&self.reserves, segment));
        Ok(())
    }

    /// Whether this segment of the reserves began before that of the `input`.
    fn is_reserve_older(&self, reserve: u64, input: u64) -> bool {
        let began = |folder, segment| {
            input::first_record_from(folder, segment).map(|it| (it.session.log_segment, it.time))
        };
        began(&self.reserves, reserve) < began(&self.input, input)
    }

    /// Deletes about `wanted` bytes of the log whose input is all here and sound, oldest first.
    pub fn trim(&mut self, wanted: u64, sweep: &mut Sweep) -> io::Result<()> {
        if wanted == 0 { Ok(()) } else { self.trim_under(&self.covers_from(0), wanted, sweep) }
    }

    /// Reads back the input that the next trimming will depend on.
    pub fn prepare_to_trim(&mut self, sweep: &mut Sweep) -> io::Result<()> {
        trim::announce(&self.log);
        self.trim_under(&self.covers_from(0), 0, sweep)
    }

    fn trim_under(&mut self, covers: &[Cover], wanted: u64, sweep: &mut Sweep) -> io::Result<()> {
        let (log, mut freed) = (self.log.list()?, 0);
        let mut verdicts = vec![None; covers.len()];
        for (nth, &(number, len)) in self.expendable(&log).iter().enumerate() {
            // Numbers are used again if the log is deleted by hand, so the run must match too.
            let found = covers.iter().zip(&mut verdicts).find(|(cover, verdict)| {
                **verdict != Some(Verdict::Unsound)
                    && cover.log.contains(&number)
                    && first_run_in(&self.log, number, &self.stream) == Some(cover.run)
            });
            let Some((cover, verdict)) = found else { continue };
            let check =
                || self.soundness.check(&self.input, cover.input.clone(), &mut sweep.allowance);
            match *verdict.get_or_insert_with(check) {
                Verdict::Unsound => continue,
                _ if wanted == 0 => break,
                Verdict::Pending => sweep.is_pending = true,
                Verdict::Sound => {
                    trim::announce(&self.log);
                    // A full disk must still be trimmed. The segment is then fetched again, once there is room.
                    let _ = excused::add(&self.log, number, cover.log.contains(&(number + 1)));
                    match freed == bytes_in(&log[..nth]) {
                        true => trim::remove_oldest(&mut self.log, number)?,
                        false => trim::remove(&mut self.log, number)?,
                    }
                    freed += len;
                    sweep.trimmed_bytes += len;
                }
            }
            if sweep.is_pending || freed >= wanted {
                break;
            }
        }
        Ok(())
    }

    /// Whether the first segment of `log` is to be deleted before this segment of `input`. Dates
    /// decide only where the folder does not show which was written first.
    fn goes_before(
        &mut self,
        log: &[Segment],
        input: u64,
        covers: &[Cover],
        is_in_share: bool,
    ) -> bool {
        let (oldest, record) = (log[0].0, input::first_record_from(&self.input, input));
        let run = first_run_in(&self.log, oldest, &self.stream);
        // A cover lags behind its run, whose share must be spared all the same.
        let is_of_same_start = record.as_ref().is_some_and(|it| oldest >= it.session.log_segment);
        let newest_run =
            || log.iter().rev().find_map(|it| first_run_in(&self.log, it.0, &self.stream));
        if is_in_share && is_of_same_start && run == newest_run() {
            return false;
        }
        let mut sources = covers.iter().filter(|it| Some(it.run) == run).map(|it| &it.input);
        if sources.clone().any(|it| it.contains(&input)) {
            if is_in_share {
                return false;
            }
        } else if sources.clone().next().is_some() {
            return sources.any(|it| it.end <= input);
        }
        let Some(record) = record else { return false };
        let is_earlier = |date| date + Duration::from_secs(1) <= record.time;
        oldest < record.session.log_segment
            || self.dates.first_in(&self.log, log).is_none_or(is_earlier)
    }

    /// All of `log` but its end. The newest intact record tells the next run which epoch to exceed.
    fn expendable<'a>(&self, log: &'a [Segment]) -> &'a [Segment] {
        let is_readable = |it: &Segment| first_run_in(&self.log, it.0, &self.stream).is_some();
        let older = all_but_newest(log);
        &older[..log.iter().rposition(is_readable).unwrap_or(0).min(older.len())]
    }

    fn window_of<'a>(&mut self, log: &'a [Segment]) -> &'a [Segment] {
        self.rewind_window.map_or(&[], |window| self.dates.within(&self.log, log, window))
    }

    /// The covers, less their input before the segment `first`, that have all the rest here.
    fn covers_from(&self, first: u64) -> Vec<Cover> {
        let input = self.input.list().unwrap_or_default();
        let is_here = |number| input.binary_search_by_key(&number, |it| it.0).is_ok();
        let mut covers = Cover::all_in(&self.data);
        covers.iter_mut().for_each(|it| it.input.start = it.input.start.max(first));
        covers.retain(|it| !it.input.is_empty() && it.input.clone().all(is_here));
        covers
    }
}
