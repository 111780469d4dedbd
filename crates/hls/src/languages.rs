//! The languages that a stream has had, and the labels that name their playlists. See journals 1883 and 2653.

use std::time::Duration;

use swarmcast_media::hls::{Description, Selection, Silence, Sound};

use super::names::{Content, FIRST_LABEL, Label};

const MOST_SOUNDS: u8 = 8;
const MOST_SUBTITLES: u8 = 16;
/// A sound's label is so much higher for each sound before it. That place serves where an encoder labels none.
const PLACE: Label = 1 << 18;

/// The tracks that a rendition has offered apart from its picture.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Languages {
    pub sounds: Numbered<Sound>,
    pub subtitles: Numbered<String>,
    /// Those of CC1 to CC4.
    pub captions: Numbered<u8>,
    /// The codec of the first sound, when there last was any.
    sound_codec: Option<String>,
}

impl Languages {
    /// Takes the `tracks` that there are at this `date`.
    pub fn follow(&mut self, tracks: &Description, date: Duration) {
        if let Some(first) = tracks.sounds.first() {
            self.sound_codec.clone_from(&first.codec);
        }
        // A single sound stays with its picture, which every player can manage.
        let sounds = if tracks.sounds.len() > 1 { &tracks.sounds[..] } else { &[] };
        self.sounds.follow(sounds, date, MOST_SOUNDS);
        self.subtitles.follow(&tracks.subtitles, date, MOST_SUBTITLES);
        let channels = (1..).zip(tracks.captions).filter_map(|(it, is_seen)| is_seen.then_some(it));
        self.captions.follow(&Vec::from_iter(channels), date, u8::MAX);
    }

    /// Takes those that there were `then`, until this `date`, which may be long past.
    pub fn recall(&mut self, then: &Self, date: Duration) {
        self.sound_codec = self.sound_codec.take().or_else(|| then.sound_codec.clone());
        self.sounds.recall(&then.sounds, date);
        self.subtitles.recall(&then.subtitles, date);
        self.captions.recall(&then.captions, date);
    }

    /// What a newcomer is to be given where there is no sound. See journal 2661.
    pub fn silence(&self) -> Silence {
        let codec = self.sound_codec.as_deref();
        Silence::ALL.into_iter().find(|it| Some(it.codec()) == codec).unwrap_or_default()
    }

    /// Whether there may be a playlist of this `content`.
    pub fn has(&self, content: Content) -> bool {
        match content {
            Content::Sound(label @ FIRST_LABEL..) => {
                let place = (label - FIRST_LABEL) / PLACE;
                place < MOST_SOUNDS.into() && self.sounds.place_of(label - place * PLACE).is_some()
            }
            Content::Subtitles(label @ FIRST_LABEL..) => self.subtitles.place_of(label).is_some(),
            _ => true,
        }
    }

    /// The sounds that there have been after this `date`. Each label also has its sound's place among all.
    pub fn sounds_since(&self, date: Duration) -> impl Iterator<Item = (Label, &Sound)> {
        self.sounds.since(date).map(|(label, sound)| {
            let place = self.sounds.place_of(label).filter(|&it| it < MOST_SOUNDS.into());
            (label + place.unwrap_or(0) as Label * PLACE, sound)
        })
    }
}

/// What a segment of the sound with this `label` is to have. That follows from the label alone, since two
/// origins may remember other sounds, and an address has one content.
pub(super) fn selection(label: Label) -> Selection {
    let Some(bits) = label.checked_sub(FIRST_LABEL) else {
        return Selection::Sound(label as usize);
    };
    let code = [13, 8, 3].map(|shift| (bits >> shift) as u8 & 0x1f | 0x60);
    Selection::Language { code, nth: bits as usize & 7, unlabelled: (bits / PLACE) as usize }
}

/// A kind of track.
pub(super) trait Labelled: Clone {
    /// That of the `nth` track in its language.
    fn label(&self, nth: usize) -> Label;
}

impl Labelled for Sound {
    fn label(&self, nth: usize) -> Label {
        let letters = self.language.bytes().take(3);
        let code = letters.fold(0, |code, letter| code << 5 | Label::from(letter & 0x1f));
        FIRST_LABEL + (code << 3 | nth as Label)
    }
}

impl Labelled for String {
    fn label(&self, _: usize) -> Label {
        let hash = *blake3::hash(self.as_bytes()).as_bytes();
        FIRST_LABEL + Label::from_be_bytes([0, hash[0] >> 1, hash[1], hash[2]])
    }
}

/// A channel of captions, which has no playlist.
impl Labelled for u8 {
    fn label(&self, _: usize) -> Label {
        (*self).into()
    }
}

/// In the order of their coming. Each has the date since which it has been gone, if it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Numbered<T>(Vec<(T, Option<Duration>)>);

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Labelled> Numbered<T> {
    fn labels(&self) -> impl Iterator<Item = Label> {
        self.0.iter().enumerate().map(|(place, (track, _))| {
            let earlier = self.0[..place].iter().filter(|(it, _)| it.label(0) == track.label(0));
            track.label(earlier.count())
        })
    }

    fn place_of(&self, label: Label) -> Option<usize> {
        self.labels().position(|it| it == label)
    }

    /// Those that there have been after this `date`, with their labels.
    pub fn since(&self, date: Duration) -> impl Iterator<Item = (Label, &T)> {
        let all = self.labels().zip(&self.0);
        let present = all.filter(move |(_, (_, gone))| gone.is_none_or(|it| it > date));
        present.map(|(label, (track, _))| (label, track))
    }

    fn recall(&mut self, then: &Self, date: Duration) {
        for (label, (track, gone)) in then.labels().zip(&then.0) {
            let date = gone.unwrap_or(date);
            match self.place_of(label) {
                Some(place) => self.0[place].1 = self.0[place].1.map(|gone| gone.max(date)),
                None if self.0.len() < MOST_SUBTITLES.into() => {
                    self.0.push((track.clone(), Some(date)))
                }
                None => {}
            }
        }
    }

    fn follow(&mut self, tracks: &[T], date: Duration, most: u8) {
        let mut new = tracks.to_vec();
        for (known, gone) in &mut self.0 {
            match new.iter().position(|it| it.label(0) == known.label(0)) {
                Some(nth) => (*known, *gone) = (new.remove(nth), None),
                None => _ = gone.get_or_insert(date),
            }
        }
        for track in new {
            if self.0.len() < most.into() {
                self.0.push((track, None));
            } else if let Some(longest_gone) =
                self.0.iter_mut().filter(|(_, gone)| gone.is_some()).min_by_key(|(_, gone)| *gone)
            {
                *longest_gone = (track, None);
            }
        }
    }
}
