//! Two origins make the same generations of a real encoder's feed, wherever each joins it and however
//! it reaches them. The feeds are ffmpeg's, and the time is simulated.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_media::{FeedClock, InputReader, LoggedSound, TsHandling};
use swarmcast_proto::{
    Generation, Instant, Origin, OriginConfig, Params, Rate, SigningKey, TimeDelta,
};

use crate::rig::ffmpeg;

const PICTURE: &str = "testsrc2=size=160x90,noise=alls=40:allf=t";
const H264: &str = "-t 14 -c:v libx264 -preset veryfast -threads 1 -b:v 1500k -c:a aac \
    -force_key_frames expr:gte(t,n_forced) -sc_threshold 0";
const DRAWS: u64 = 6;

fn encode(picture: &str, sound: &str, options: &str) -> Vec<u8> {
    let inputs = format!("-f lavfi -i {PICTURE},{picture} -f lavfi -i anoisesrc=seed=1,{sound}");
    let output = ffmpeg(&format!("{inputs} {H264} {options} -")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// What an encoder sends to an origin that joins this `share` of the way in.
fn joined(feed: &[u8], share: f64) -> Vec<u8> {
    let from = (feed.len() as f64 * share) as usize;
    let word = |at: usize| u32::from_be_bytes(feed[at..at + 4].try_into().unwrap()) as usize;
    let is_flv = feed.starts_with(b"FLV");
    if feed[0] == 0x47 {
        return feed[from / 188 * 188..].to_vec();
    }
    let (mut at, mut header_end) = (if is_flv { 13 } else { 0 }, None);
    loop {
        let is_media = match is_flv {
            true => feed[at] != 18 && feed[at + 12] == 1,
            false => &feed[at + 4..at + 8] == b"moof",
        };
        if is_media && at >= from.max(*header_end.get_or_insert(at)) {
            return [&feed[..header_end.unwrap()], &feed[at..]].concat();
        }
        at += if is_flv { (word(at) & 0xff_ffff) + 15 } else { word(at) };
    }
}

/// It gets the feed in reads of any size. With `jitter` it gets each part up to that late, and
/// otherwise all at once. Returns what it signs, given what it can see of the other's `log`.
fn broadcast(
    feed: &[u8],
    handling: TsHandling,
    jitter: Option<TimeDelta>,
    log: &[Generation],
    rng: &mut impl Rng,
) -> Vec<Generation> {
    let config = OriginConfig {
        key: SigningKey::from_bytes(&[1; 32]),
        cap: Rate::kbps(100_000),
        max_delay: TimeDelta::secs(8),
        last_epoch: None,
        wall_clock: 1,
        partner: None,
        tickets: Default::default(),
        seed: rng.random(),
        params: &Params::DEFAULT,
    };
    let (mut origin, mut reader) = (Origin::new(config, Instant::ZERO), InputReader::new(handling));
    let (logged, mut clock) = (LoggedSound::default(), FeedClock::default());
    log.iter().for_each(|it| logged.note(it.bytes()));
    reader.keep_sound_in_step();
    reader.follow_log(logged);
    let longest_read = if jitter.is_some() { 1_500 } else { 1 << rng.random_range(6..18) };
    let (mut now, mut rest) = (Instant::ZERO, feed);
    while !rest.is_empty() {
        let read = rest.split_off(..rng.random_range(1..longest_read).min(rest.len())).unwrap();
        for part in reader.push(now, read).unwrap() {
            if let Some(jitter) = jitter {
                let made = TimeDelta::from_secs_f64((part.start + part.duration).as_secs_f64());
                now = now.max(Instant::ZERO + made + jitter.scaled(rng.random()));
            }
            clock.feed(&mut origin, now, &part);
        }
    }
    std::iter::from_fn(|| origin.poll_record()).collect()
}

/// Each group of pictures that has ended, as its generations' hashes.
fn groups(generations: &[Generation]) -> Vec<Vec<[u8; 32]>> {
    let groups = generations.chunk_by(|_, next| !next.manifest().keyframe);
    let mut groups =
        Vec::from_iter(groups.map(|it| it.iter().map(|it| it.manifest().hash).collect()));
    groups.pop();
    groups
}

#[track_caller]
fn assert_cut_alike(feed: &[u8], handling: TsHandling, jitter: Option<TimeDelta>) {
    for seed in 0..DRAWS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let log = broadcast(feed, handling, jitter, &[], rng);
        let late = joined(feed, rng.random_range(0.0..0.4));
        let [first, second] =
            [&log, &broadcast(&late, handling, None, &log, rng)].map(|it| groups(it));
        // In MPEG-TS, the sound of a keyframe's first chunk may have been sent before the keyframe.
        let second = &second[usize::from(feed[0] == 0x47)..];
        assert!(second.len() >= 2, "seed {seed}: it has only {} groups", second.len());
        let is_same = second.iter().zip(&first[first.len() - second.len()..]).map(|(a, b)| a == b);
        let is_same = Vec::from_iter(is_same);
        assert!(!is_same.contains(&false), "seed {seed}: which groups are the same: {is_same:?}");
    }
}

const JITTER: Option<TimeDelta> = Some(TimeDelta::millis(100));
const FORMATS: [(&str, TsHandling); 3] = [
    ("-f flv", TsHandling::Package),
    ("-f mpegts", TsHandling::Package),
    ("-f mpegts", TsHandling::Carry),
];

#[test]
fn at_any_frame_rate_with_b_frames_or_without() {
    for (rate, b_frames) in [("25", 3), ("30000/1001", 0), ("60", 2), ("20", 0)] {
        for (format, handling) in FORMATS {
            let options = format!("-bf {b_frames} {format}");
            let feed = encode(&format!("fps={rate}"), "aresample=44100", &options);
            assert_cut_alike(&feed, handling, JITTER);
        }
    }
}

#[test]
fn at_a_frame_rate_that_varies_and_through_stills() {
    for frames in ["select=gt(random(0)\\,0.4)", "select=not(between(t\\,5.1\\,7.9))", "fps=1"] {
        for (format, handling) in FORMATS {
            let feed = encode(frames, "anull", &format!("-vsync vfr -bf 0 {format}"));
            assert_cut_alike(&feed, handling, None);
        }
    }
}

#[test]
fn with_sound_that_is_stamped_halfway_between_frames_or_drifts() {
    for stamps in ["PTS+512", "PTS*1.004", "PTS*0.996"] {
        for (format, handling) in &FORMATS[..2] {
            let feed = encode("null", "anull", &format!("-bsf:a setts=ts={stamps} {format}"));
            assert_cut_alike(&feed, *handling, JITTER);
        }
    }
}

#[test]
fn with_several_tracks_of_sound_or_sound_alone() {
    let feed = encode("null", "anull", "-map 0 -map 1 -map 1 -ar:a:1 44100 -f mpegts");
    assert_cut_alike(&feed, TsHandling::Package, JITTER);
    assert_cut_alike(&feed, TsHandling::Carry, JITTER);
    assert_cut_alike(&encode("null", "anull", "-map 1 -f mpegts"), TsHandling::Carry, None);
}

#[test]
fn in_padded_mpeg_ts_and_in_fragmented_mp4() {
    assert_cut_alike(&encode("null", "anull", "-muxrate 8M -f mpegts"), TsHandling::Carry, JITTER);
    let options =
        "-movflags frag_keyframe+empty_moov+default_base_moof -frag_duration 100000 -f mp4";
    assert_cut_alike(&encode("null", "anull", options), TsHandling::Carry, JITTER);
}
