//! Keeps each track of sound on its PID while others come and go. That may change its id, so it is
//! known by its language where it can be. See journals 824, 970 and 1881.

use crate::frame::{Language, MAX_AUDIO_TRACKS};

/// No real broadcast has more languages.
const MAX_HOMES: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct Sound {
    pub id: u32,
    /// If that tells it from the others.
    pub language: Option<Language>,
}

/// A place is a PID's number among those for sound.
#[derive(Default)]
pub(super) struct SoundPlaces {
    places: [Option<Sound>; MAX_AUDIO_TRACKS],
    /// The place that each language had first, oldest first.
    homes: Vec<(Language, usize)>,
}

impl SoundPlaces {
    /// Takes the tracks that there are now.
    pub fn assign(&mut self, mut waiting: Vec<Sound>) {
        let old = std::mem::take(&mut self.places);
        let mut fill = |place: usize, fits: &dyn Fn(&Sound) -> bool| {
            if self.places[place].is_none() {
                self.places[place] = waiting.iter().position(fits).map(|nth| waiting.remove(nth));
            }
        };
        let old = old.iter().enumerate().filter_map(|(place, it)| Some(((*it)?, place)));
        let spoken = old.clone().filter_map(|(it, place)| Some((it.language?, place)));
        for (language, place) in self.homes.iter().copied().chain(spoken) {
            fill(place, &|it| it.language == Some(language));
        }
        old.for_each(|(old, place)| fill(place, &|it| it.id == old.id));
        (0..MAX_AUDIO_TRACKS).for_each(|place| fill(place, &|_| true));
        for (place, sound) in self.places.iter().enumerate() {
            let is_new = |it: &Language| {
                *it != Language::default() && self.homes.iter().all(|(known, _)| known != it)
            };
            self.homes
                .extend(sound.and_then(|it| it.language).filter(is_new).map(|it| (it, place)));
        }
        self.homes.truncate(MAX_HOMES);
        // Most players keep to the first, and another language is better than silence.
        let first = self.places.iter().position(Option::is_some).unwrap_or(0);
        self.places.swap(0, first);
    }

    pub fn of(&self, id: u32) -> Option<usize> {
        self.places.iter().position(|it| it.is_some_and(|it| it.id == id))
    }
}
