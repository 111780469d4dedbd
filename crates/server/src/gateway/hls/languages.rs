//! Gives each language a lasting number, by which its playlists and segments are named. See journal 1883.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmcast_media::hls::{Description, Selection, Sound};

use super::names::{MOST_SOUNDS, MOST_SUBTITLES};

/// The tracks that a rendition has offered apart from its picture.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Languages {
    pub sounds: Numbered<Sound>,
    pub subtitles: Numbered<String>,
    /// Those of CC1 to CC4.
    pub captions: Numbered<u8>,
}

impl Languages {
    /// Takes the `tracks` that there are at this `date`.
    pub fn follow(&mut self, tracks: &Description, date: Duration) {
        // A single sound stays with its picture, which every player can manage.
        let sounds = if tracks.sounds.len() > 1 { &tracks.sounds[..] } else { &[] };
        self.sounds.follow(sounds, date, MOST_SOUNDS, |one, other| one.language == other.language);
        self.subtitles.follow(&tracks.subtitles, date, MOST_SUBTITLES, String::eq);
        let channels = (1..).zip(tracks.captions).filter_map(|(it, is_seen)| is_seen.then_some(it));
        self.captions.follow(&Vec::from_iter(channels), date, u8::MAX, u8::eq);
    }

    /// What a segment of the sound with this `number` is to have.
    pub fn selection(&self, number: u8) -> Selection {
        let number = usize::from(number);
        let spoken = || {
            let language = &self.sounds.get(number)?.language;
            let earlier = self.sounds.0[..number].iter().filter(|(it, _)| it.language == *language);
            let code = language.as_bytes().try_into().ok()?;
            Some(Selection::Language { code, nth: earlier.count(), unlabelled: number })
        };
        spoken().unwrap_or(Selection::Sound(number))
    }
}

/// A track's number is its place. Each has the date since which it has been gone, if it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Numbered<T>(Vec<(T, Option<Duration>)>);

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone> Numbered<T> {
    pub fn get(&self, number: usize) -> Option<&T> {
        self.0.get(number).map(|(track, _)| track)
    }

    /// Those that there have been after this `date`, with their numbers.
    pub fn since(&self, date: Duration) -> impl Iterator<Item = (u8, &T)> {
        let present =
            (0..).zip(&self.0).filter(move |(_, (_, gone))| gone.is_none_or(|it| it > date));
        present.map(|(number, (track, _))| (number, track))
    }

    fn follow(&mut self, tracks: &[T], date: Duration, most: u8, is_same: fn(&T, &T) -> bool) {
        let mut new = tracks.to_vec();
        for (known, gone) in &mut self.0 {
            match new.iter().position(|it| is_same(it, known)) {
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
