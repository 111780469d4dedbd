//! Makes one session of those by which `swarmcast send` delivered one feed. See journal 7201.
//!
//! An origin that has restarted is sent the stream's headers, and then the feed's own bytes from a place that
//! it has mostly saved already. So the later session's first bytes are sought at the end of the earlier one, and
//! only what follows them is read. That holds in any codec, and whatever the timestamps have done.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::log::input::{Content, InputFinding, Record, Session};
use anyhow::Result;

/// `swarmcast send` keeps 30 s, so no byte that came earlier than this is sent again.
const KEPT: Duration = Duration::from_secs(35);
/// Nor does it keep more than this.
const MAX_KEPT_BYTES: usize = 256 << 20;
/// A clock that goes back by no more than this moves no date by enough to matter.
const SMALL_STEP: Duration = Duration::from_secs(1);
/// The headers that come before the feed's own bytes are shorter.
const MAX_HEADER_BYTES: usize = 4 << 10;
/// Bytes with fewer different values than this may be padding, which is alike everywhere.
pub const LEAST_VALUES: usize = 128;

/// Passes on the findings of a saved input. A session that goes on with the one before is given as more of that.
pub struct Splicer<V> {
    visit: V,
    input: u8,
    feed: Option<Feed>,
    /// All that has been found since the feed's last bytes, once its session has ended or another has begun.
    held: Vec<InputFinding>,
    /// The bytes of the later session among those, and its id.
    head: (Vec<u8>, Option<u64>),
}

/// What has been passed on.
struct Feed {
    first: Session,
    /// The session that is being read, and what to add to its offsets.
    latest: (u64, i64),
    end: u64,
    time: Duration,
    /// Its last bytes, with no gap in them, and when each came.
    tail: VecDeque<(Duration, Vec<u8>)>,
    tail_bytes: usize,
}

impl<V: FnMut(InputFinding) -> Result<()>> Splicer<V> {
    pub fn new(input: u8, visit: V) -> Self {
        Self { visit, input, feed: None, held: Vec::new(), head: Default::default() }
    }

    pub fn push(&mut self, finding: InputFinding) -> Result<()> {
        let record = match &finding {
            InputFinding::Intact(record) if record.session.input == self.input => record,
            InputFinding::Intact(_) => return (self.visit)(finding),
            _ if self.held.is_empty() => return (self.visit)(finding),
            _ => return self.hold(finding),
        };
        let (id, (head, later)) = (record.session.id, &mut self.head);
        let Some(feed) = &self.feed else { return self.pass(finding) };
        if later.is_none() && id == feed.latest.0 {
            return match record.content == Content::End {
                true => self.hold(finding),
                false => self.settle().and_then(|()| self.pass(finding)),
            };
        }
        let is_kin = Session::feed_of(id) == Session::feed_of(feed.first.id);
        let may_go_on = later.map_or(feed.shares_clock_with(record), |it| it == id);
        let is_head = is_kin && may_go_on && record.content != Content::End;
        if is_head && record.offset == head.len() as u64 && head.len() <= feed.tail_bytes {
            *later = Some(id);
            head.extend(record.bytes());
            return self.hold(finding);
        }
        let had_head = later.is_some();
        self.settle()?;
        if had_head { self.push(finding) } else { self.pass(finding) }
    }

    /// Passes on all that is held. It must be called at the end.
    pub fn settle(&mut self) -> Result<()> {
        let ((head, later), mut held) =
            (std::mem::take(&mut self.head), std::mem::take(&mut self.held));
        if let Some((feed, id)) = self.feed.as_mut().zip(later)
            && let Some(shift) = feed.place_of(&head)
        {
            feed.latest = (id, shift);
            held.retain(|it| !matches!(it, InputFinding::Intact(it) if it.content == Content::End));
        }
        held.into_iter().try_for_each(|it| self.pass(it))
    }

    fn hold(&mut self, finding: InputFinding) -> Result<()> {
        self.held.push(finding);
        Ok(())
    }

    fn pass(&mut self, finding: InputFinding) -> Result<()> {
        let InputFinding::Intact(record) = finding else { return (self.visit)(finding) };
        self.feed.take_if(|it| it.latest.0 != record.session.id);
        let feed = self.feed.get_or_insert_with(|| Feed::new(&record));
        feed.add(record).map_or(Ok(()), |it| (self.visit)(InputFinding::Intact(it)))
    }
}

impl Feed {
    fn new(&Record { session, offset, time, .. }: &Record) -> Self {
        let (latest, tail) = ((session.id, 0), VecDeque::new());
        Self { first: session, latest, end: offset, time, tail, tail_bytes: 0 }
    }

    /// Whether a session that begins with this `record` could be a resend by the feed's clock. If the clock has
    /// been set meanwhile, one session cannot bear the dates of both, so they stay apart. See journal 7261.
    fn shares_clock_with(&self, record: &Record) -> bool {
        (self.time.saturating_sub(SMALL_STEP)..=self.time + KEPT).contains(&record.time)
    }

    /// Returns what a `record` of the latest session adds, as one of the first.
    fn add(&mut self, mut record: Record) -> Option<Record> {
        let offset = (record.offset as i64).saturating_add(self.latest.1);
        let had = usize::try_from((self.end as i64).saturating_sub(offset)).unwrap_or(0);
        if let (1.., Content::Bytes { headers, bytes }) = (had, &mut record.content) {
            (*headers, *bytes) = (None, bytes.get(had..).filter(|it| !it.is_empty())?.into());
        }
        // The restart may have set the clock back a little.
        self.time = self.time.max(record.time);
        (record.session, record.time) = (self.first, self.time);
        record.offset = self.end.max(offset.max(0) as u64);
        if record.offset > self.end {
            (self.tail, self.tail_bytes) = Default::default();
        }
        self.end = record.end();
        if !record.bytes().is_empty() {
            self.tail_bytes += record.bytes().len();
            self.tail.push_back((self.time, record.bytes().into()));
            // The entry of a keyframe that follows a long pause is in the last read before that.
            while self.tail_bytes > MAX_KEPT_BYTES
                || self.tail.get(1).is_some_and(|(came, _)| *came + KEPT < self.time)
            {
                self.tail_bytes -= self.tail.pop_front().map_or(0, |(_, bytes)| bytes.len());
            }
        }
        Some(record)
    }

    /// The offset in the feed at which a session would begin that has these bytes for its `head`, were its
    /// headers the feed's bytes too. Of several, as in a loop, it is the latest.
    fn place_of(&self, head: &[u8]) -> Option<i64> {
        let tail = Vec::from_iter(self.tail.iter().map(|(_, bytes)| &bytes[..])).concat();
        // Little of a stream with a low rate is sent again, so the search then begins nearer to the headers.
        [MAX_HEADER_BYTES, MAX_HEADER_BYTES / 4].into_iter().find_map(|skipped| {
            let own = head.get(skipped..).filter(|it| !it.is_empty())?;
            let is_sent_again = |&place: &usize| {
                let len = own.len().min(tail.len() - place);
                let mut values = BTreeSet::new();
                tail[place] == own[0]
                    && tail[place..place + len] == own[..len]
                    && own[..len].iter().any(|it| values.insert(it) && values.len() >= LEAST_VALUES)
            };
            let place = (0..tail.len()).rfind(is_sent_again)?;
            Some(self.end as i64 - (tail.len() - place + skipped) as i64)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::{RngCore, SeedableRng};
    use swarmcast_media::TsHandling;

    use super::*;

    fn noise(len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut bytes);
        bytes
    }

    /// The bytes of each session that is read, if these `spans` of a `feed` were saved with these ids.
    fn spliced(feed: &[u8], spans: &[(u64, Range<usize>)]) -> Vec<Vec<u8>> {
        spliced_at(feed, spans, |_| Duration::ZERO)
    }

    /// The same, where the session with each id came at that `time`.
    fn spliced_at(
        feed: &[u8],
        spans: &[(u64, Range<usize>)],
        time: impl Fn(u64) -> Duration,
    ) -> Vec<Vec<u8>> {
        let mut read = Vec::<(u64, Vec<u8>)>::new();
        let mut splicer = Splicer::new(0, |finding| {
            let InputFinding::Intact(record) = finding else { unreachable!() };
            if read.last().is_none_or(|it| it.0 != record.session.id) {
                read.push((record.session.id, Vec::new()));
            }
            let bytes = &mut read.last_mut().unwrap().1;
            assert_eq!(record.offset, bytes.len() as u64);
            bytes.extend(record.bytes());
            Ok(())
        });
        for (id, span) in spans {
            let session =
                Session { id: *id, input: 0, handling: TsHandling::Carry, log_segment: 0 };
            let headers = vec![7; if span.start == 0 { 0 } else { 300 }];
            let (sent, mut offset) = ([&headers, &feed[span.clone()]].concat(), 0);
            let reads =
                sent.chunks(1_316).map(|it| Content::Bytes { headers: None, bytes: it.into() });
            for content in reads.chain((id % 2 == 0).then_some(Content::End)) {
                let record = Record { session, offset, time: time(*id), content };
                offset = record.end();
                splicer.push(InputFinding::Intact(record)).unwrap();
            }
        }
        splicer.settle().unwrap();
        read.into_iter().map(|(_, bytes)| bytes).collect()
    }

    #[test]
    fn a_feed_is_read_once_however_often_some_of_it_was_sent_again() {
        let feed = noise(200_000);
        for spans in [
            &[(1, 0..90_000), (2, 50_000..200_000)][..],
            &[(2, 0..90_000), (3, 0..200_000)],
            &[(2, 0..90_000), (3, 87_000..200_000)],
            &[(1, 0..90_000), (2, 50_000..60_000), (3, 40_000..150_000), (4, 140_000..200_000)],
        ] {
            assert!(spliced(&feed, spans) == [&feed[..]], "{spans:?}");
        }
    }

    #[test]
    fn sessions_stay_apart_if_the_clock_was_set_between_them() {
        let (feed, spans) = (noise(200_000), [(1, 0..90_000), (2, 50_000..200_000)]);
        for (later, sessions) in
            [(40, 2), (97, 2), (99, 1), (102, 1), (130, 1), (160, 2), (3_700, 2)]
        {
            let time = |id| Duration::from_secs(if id == 1 { 100 } else { later });
            assert_eq!(spliced_at(&feed, &spans, time).len(), sessions, "{later}");
        }
    }

    #[test]
    fn a_loop_is_not_shortened() {
        let feed = noise(30_000).repeat(8);
        assert!(spliced(&feed, &[(1, 0..100_000), (2, 80_000..240_000)]) == [feed]);
    }

    #[test]
    fn another_feed_or_one_that_goes_on_after_a_gap_stays_apart_whatever_its_padding() {
        let mut feed = noise(200_000);
        assert_eq!(spliced(&feed, &[(1, 0..90_000), (1 << 32, 50_000..200_000)]).len(), 2);
        feed[80_000..120_000].fill(0xff);
        assert_eq!(spliced(&feed, &[(1, 0..90_000), (2, 100_000..200_000)]).len(), 2);
    }
}
