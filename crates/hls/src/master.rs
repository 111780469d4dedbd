//! Writes the master playlist (RFC 8216, section 4.3.4).

use std::fmt::Write;
use std::time::Duration;

use swarmcast_media::hls::Sound;

use super::index::{Index, Timeline};
use super::language_codes::shortest;
use super::languages::Languages;
use super::names::{Content, File, Label, Track};
use super::pieces::{TARGETS, longest};

/// A rendition that is this far behind the others has stopped.
const STOPPED: Duration = Duration::from_secs(12);
/// Players give up on a playlist with less in it.
pub(super) const ENOUGH_TO_START: Duration = Duration::from_millis(3_500);
/// Video from before a longer gap between two runs is too old to begin with.
const OUTAGE: Duration = Duration::from_secs(12);
/// So many pieces last longer than three of any target.
const MOST_LOOKED_AT: usize = 80;
/// A peak is taken over pieces at least this long, which is half the least target.
const PEAK_TIME: Duration = Duration::from_secs(1);

/// The edition in the names of each rendition's playlists.
pub(super) type Editions = [u64; swarmcast_proto::MAX_RENDITIONS];

/// `None` until a player could start.
pub(super) fn write(index: &Index, left_out: u8, editions: Editions) -> Option<String> {
    // One that has stopped may list another's pieces.
    let is_live = |id: u8, it: &Timeline| {
        let last_own = it.pieces.iter().rfind(|it| it.epoch.rendition == id);
        last_own.is_some_and(|it| it.end() + STOPPED > index.end())
    };
    let listed = (0u8..)
        .zip(&index.timelines)
        .filter(|(id, it)| is_live(*id, it) && left_out >> id & 1 == 0);
    let listed = Vec::from_iter(listed);
    let target = listed.iter().map(|(_, it)| it.best_target()).max()?;
    if !listed.iter().all(|(_, it)| can_start(it, target)) {
        return None;
    }
    // Every rendition has all the sound and subtitles, so players take those from the first.
    let (first, leader) = listed[0];
    let (languages, since) = (&leader.heading.languages, leader.end().saturating_sub(index.window));
    let mut separate = Vec::from_iter(languages.sounds_since(since));
    // The default is the one that the encoder now lists first.
    if let [default, _, ..] = &leader.heading.description.sounds[..] {
        separate.sort_by_key(|(_, it)| it.language != default.language);
    }
    let silence = languages.silence();
    let playlist = |rendition, content| File::Playlist {
        track: Track { rendition, content, silence },
        target,
        is_replay: index.is_replay,
        edition: editions[usize::from(rendition)],
    };
    let mut text = String::from("#EXTM3U\n#EXT-X-VERSION:3\n");
    if listed
        .iter()
        .all(|(_, it)| Timeline::keyframe_interval(it.pieces.iter().rev()) <= longest(target))
    {
        text += "#EXT-X-INDEPENDENT-SEGMENTS\n";
    }
    let groups =
        write_groups(&mut text, &separate, (languages, since), |content| playlist(first, content));
    for (rendition, timeline) in listed {
        let own = &timeline.heading.description;
        let (content, sounds) = match (&separate[..], &own.sounds[..]) {
            ([], []) => (
                Content::Muxed,
                vec![Sound { codec: Some(silence.codec().into()), ..Sound::silence() }],
            ),
            ([], own) => (Content::Muxed, own.to_vec()),
            (all, _) => (Content::Picture, all.iter().map(|&(_, it)| it.clone()).collect()),
        };
        text += "#EXT-X-STREAM-INF:";
        write_rates(&mut text, timeline);
        let codecs = [&own.codec].into_iter().chain(sounds.iter().map(|it| &it.codec));
        // A list that lacked one would tell players that there is no such track.
        if let Some(mut codecs) = codecs.cloned().collect::<Option<Vec<_>>>() {
            codecs[1..].sort();
            codecs.dedup();
            let _ = write!(text, ",CODECS=\"{}\"", codecs.join(","));
        }
        if let Some((width, height)) = own.size {
            let _ = write!(text, ",RESOLUTION={width}x{height}");
        }
        let _ = writeln!(text, "{groups}\n{}", playlist(rendition, content));
    }
    Some(text)
}

/// A player begins three targets from the end. That must not be in a run that stopped long ago.
fn can_start(timeline: &Timeline, target: usize) -> bool {
    let pieces = &timeline.pieces;
    let follows_outage = |&at: &usize| {
        pieces[at].epoch.run() != pieces[at - 1].epoch.run()
            && pieces[at - 1].end() + OUTAGE < pieces[at].date
    };
    let start = (1..pieces.len()).rev().take(MOST_LOOKED_AT).find(follows_outage);
    let since =
        timeline.segments(target).take_while(|it| Some(it.start) >= start).take(MOST_LOOKED_AT);
    let made: Duration = since.map(|it| timeline.duration_of(it)).sum();
    let needed = start.map_or(ENOUGH_TO_START, |_| Duration::from_secs(3 * TARGETS[target]));
    timeline.heading.is_ended || made >= needed
}

fn write_rates(text: &mut String, timeline: &Timeline) {
    let seconds = timeline.recent().map(|it| it.duration).sum::<Duration>().as_secs_f64();
    let mean = 8.0 * timeline.recent().map(|it| it.bytes).sum::<usize>() as f64 / seconds;
    let long = timeline.recent().filter(|it| it.duration >= PEAK_TIME);
    let peak =
        long.map(|it| 8.0 * it.bytes as f64 / it.duration.as_secs_f64()).fold(mean, f64::max);
    let _ = write!(text, "BANDWIDTH={peak:.0},AVERAGE-BANDWIDTH={mean:.0}");
    let measured = timeline.recent().map(|it| it.frames).sum::<usize>() as f64 / seconds;
    let usual = [23.976, 24.0, 25.0, 29.97, 30.0, 50.0, 59.94, 60.0].into_iter();
    let error = |rate: &f64| (rate / measured - 1.0).abs();
    let nearest = usual.filter(|it| error(it) < 0.03).min_by(|a, b| error(a).total_cmp(&error(b)));
    if measured > 0.0 {
        let _ = write!(text, ",FRAME-RATE={:.3}", nearest.unwrap_or(measured));
    }
}

/// Lists the languages and captions, and returns the attributes by which a variant refers to them.
fn write_groups(
    text: &mut String,
    sounds: &[(Label, &Sound)],
    (languages, since): (&Languages, Duration),
    playlist: impl Fn(Content) -> File,
) -> String {
    let (mut groups, mut names) = (Vec::new(), Vec::new());
    let mut add = |kind: &'static str, name: &str, language: &str, rest: String| {
        // No two in a group may have one name, or be chosen for one language.
        let repeats = names.iter().filter(|it| **it == (kind, name.to_owned())).count();
        names.push((kind, name.to_owned()));
        let group = kind.to_lowercase();
        let _ = write!(text, "#EXT-X-MEDIA:TYPE={kind},GROUP-ID=\"{group}\",");
        let _ = match repeats {
            0 => write!(text, "NAME=\"{name}\",AUTOSELECT=YES,"),
            _ => write!(text, "NAME=\"{name} {}\",", repeats + 1),
        };
        let _ = writeln!(text, "LANGUAGE=\"{}\",{rest}", shortest(language));
        groups.push(format!(",{kind}=\"{group}\""));
    };
    for &(nth, sound) in sounds {
        let default = if nth == sounds[0].0 { "DEFAULT=YES," } else { "" };
        let channels = sound.channels.map_or(String::new(), |it| format!("CHANNELS=\"{it}\","));
        let rest = format!("{default}{channels}URI=\"{}\"", playlist(Content::Sound(nth)));
        add("AUDIO", &sound.language, &sound.language, rest);
    }
    for (nth, language) in languages.subtitles.since(since) {
        add(
            "SUBTITLES",
            language,
            language,
            format!("URI=\"{}\"", playlist(Content::Subtitles(nth))),
        );
    }
    for (_, channel) in languages.captions.since(since) {
        add(
            "CLOSED-CAPTIONS",
            &format!("CC{channel}"),
            "und",
            format!("INSTREAM-ID=\"CC{channel}\""),
        );
    }
    groups.dedup();
    groups.concat()
}

/// The master playlist `text`, and then its variants again as they are in the other origin's `folder`.
/// Players turn to those when the first fail. See journal 2658.
pub(super) fn with_backup(text: &str, folder: &str) -> String {
    // Shaka would reach the backup by way of another language. See journal 3153.
    if text.matches("#EXT-X-MEDIA:TYPE=AUDIO").count() > 1 {
        return text.into();
    }
    let groups = ["audio", "subtitles", "closed-captions"];
    let rename = |line: String, it| line.replace(&format!("=\"{it}\""), &format!("=\"{it}-2\""));
    let is_copied = |line: &&str| match line.split_once(':') {
        Some(("#EXT-X-MEDIA" | "#EXT-X-STREAM-INF", _)) => true,
        _ => !line.starts_with('#'),
    };
    let lines = text.split_inclusive('\n');
    // Shaka tries a variant's addresses in alphabetical order, in which `./` comes before `//`.
    let own = lines.clone().map(|line| in_folder(line, "."));
    let copies = lines.filter(is_copied).map(|line| in_folder(line, folder));
    own.chain(copies.map(|line| groups.into_iter().fold(line, rename))).collect()
}

/// A `line` of a master playlist, with any address that it has moved to `folder`.
fn in_folder(line: &str, folder: &str) -> String {
    match line.starts_with('#') {
        true => line.replace("URI=\"", &format!("URI=\"{folder}/")),
        false => format!("{folder}/{line}"),
    }
}
