//! Lines two encoders up by what they show and sound like, once ffmpeg has decoded that.
//! See journals 2608 and 3102.
//!
//! A stretch that both have proves nothing, since replays, jingles and loops come again. So a lag is judged
//! by all that it implies: picture and sound, for as long as the two would overlap.

use std::io::{Read, Write};
use std::ops::{Range, RangeInclusive};
use std::process::{Command, Stdio};
use std::thread;

use swarmcast_media::{Container, MediaTime};
use swarmcast_proto::TimeDelta;

/// No more than this of a recording is decoded.
const LONGEST_MS: i64 = 60_000;
/// Lags that are this far apart are tried.
const STEP_MS: i64 = 40;
/// Two encoders may put their sound this differently against the picture.
const SKEW_MS: i64 = 120;
/// So much at each end may be cut short, or lack its sound.
const MARGIN_MS: i64 = 320;
/// Each stretch this long must fit by itself. A shorter overlap shows nothing.
const BLOCK_MS: i64 = 1_000;
const LEAST_BLOCK_FIT: f64 = 0.5;
/// A lag is believed if it fits this well over this long...
const LEAST_FIT: f64 = 0.75;
const LEAST_OVERLAP_MS: i64 = 3_000;
/// ...and this much better than any other...
const LEAST_LEAD: f64 = 0.2;
/// ...that is further away than this.
const NEAR_MS: i64 = 320;

/// A stream that a decoder can begin.
pub struct Excerpt {
    /// FLV, MPEG-TS or fragmented MP4.
    pub bytes: Vec<u8>,
    /// Its time is counted from this.
    pub zero: MediaTime,
    /// That is its first keyframe's timestamp, and not just some time before.
    pub begins_at_zero: bool,
}

/// How well two excerpts agree at each *lag*: how much further into the first the same moment is.
pub struct Likeness(Vec<(i64, Fit)>);

#[derive(Clone, Copy)]
struct Fit {
    overlap_ms: i64,
    /// For how much of that both change.
    lively_ms: i64,
    /// The correlation over the overlap, in the worse medium. It is 1 if nothing changes in either.
    whole: f64,
    worst_block: f64,
    /// The sum of the media's, with no allowance for skew. It peaks more sharply.
    exact: f64,
}

impl Likeness {
    /// `None` if ffmpeg cannot decode both's pictures or both's sound. It takes seconds.
    pub fn of(own: &Excerpt, other: &Excerpt) -> Option<Self> {
        Self::by(&[PICTURE, SOUND], own, other)
    }

    /// The same by the pictures alone, and by the sound alone.
    pub fn of_each_medium(own: &Excerpt, other: &Excerpt) -> Vec<Self> {
        [PICTURE, SOUND].into_iter().filter_map(|it| Self::by(&[it], own, other)).collect()
    }

    fn by(media: &[Medium], own: &Excerpt, other: &Excerpt) -> Option<Self> {
        let lags = (-LONGEST_MS..=LONGEST_MS).step_by(STEP_MS as usize);
        let media = Vec::from_iter(media.iter().filter_map(|medium| {
            let both = thread::scope(|scope| {
                let others = scope.spawn(|| medium.changes(other));
                Some([medium.changes(own)?, others.join().expect("it does not panic")?])
            })?;
            Some((Vec::from_iter(lags.clone().map(|it| medium.fit(&both, it))), medium))
        }));
        let lags = lags.enumerate().map(|(nth, lag)| {
            let fits = media.iter().map(|(fits, medium)| medium.best_near(fits, nth));
            Some((lag, fits.reduce(Fit::and)?))
        });
        lags.collect::<Option<_>>().map(Self)
    }

    /// The only lag that fits. Every other that is `plausible` must have been ruled out.
    pub fn sure_lag(&self, plausible: RangeInclusive<TimeDelta>) -> Option<TimeDelta> {
        let believed =
            self.0.iter().filter(|it| it.1.lively_ms >= LEAST_OVERLAP_MS && it.1.is_good());
        let &(best, fit) = believed.max_by(|one, other| one.1.exact.total_cmp(&other.1.exact))?;
        let is_rival = |&(lag, other): &(i64, Fit)| {
            (lag - best).abs() > NEAR_MS
                && (other.overlap_ms >= LEAST_OVERLAP_MS
                    || plausible.contains(&TimeDelta::millis(lag)))
                && fit.whole - other.whole < LEAST_LEAD
        };
        (!self.0.iter().any(is_rival)).then_some(TimeDelta::millis(best))
    }
}

impl Fit {
    fn and(self, other: Self) -> Self {
        Self {
            overlap_ms: self.overlap_ms.max(other.overlap_ms),
            lively_ms: self.lively_ms.max(other.lively_ms),
            whole: self.whole.min(other.whole),
            worst_block: self.worst_block.min(other.worst_block),
            exact: self.exact + other.exact,
        }
    }

    fn is_good(&self) -> bool {
        self.whole >= LEAST_FIT && self.worst_block >= LEAST_BLOCK_FIT
    }
}

/// What is made of an excerpt: `width` levels for each step. A change of under one level is only an encoder's own.
struct Medium {
    options: &'static str,
    bytes_per_s: u64,
    levels: fn(&[u8]) -> Vec<i16>,
    steps_per_s: i64,
    width: usize,
    /// Changes over so many steps are compared, since those do not depend on brightness, a logo or the volume.
    span: usize,
    skew_ms: i64,
}

const PICTURE: Medium = Medium {
    options: "-map 0:v:0 -vf setpts=PTS-ZERO/TB,scale=16:9:flags=area,fps=25:start_time=0 -pix_fmt gray -f rawvideo",
    bytes_per_s: 25 * 16 * 9,
    levels: |bytes| bytes.iter().map(|&it| it.into()).collect(),
    steps_per_s: 25,
    width: 16 * 9,
    span: 3,
    skew_ms: 0,
};
const SOUND: Medium = Medium {
    options: "-map 0:a:0 -af asetpts=PTS-ZERO/TB,lowpass=500,aresample=2000:async=1:first_pts=0 -ac 1 -f s16le",
    bytes_per_s: 4_000,
    levels: |bytes| bytes.as_chunks().0.iter().map(|&it| i16::from_le_bytes(it) / 128).collect(),
    steps_per_s: 2_000,
    width: 1,
    span: 2,
    skew_ms: SKEW_MS,
};

struct Changes {
    /// From the excerpt's zero.
    values: Vec<i16>,
    known_steps: Range<i64>,
}

impl Medium {
    fn changes(&self, excerpt: &Excerpt) -> Option<Changes> {
        let levels = (self.levels)(&self.decode(excerpt)?);
        let later = levels.get(self.span * self.width..)?;
        let values =
            Vec::from_iter(later.iter().zip(&levels).map(|(after, before)| after - before));
        // ffmpeg fills the time before the start with a still picture, or with silence.
        let filled = values.iter().take_while(|&&it| it == 0 && !excerpt.begins_at_zero).count();
        let [first, end] = [filled, values.len()].map(|it| (it / self.width) as i64);
        let margin = self.steps(MARGIN_MS);
        Some(Changes { values, known_steps: first + margin..end - margin })
    }

    fn decode(&self, Excerpt { bytes, zero, .. }: &Excerpt) -> Option<Vec<u8>> {
        let edits = if Container::of(bytes) == Container::Mp4 { "-ignore_editlist 1" } else { "" };
        let options = self.options.replace("ZERO", &format!("({}/90000)", zero.ticks()));
        let options = format!(
            "-n 10 ffmpeg -v quiet -timelimit 60 -threads 1 -copyts -analyzeduration 20M -probesize 32M {edits} -i pipe:0 {options} pipe:1"
        );
        let mut command = Command::new("nice");
        command.args(options.split_whitespace()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut ffmpeg = command.stderr(Stdio::null()).spawn().ok()?;
        let (mut input, output) =
            ffmpeg.stdin.take().zip(ffmpeg.stdout.take()).expect("both were piped");
        let mut decoded = Vec::new();
        thread::scope(|scope| {
            scope.spawn(move || input.write_all(bytes));
            let most = LONGEST_MS as u64 / 1_000 * self.bytes_per_s;
            let _ = output.take(most).read_to_end(&mut decoded);
            let _ = ffmpeg.kill();
        });
        ffmpeg.wait().ok().map(|_| decoded)
    }

    fn steps(&self, ms: i64) -> i64 {
        ms * self.steps_per_s / 1_000
    }

    fn fit(&self, [own, other]: &[Changes; 2], lag_ms: i64) -> Fit {
        // Each block has its own lag within the step, since two encoders' clocks drift apart.
        let [lag, len, play] = [lag_ms, BLOCK_MS, STEP_MS * 3 / 4].map(|it| self.steps(it));
        let (first, last) = (own.known_steps.start, own.known_steps.end - len);
        let overlap = first.max(other.known_steps.start + lag + play)
            ..own.known_steps.end.min(other.known_steps.end + lag - play);
        let starts = (first..last).step_by(len as usize).chain([last]);
        let places = |start: i64| start as usize * self.width..(start + len) as usize * self.width;
        let (mut all, mut worst_block, mut lively_ms) = ([1; 3], 1.0_f64, 0);
        for start in starts.filter(|&it| overlap.start <= it && it + len <= overlap.end) {
            let ours = &own.values[places(start)];
            let near = (-play..=play).map(|it| &other.values[places(start - lag + it)]);
            let theirs = near.max_by_key(|it| dot((ours, it))).expect("there is one");
            // This much is added as if both had it, so that two encoders' noise over a still scene agrees.
            let calm = ours.len() as i64;
            let sums = [(ours, theirs), (ours, ours), (theirs, theirs)].map(|it| dot(it) + calm);
            all.iter_mut().zip(sums).for_each(|(total, it)| *total += it);
            worst_block = worst_block.min(correlation(sums));
            lively_ms += if 4 * sums[0] > 5 * calm { BLOCK_MS } else { 0 };
        }
        let overlap_ms = (overlap.end - overlap.start) * 1_000 / self.steps_per_s;
        let whole = correlation(all);
        Fit { overlap_ms, lively_ms, whole, worst_block, exact: whole }
    }

    /// The `nth` of its `fits`, or a better one that skew allows.
    fn best_near(&self, fits: &[Fit], nth: usize) -> Fit {
        let reach = (self.skew_ms / STEP_MS) as usize;
        let near = fits.iter().take(nth + reach + 1).skip(nth.saturating_sub(reach));
        let best = near.max_by(|one, other| one.whole.total_cmp(&other.whole));
        Fit { exact: fits[nth].exact, ..*best.expect("there is one") }
    }
}

fn correlation([both, ours, theirs]: [i64; 3]) -> f64 {
    both as f64 / (ours as f64 * theirs as f64).sqrt()
}

/// No block is long enough to wrap.
fn dot((one, other): (&[i16], &[i16])) -> i64 {
    let products = one.iter().zip(other).map(|(&x, &y)| i32::from(x).wrapping_mul(y.into()));
    products.fold(0, i32::wrapping_add).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFE: &str = "life=s=32x18:seed=1,scale=320:180";
    const NOISE: &str = "anoisesrc=seed=1";

    /// 12 s of a scene from `start_s`, with timestamps that are `ahead_s` of its own time.
    fn excerpt([picture, sound]: [&str; 2], start_s: i64, ahead_s: i64, options: &str) -> Excerpt {
        let words = format!(
            "-f lavfi -i {picture} -f lavfi -i {sound} -ss {start_s} -t 12 -pix_fmt yuv420p -c:v libx264 -c:a aac \
             -threads 1 -output_ts_offset {ahead_s} {options} -"
        );
        let bytes = Command::new("ffmpeg").args(words.split(' ')).output().unwrap().stdout;
        Excerpt { bytes, zero: MediaTime::from_ticks(90_000 * ahead_s), begins_at_zero: true }
    }

    fn likeness(one: [&str; 2], other: [&str; 2], lag_s: i64) -> Likeness {
        let options = "-preset ultrafast -s 160x90 -r 30 -ar 32000 -mpegts_copyts 1 -f mpegts";
        let one = excerpt(one, 0, 5_000, "-preset veryfast -b:v 400k -f flv");
        Likeness::of(&one, &excerpt(other, lag_s, 70, options)).unwrap()
    }

    /// If it may be anything up to `most_s`.
    fn lag_ms(likeness: &Likeness, most_s: i64) -> Option<i64> {
        let lag = likeness.sure_lag(TimeDelta::ZERO..=TimeDelta::secs(most_s));
        lag.map(|it| (it.as_millis() + 50).div_euclid(100) * 100)
    }

    #[test]
    fn unlike_encoders_are_lined_up_by_a_moving_picture_or_by_sound() {
        for scene in [[LIFE, "anullsrc"], ["smptebars", NOISE], [LIFE, NOISE], ["testsrc2", "sine"]]
        {
            assert_eq!(lag_ms(&likeness(scene, scene, 3), 8), Some(3_000), "{scene:?}");
        }
    }

    #[test]
    fn a_test_card_and_unrelated_scenes_show_no_lag() {
        let card = likeness(["smptebars", "sine"], ["smptebars", "sine"], 3);
        let unrelated = likeness(["testsrc2", NOISE], [LIFE, "anoisesrc=seed=2"], 3);
        assert_eq!([&card, &unrelated].map(|it| lag_ms(it, 0)), [None; 2]);
    }

    #[test]
    fn a_replay_or_a_jingle_is_not_taken_for_the_same_moment() {
        let replay = format!(
            "{LIFE},split[a][b];[a]trim=0:18[x];[b]trim=6:12,setpts=PTS-STARTPTS[y];[x][y]concat"
        );
        assert_eq!(lag_ms(&likeness([LIFE, "anullsrc"], [&replay, "anullsrc"], 14), 0), None);
        assert_eq!(lag_ms(&likeness([LIFE, NOISE], ["testsrc2", NOISE], 3), 0), None);
    }

    #[test]
    fn one_round_of_a_loop_is_not_believed_while_another_is_out_of_sight() {
        let looped = format!("{LIFE},trim=0:11,loop=9:275,setpts=N/25/TB");
        let likeness = likeness([&looped, "anullsrc"], [&looped, "anullsrc"], 11);
        assert_eq!([8, 11, 20].map(|it| lag_ms(&likeness, it)), [Some(0), None, None]);
    }
}
