//! Bills what HLS players fetch from the edge. Our nginx names each file, and its length is known here.
//! See journal 2700.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::edge::Usage;
use tokio::sync::Semaphore;

use super::super::slow_work::once;
use super::names::File;
use super::segments::Recipe;
use super::state::State;
use crate::rewind::Rewind;

/// In the edge's own folder. Its query is a [`Report`].
pub(super) const NAME: &str = "tally";
/// A busy edge draws lots, and each draw keeps one report in so many.
const ODDS: u64 = 16;
const MOST_DRAWS: usize = 2;
/// About nine hours of four tracks.
const MOST_FILES: usize = 1 << 16;

/// Reports that may wait for a length.
static WAITING: Semaphore = Semaphore::const_new(1 << 14);
/// Segments are made only to be measured one at a time.
static MEASURING: Semaphore = Semaphore::const_new(1);

/// How much of a file a player is sent.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Plain,
    Gzipped,
    Head,
}

/// Players have asked the edge for a file.
#[derive(Debug, PartialEq)]
pub(super) struct Report<'a> {
    requests: u64,
    form: Form,
    pub path: &'a str,
}

impl<'a> Report<'a> {
    /// One player is about to fetch this segment.
    pub fn of_segment(path: &'a str) -> Self {
        Self { requests: 1, form: Form::Plain, path }
    }

    /// From `DRAWS&FORM&PATH`, where `DRAWS` has a letter for each.
    pub fn parse(query: &'a str) -> Option<Self> {
        let (draws, rest) = query.split_once('&').filter(|(it, _)| it.len() <= MOST_DRAWS)?;
        let (form, path) = rest.split_once('&')?;
        let form = match form {
            "plain" => Form::Plain,
            "gzip" => Form::Gzipped,
            "head" => Form::Head,
            _ => return None,
        };
        Some(Self { requests: ODDS.pow(draws.len() as u32), form, path })
    }
}

/// A file, and for a segment its run's nonce.
type Key = (File, Option<u64>);

/// What the edge has had from us for one file.
#[derive(Default)]
struct Answers {
    /// As it is, and for a player that takes gzip.
    lengths: Option<[usize; 2]>,
    /// Each was passed on to a player, whose report has yet to be matched with it.
    refusals: u64,
}

#[derive(Default)]
pub(super) struct Tally {
    files: Mutex<BTreeMap<Key, Answers>>,
    total: Mutex<Usage>,
}

impl Tally {
    pub fn note_playlist(&self, file: File, lengths: [usize; 2]) {
        self.change((file, None), |it| it.lengths = Some(lengths));
    }

    pub fn note_segment(&self, (file, nonce): (File, u64), len: usize) {
        self.change((file, Some(nonce)), |it| it.lengths = Some([len; 2]));
    }

    pub fn note_refusal(&self, (file, nonce): (File, u64)) {
        self.change((file, Some(nonce)), |it| it.refusals += 1);
    }

    fn change(&self, key: Key, change: impl FnOnce(&mut Answers)) {
        let mut files = self.files.lock();
        if files.len() >= MOST_FILES {
            files.clear();
        }
        change(files.entry(key).or_default());
    }

    fn knows(&self, key: Key) -> bool {
        self.files.lock().get(&key).is_some_and(|it| it.lengths.is_some() || it.refusals > 0)
    }

    /// What so many `requests` were sent.
    fn take_bytes(&self, key: Key, form: Form, requests: u64) -> u64 {
        let mut files = self.files.lock();
        let Some(answers) = files.get_mut(&key) else { return 0 };
        let refused = answers.refusals.min(requests);
        answers.refusals -= refused;
        let len = match (form, answers.lengths) {
            (Form::Plain, Some([len, _])) | (Form::Gzipped, Some([_, len])) => len,
            _ => 0,
        };
        len as u64 * (requests - refused)
    }

    pub fn total(&self) -> Usage {
        *self.total.lock()
    }

    /// The `recipe` is that of the segment in the report, if its player may have it.
    /// With a `replay`, the bill is that one's.
    pub fn bill(
        self: Arc<Self>,
        report: Report<'_>,
        recipe: Option<Recipe>,
        replay: Option<Rewind>,
        state: Arc<State>,
    ) {
        let Report { requests, form, path } = report;
        let file = path.rsplit('/').next().and_then(|it| it.parse().ok());
        self.add(replay.as_ref(), Usage { bytes: 0, requests });
        let (Some(file), Ok(permit)) = (file, WAITING.try_acquire()) else { return };
        tokio::spawn(async move {
            let key = (file, recipe.as_ref().map(|it| it.epoch.nonce));
            self.learn_length(key, recipe, &state).await;
            let bytes = self.take_bytes(key, form, requests);
            self.add(replay.as_ref(), Usage { bytes, requests: 0 });
            drop(permit);
        });
    }

    fn add(&self, replay: Option<&Rewind>, usage: Usage) {
        let mut total = self.total.lock();
        match replay {
            Some(replay) => replay.bill_edge(usage),
            None => *total = *total + usage,
        }
    }

    /// A report can come before the edge's own request. If that never comes, the edge has the file
    /// from the other origin or an earlier run.
    async fn learn_length(&self, key: Key, recipe: Option<Recipe>, state: &State) {
        let Some(recipe) = once(|| self.knows(key)).await.err().and(recipe) else { return };
        let _turn = MEASURING.acquire().await;
        let segment = (key.0, recipe.epoch.nonce);
        if !self.knows(key)
            && let Some(len) = state.segments.measure(recipe, state.rewind.get()).await
        {
            self.note_segment(segment, len);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_stands_for_all_the_requests_that_it_was_drawn_from() {
        let requests = |query| Report::parse(query).map(|it| it.requests);
        let queries = ["&plain&a", "x&gzip&a", "xx&head&", "xxx&plain&a", "&other&a", "x"];
        assert_eq!(queries.map(requests), [Some(1), Some(16), Some(256), None, None, None]);
    }

    #[test]
    fn a_player_is_billed_only_for_what_it_was_sent() {
        let [playlist, segment] = ["m0-2.m3u8", "m0-1-7.ts"].map(|it| it.parse().unwrap());
        let tally = Tally::default();
        tally.note_playlist(playlist, [3_000, 200]);
        let forms = [Form::Plain, Form::Gzipped, Form::Head];
        assert_eq!(forms.map(|it| tally.take_bytes((playlist, None), it, 2)), [6_000, 400, 0]);

        tally.note_refusal((segment, 9));
        tally.note_segment((segment, 9), 500);
        assert_eq!(
            [1, 1].map(|it| tally.take_bytes((segment, Some(9)), Form::Plain, it)),
            [0, 500]
        );
    }
}
