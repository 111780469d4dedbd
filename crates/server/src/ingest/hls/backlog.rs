//! Which entries of a playlist lie between the last that was saved and the next that was broadcast.

use std::time::Duration;

use swarmcast_media::objects::{Label, LabelKind};

use super::download::digest_of;
use super::playlist::Entry;

/// Nothing older is fetched. An export can hold one track back for this long while the other catches up.
pub const MAX_AGE: Duration = Duration::from_secs(180);
/// Numbers that leap this much further than the time allows have been changed by their packager.
const LEAST_RENUMBERING: f64 = 100.0;
/// An entry may be seen this much later than its successor is due.
const DATING_SLACK: Duration = Duration::from_secs(1);

/// A playlist as far as the entry that its track has just tried to fetch.
pub struct Listing {
    /// Oldest first, and never empty.
    entries: Vec<(Label, Entry)>,
    has_parts: bool,
}

/// What the recording lacks before the newest entry of a [`Listing`].
#[derive(Default)]
pub struct Backlog {
    /// Stands for any that can no longer be fetched.
    pub gone: Option<Label>,
    pub entries: Vec<(Label, Entry)>,
}

impl Listing {
    /// The `keys` tell the `entries` apart. The last of those came out at `date`, since 1970.
    pub fn new(keys: &[(u64, String)], entries: &[Entry], has_parts: bool, date: Duration) -> Self {
        let hash = |text: &str| u64::from_be_bytes(digest_of(text.as_bytes()));
        let mut age: Duration = entries.iter().map(|it| it.duration).sum();
        let labelled = keys.iter().zip(entries).map(|((sequence, name), entry)| {
            age -= entry.duration;
            let map = entry.map.as_ref();
            let label = Label {
                follows_break: entry.follows_break,
                part: entry.part.min(Label::MAX_PART.into()) as u8,
                sequence: *sequence,
                date: date.saturating_sub(age),
                name: hash(name),
                map: map.map_or(0, |(url, range)| hash(&format!("{} {range:?}", url.path()))),
                ..Label::default()
            };
            (label, entry.clone())
        });
        Self { entries: labelled.collect(), has_parts }
    }

    /// Notes which entries end their segments, given the sequence number of the `next` entry.
    pub fn followed_by(mut self, mut next: u64) -> Self {
        for (label, _) in self.entries.iter_mut().rev() {
            label.ends_segment = std::mem::replace(&mut next, label.sequence) != label.sequence;
        }
        self
    }

    pub fn oldest(&self) -> Label {
        self.entries[0].0
    }

    pub fn newest(&self) -> Label {
        self.entries[self.entries.len() - 1].0
    }

    pub fn newest_entry(&self) -> &Entry {
        &self.entries[self.entries.len() - 1].1
    }

    /// Whether the newest entry is another rendition's copy of `last`, or of the one before it.
    /// A packager that has started again since then lists nothing as old as `last`.
    pub fn is_other_rendition_of(&self, last: &Label) -> bool {
        let newest = self.newest();
        let is_behind = match last.sequence.checked_sub(newest.sequence) {
            Some(0) => last.part == 0 || (1..=last.part).contains(&newest.part),
            behind => behind == Some(1),
        };
        let is_named = |it: &Label| it.name == last.name;
        is_behind
            && last.kind != LabelKind::Missing
            && self.entries[0].0.date < last.date
            && !self.entries.iter().any(|it| is_named(&it.0))
    }

    /// Whether it counts from 0 or 1 and began after `last`, so that its packager seems to have
    /// started again. That may have caught up with its old numbers.
    pub fn is_all_newer_than(&self, last: &Label) -> bool {
        let (oldest, Entry { duration, .. }) = &self.entries[0];
        oldest.sequence <= last.sequence.min(1) && oldest.date > last.date + *duration
    }

    /// The entry with the number and the name of `last`.
    pub fn namesake_of(&self, last: &Label) -> Option<&(Label, Entry)> {
        self.entries.iter().find(|(it, _)| (it.sequence, it.name) == (last.sequence, last.name))
    }

    /// If `last` is missing, the backlog begins with it. It `is_foreign` if another packager numbered it.
    pub fn backlog_after(&self, last: &Label, is_foreign: bool) -> Backlog {
        let is_owed = last.kind == LabelKind::Missing;
        let (newest, earlier) = (self.newest(), &self.entries[..self.entries.len() - 1]);
        let is_last = |it: &Label| (it.sequence, it.name) == (last.sequence, last.name);
        if is_last(&newest) {
            return Backlog::default();
        }
        let found = earlier.iter().rposition(|(it, _)| is_last(it));
        let has_restarted = self.is_all_newer_than(last);
        let is_renumbered = newest.sequence < last.sequence || has_restarted;
        // Another packager may list what we have under other numbers, so the dates must agree too.
        // It may also list what we lack under numbers that we have. In doubt, that is saved twice.
        let is_unseen = |(it, entry): &(Label, Entry)| {
            let seems_later = is_foreign && it.date > last.date + entry.duration / 2;
            it.date >= last.date && (is_renumbered || seems_later || it.sequence > last.sequence)
        };
        let first_unseen = || earlier.iter().position(is_unseen).unwrap_or(earlier.len());
        // Parts are listed only for a few seconds, and then their segment stands for them.
        let mut alike =
            self.entries.iter().enumerate().filter(|it| it.1.0.sequence == last.sequence);
        let whole = alike.next().map(|(nth, _)| nth).filter(|&nth| {
            let is_whole = self.has_parts && nth < earlier.len() && alike.next().is_none();
            is_whole && found.is_none() && !has_restarted && (is_owed || !last.ends_segment)
        });
        let next =
            found.map(|nth| nth + usize::from(!is_owed)).or(whole).unwrap_or_else(first_unseen);

        let is_old = |(it, _): &&(Label, Entry)| newest.date - it.date > MAX_AGE;
        let old = earlier[next..].iter().take_while(is_old).count();
        let mut entries = earlier[next + old..].to_vec();
        if whole.is_some() && old == 0 && !is_owed {
            entries[0].0.kind = LabelKind::Overlapping;
        }
        let first = self.entries[next + old].0;
        let has_hole = old > 0 || (found.is_none() && self.lacks_any_between(last, next));
        let sequence = first.sequence.saturating_sub(1);
        Backlog { gone: has_hole.then_some(Label { sequence, part: 0, name: 0, ..first }), entries }
    }

    /// Whether any came after `last`, which is no longer listed, and before the entry at `next`.
    fn lacks_any_between(&self, last: &Label, next: usize) -> bool {
        let (first, Entry { duration, .. }) = &self.entries[next];
        let passed = first.date.saturating_sub(last.date);
        let most = LEAST_RENUMBERING + 2.0 * passed.div_duration_f64(*duration);
        match first.sequence.checked_sub(last.sequence) {
            Some(0) => false,
            Some(1) => last.part > 0 && !last.ends_segment,
            Some(leap) if (leap as f64) < most => true,
            // Only the dates can tell. A packager that starts again counts from 0 or 1.
            _ => next == 0 && first.sequence > 1 && passed > 2 * *duration + DATING_SLACK,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::super::cursor::Cursor;
    use super::super::playlist::Playlist;
    use super::*;

    /// Segments of 4 s and then `more`, as listed at this `second`.
    fn listing(numbers: Range<u64>, more: &str, second: u64) -> Listing {
        let mut text = format!("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:{}\n", numbers.start);
        text.extend(numbers.map(|it| format!("#EXTINF:4,\n{it}.ts\n")));
        let url = "https://cdn.example/live.m3u8".parse().unwrap();
        let entries = Playlist::parse(&(text + more), &url, &Default::default()).unwrap().entries;
        let date = Duration::from_secs(10_000 + second);
        Listing::new(&Cursor::new(&url).keys(&entries), &entries, !more.is_empty(), date)
    }

    /// Whether any have gone since segment 9 was saved at second 0, and which can be fetched.
    fn after_nine(numbers: Range<u64>, second: u64) -> (bool, Vec<u64>) {
        let backlog =
            listing(numbers, "", second).backlog_after(&listing(5..10, "", 0).newest(), false);
        (backlog.gone.is_some(), backlog.entries.iter().map(|it| it.0.sequence).collect())
    }

    #[test]
    fn all_that_was_passed_over_is_fetched_and_what_has_gone_is_noted() {
        assert_eq!(after_nine(5..10, 2), (false, vec![]));
        assert_eq!(after_nine(6..11, 4), (false, vec![]));
        assert_eq!(after_nine(8..13, 12), (false, vec![10, 11]));
        assert_eq!(after_nine(10..13, 12), (false, vec![10, 11]));
        assert_eq!(after_nine(20..23, 52), (true, vec![20, 21]));
        assert_eq!(after_nine(0..100, 360), (true, Vec::from_iter(54..99)));
    }

    #[test]
    fn of_a_playlist_with_other_numbers_only_what_is_newer_than_the_recording_is_fetched() {
        assert_eq!(after_nine(0..3, 15), (false, vec![0, 1]));
        assert_eq!(after_nine(0..8, 3).1, [0; 0]);
        assert_eq!(after_nine(500..600, 7).1, [598]);
        let last = Label { name: 1, ..listing(0..3, "", 0).newest() };
        assert_eq!(listing(0..4, "", 20).backlog_after(&last, false).entries.len(), 3);
    }

    #[test]
    fn where_the_numbers_change_the_dates_tell_whether_any_have_gone() {
        assert!(after_nine(3..6, 24).0);
        assert!(!after_nine(0..3, 60).0, "the packager was down");
        assert!(!after_nine(1_000..1_001, 4).0);
        assert!(after_nine(1_000..1_001, 20).0);
        assert!(after_nine(11..12, 8).0);
    }

    #[test]
    fn the_rest_of_a_segment_that_has_left_the_playlist_is_noted() {
        let part = |name| format!("#EXT-X-PART:DURATION=2,URI=\"{name}.ts\"\n");
        for (next, has_gone) in [(10, true), (11, false)] {
            let last = listing(5..10, &part("10.0"), 0).followed_by(next).newest();
            let backlog = listing(11..13, &part("13.0"), 12).backlog_after(&last, false);
            assert_eq!(backlog.gone.is_some(), has_gone);
        }
    }

    #[test]
    fn a_packager_that_has_started_again_is_not_taken_for_another_rendition() {
        let last = Label { name: 1, ..listing(0..3, "", 0).newest() };
        assert!(listing(0..3, "", 2).is_other_rendition_of(&last));
        assert!(!listing(0..4, "", 4).is_other_rendition_of(&last));
        assert!(!listing(0..3, "", 13).is_other_rendition_of(&last));
    }

    #[test]
    fn another_packagers_segments_are_fetched_if_they_are_newer_than_their_numbers_say() {
        let last = Label { name: 1, ..listing(5..10, "", 0).newest() };
        let fetched = |second, is_foreign| {
            let backlog = listing(5..12, "", second).backlog_after(&last, is_foreign);
            assert!(backlog.gone.is_none());
            Vec::from_iter(backlog.entries.iter().map(|it| it.0.sequence))
        };
        assert_eq!(fetched(9, true), [10]);
        assert_eq!(fetched(13, true), [9, 10]);
        assert_eq!(fetched(17, true), [8, 9, 10]);
        assert_eq!(fetched(17, false), [10]);
    }

    #[test]
    fn a_segment_stands_for_its_parts_once_those_are_no_longer_listed() {
        let part = |name| format!("#EXT-X-PART:DURATION=2,URI=\"{name}.ts\"\n");
        let last = listing(5..10, &part("10.0"), 0).newest();
        let backlog = listing(7..12, &part("12.0"), 8).backlog_after(&last, false);
        let kinds = Vec::from_iter(backlog.entries.iter().map(|it| (it.0.sequence, it.0.kind)));
        assert_eq!(kinds, [(10, LabelKind::Overlapping), (11, LabelKind::Fetched)]);
    }
}
