//! Lines two encoders up by what they show and sound like, once ffmpeg has decoded that. See journal 2608.

use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::thread;

use swarmcast_media::{Container, MediaTime};
use swarmcast_proto::TimeDelta;

/// No more than this of a recording is decoded.
const LONGEST_S: usize = 50;
/// This much of one is sought in the other, from each of so many places.
const PROBE_S: usize = 3;
const PROBES: usize = 4;
/// The least correlation that is believed...
const LEAST_FIT: f64 = 0.8;
/// ...if it is this much better than any other...
const LEAST_LEAD: f64 = 0.2;
/// ...that is further away than this.
const NEAR_MS: usize = 200;

/// A stream that a decoder can begin, and a timestamp shortly before its first keyframe.
pub struct Excerpt {
    /// FLV, MPEG-TS or fragmented MP4.
    pub bytes: Vec<u8>,
    /// Its time is counted from this.
    pub zero: MediaTime,
}

/// What ffmpeg is to make of an excerpt: so many steps a second, each of `width` unsigned bytes.
struct Medium {
    options: &'static str,
    rate: usize,
    width: usize,
    /// Changes over so many steps are compared, since those do not depend on brightness or on a logo.
    span: usize,
}

const PICTURE: Medium = Medium {
    options: "-map 0:v:0 -vf setpts=PTS-ZERO/TB,scale=16:9:flags=area,fps=25:start_time=0 -pix_fmt gray -f rawvideo",
    rate: 25,
    width: 16 * 9,
    span: 3,
};
const SOUND: Medium = Medium {
    options: "-map 0:a:0 -af asetpts=PTS-ZERO/TB,lowpass=1000,aresample=4000:async=1:first_pts=0 -ac 1 -f u8",
    rate: 4_000,
    width: 1,
    span: 2,
};

/// How much further into `own` than into `other` the same moment is, if that shows. It takes seconds.
pub fn lag_by_decoding(own: &Excerpt, other: &Excerpt) -> Option<TimeDelta> {
    [PICTURE, SOUND].iter().find_map(|it| it.lag(&it.changes(own)?, &it.changes(other)?))
}

impl Medium {
    fn changes(&self, Excerpt { bytes, zero }: &Excerpt) -> Option<Vec<i16>> {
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
        let mut values = Vec::new();
        thread::scope(|scope| {
            scope.spawn(move || input.write_all(bytes));
            let _ =
                output.take((LONGEST_S * self.rate * self.width) as u64).read_to_end(&mut values);
            let _ = ffmpeg.kill();
        });
        ffmpeg.wait().ok()?;
        let later = values.get(self.span * self.width..)?;
        Some(
            later
                .iter()
                .zip(&values)
                .map(|(&after, &before)| i16::from(after) - i16::from(before))
                .collect(),
        )
    }

    /// Probes that disagree have found different rounds of a loop.
    fn lag(&self, own: &[i16], others: &[i16]) -> Option<TimeDelta> {
        let (first, len) = (own.iter().position(|&it| it != 0)? / self.width, PROBE_S * self.rate);
        let room = (own.len() / self.width).checked_sub(first + len)?;
        let lags = Vec::from_iter((0..PROBES).filter_map(|nth| {
            let start = first + room * nth / (PROBES - 1);
            let found = self.find(&own[start * self.width..][..len * self.width], others)?;
            Some(TimeDelta::micros((start as i64 - found as i64) * 1_000_000 / self.rate as i64))
        }));
        let (&least, &most) = (lags.iter().min()?, lags.iter().max()?);
        (most - least <= TimeDelta::millis(NEAR_MS as i64)).then_some(most)
    }

    /// The step of `series` at which `probe` fits, if it fits nowhere else.
    fn find(&self, probe: &[i16], series: &[i16]) -> Option<usize> {
        let energy = dot(probe, probe);
        let windows = series.windows(probe.len()).step_by(self.width);
        let fits = Vec::from_iter(
            windows.map(|it| dot(probe, it) / (energy * dot(it, it)).sqrt().max(1.0)),
        );
        let (best, &fit) = fits.iter().enumerate().max_by(|one, other| one.1.total_cmp(other.1))?;
        let is_rival = |(step, other): (usize, &f64)| {
            step.abs_diff(best) * 1_000 > NEAR_MS * self.rate && fit - other < LEAST_LEAD
        };
        // Changes of under one level are only an encoder's own, as at its keyframes.
        let is_lively = energy >= probe.len() as f64 / 4.0;
        (is_lively && fit >= LEAST_FIT && !fits.iter().enumerate().any(is_rival)).then_some(best)
    }
}

/// No probe is long enough to wrap.
fn dot(one: &[i16], other: &[i16]) -> f64 {
    let products = one.iter().zip(other).map(|(&x, &y)| i32::from(x).wrapping_mul(y.into()));
    products.fold(0, i32::wrapping_add).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 10 s of a scene from `start_s`, with timestamps that are `ahead_s` of its own time.
    fn excerpt([picture, sound]: [&str; 2], start_s: i64, ahead_s: i64, options: &str) -> Excerpt {
        let words = format!(
            "-f lavfi -i {picture} -f lavfi -i {sound} -ss {start_s} -t 10 -pix_fmt yuv420p -c:v libx264 -c:a aac \
             -output_ts_offset {ahead_s} {options} -"
        );
        let bytes = Command::new("ffmpeg").args(words.split(' ')).output().unwrap().stdout;
        Excerpt { bytes, zero: MediaTime::from_ticks(90_000 * ahead_s) }
    }

    fn lag_ms(one: [&str; 2], other: [&str; 2]) -> Option<i64> {
        let one = excerpt(one, 0, 5_000, "-preset veryfast -b:v 400k -f flv");
        let other = excerpt(
            other,
            3,
            70,
            "-preset ultrafast -s 160x90 -r 30 -ar 32000 -mpegts_copyts 1 -f mpegts",
        );
        lag_by_decoding(&one, &other).map(|it| (it.as_millis() + 50) / 100 * 100)
    }

    #[test]
    fn unlike_encoders_are_lined_up_by_a_moving_picture_or_by_sound() {
        for scene in
            [["life=s=32x18:seed=1,scale=320:180", "anullsrc"], ["smptebars", "anoisesrc=seed=1"]]
        {
            assert_eq!(lag_ms(scene, scene), Some(3_000), "{scene:?}");
        }
    }

    #[test]
    fn a_test_card_and_unrelated_scenes_show_no_lag() {
        assert_eq!(lag_ms(["smptebars", "sine"], ["smptebars", "sine"]), None);
        assert_eq!(
            lag_ms(["testsrc2", "anoisesrc=seed=1"], ["life=s=32x18:seed=1", "anoisesrc=seed=2"]),
            None
        );
    }
}
