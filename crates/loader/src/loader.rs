//! The loads that are under way, and the step that each takes next.

use std::ops::Range;

use swarmcast_media::objects::{Item, ItemReader};
use swarmcast_proto::{Instant, TimeDelta};

use crate::meter::{Timing, transfer_time};
use crate::mirrors::Mirror;
use crate::names::Address;
use crate::proof::{Proof, is_telling};
use crate::request::{Request, Scope, Wanted};
use crate::schedule::Schedule;
use crate::splice::{Misfit, Splice};
use crate::stay::{Outlook, Stay};
use crate::store::Store;
use crate::totals::Totals;

/// After a range has failed, none is asked for until this has passed. An outage looks just like a refusal.
const RANGE_REST: TimeDelta = TimeDelta::secs(60);
/// The swarm is left at once if a download beside it takes this share of the time that it plays for...
const SLOW_DOWNLOAD: f64 = 0.9;
/// ...and at least this long.
const LEAST_SLOW_DOWNLOAD: TimeDelta = TimeDelta::secs(2);

/// What a site says of its addresses.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Hosts that all have the same video at the same path.
    pub mirrors: Vec<Mirror>,
    /// No query chooses other video. No sample could show that: see journal 921.
    pub ignores_query: bool,
}

/// Names one load until it has been delivered, loaded whole or cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoadId(pub u32);

/// What the driver must do next for a load.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// [Poll](Loader::poll) again in [`Loader::POLL_INTERVAL`].
    Wait,
    /// Give the player the CDN's answer to its own request, and call [`Loader::on_whole`].
    FetchWhole {
        /// That call needs the bytes.
        is_evidence: bool,
    },
    /// Ask the CDN for these bytes of the file, and call [`Loader::on_range`].
    FetchRange(Range<u64>),
    /// Give the player these, as if they had taken so long.
    Deliver(Vec<u8>, Timing),
}

/// Why the CDN sent no range.
#[derive(Clone, Copy, Debug)]
pub enum RangeFailure {
    /// It answered with this status, or with 0 could not be asked.
    Status(u16),
    /// It was too slow.
    Timeout,
    /// It answered with the whole file.
    Ignored,
}

struct Load {
    id: LoadId,
    request: Request,
    download: Option<Download>,
    rest: Option<Rest>,
}

struct Download {
    began: Instant,
    swarm_bytes_then: u64,
    /// If it is slow, the swarm may be in its way.
    is_watched: bool,
}

/// The swarm's copy of an object, while the rest is being fetched.
struct Rest {
    bytes: Vec<u8>,
    splice: Splice,
    /// See [`is_telling`].
    is_telling: bool,
}

/// One player's dealings with one stream's swarm.
#[derive(Default)]
pub struct Loader {
    options: Options,
    /// The folder that names are relative to.
    root: Option<Address>,
    /// The playlist may have been redirected from there, unseen.
    is_root_guessed: bool,
    reader: ItemReader,
    store: Store,
    schedule: Schedule,
    proof: Proof,
    stay: Stay,
    loads: Vec<Load>,
    next_id: u32,
    totals: Totals,
    /// The CDN is not asked for a range before this.
    ranges_rest_until: Option<Instant>,
    /// Each rendition's `BANDWIDTH`, once the origin has said.
    ladder: Vec<u32>,
    /// That of the variant which the player last asked for.
    bandwidth: u32,
}

impl Loader {
    /// How often a load that waits is reconsidered.
    pub const POLL_INTERVAL: TimeDelta = TimeDelta::millis(40);

    /// One that has yet to join.
    pub fn new(options: Options) -> Self {
        Self { options, ..Self::default() }
    }

    /// The folder of this `url` stands for that of the origin's playlist. One at a `blob:` or `data:` address has none.
    pub fn set_root(&mut self, url: &str) {
        self.root = Address::parse(url).map(Address::folder);
        self.is_root_guessed = false;
    }

    /// The same, but the player may have been redirected from `url`. The swarm's names then show where to.
    pub fn guess_root(&mut self, url: &str) {
        self.set_root(url);
        self.is_root_guessed = true;
    }

    /// The root is where a name of the swarm's completes the address of video that the player has asked for.
    /// Like any other, it is not relied on until a segment in it has agreed with the CDN's.
    fn find_root(&mut self, newest: (&Address, Option<&Range<u64>>)) {
        let earlier = self.schedule.last_video().map(|it| (&it.address, it.wanted.range.as_ref()));
        let (store, mirrors) = (&self.store, &self.options.mirrors);
        let found = [newest].into_iter().chain(earlier).find_map(|(address, range)| {
            let has_it = |root: &Address| store.find(&address.names(range, Some(root), mirrors));
            address.folders().find(|it| has_it(it).is_some())
        });
        if found.is_some() {
            (self.root, self.is_root_guessed) = (found, false);
        }
    }

    /// The player's own estimate of the CDN's `rate` in bit/s, and of its `latency`.
    pub fn assume(&mut self, rate: f64, latency: TimeDelta) {
        self.schedule.meter.assume(rate, latency);
    }

    /// Takes the swarm's next generation, which has been verified.
    pub fn on_generation(&mut self, now: Instant, bytes: &[u8], is_keyframe: bool) {
        self.reader.push(bytes, is_keyframe, |item| match item {
            Item::Ladder(bandwidths) => self.ladder = bandwidths,
            Item::Root(hash) => self.store.root_hash = Some(hash),
            Item::Piece(piece) => self.store.add(now, &piece, &self.options.mirrors),
        });
    }

    /// The next generation will not follow on from the last.
    pub fn on_skip(&mut self) {
        self.reader = ItemReader::default();
    }

    /// Whether to be in the swarm. Ask about ten times a second.
    pub fn review(&mut self, now: Instant, outlook: Outlook) -> bool {
        let is_allowed = outlook.is_allowed && !self.proof.has_mismatched;
        if !self.stay.is_member() {
            // Only once there is a picture and the player has caught up, so that neither waits for us.
            let is_calm = outlook.is_playing && self.watched_downloads().next().is_none();
            if !(is_allowed && is_calm && self.stay.try_to_join(now, self.totals)) {
                return false;
            }
            self.schedule.joined_at = Some(now);
        }
        // A download that an outage has held up is no evidence that the swarm is in its way.
        if self.stay.is_cut_off(now, outlook.received) {
            let downloads = self.loads.iter_mut().filter_map(|it| it.download.as_mut());
            downloads.for_each(|it| it.is_watched = false);
        }
        let is_feeding = self.store.heard_at.is_some();
        if !is_allowed
            || self.is_in_the_way(now)
            || self.stay.has_failed_trial(now, self.totals, is_feeding)
        {
            self.stay.leave(now);
            self.schedule.joined_at = None;
            self.store.clear();
            self.on_skip();
        }
        self.stay.is_member()
    }

    /// The rendition to be in. `guess` has the player's bandwidths, which stand for the ladder until the origin has said.
    pub fn rendition(&self, guess: &[u32]) -> u8 {
        // Some packagers revise the figure, so the nearest is taken.
        let distance = |bandwidth: &u32| bandwidth.abs_diff(self.bandwidth);
        if !self.ladder.is_empty() {
            let nearest = (0..=u8::MAX).zip(&self.ladder).min_by_key(|(_, it)| distance(it));
            return nearest.map_or(0, |(rendition, _)| rendition);
        }
        let nearest = guess.iter().copied().min_by_key(distance).unwrap_or(0);
        let is_higher = |&nth: &usize| guess[nth] > nearest && !guess[..nth].contains(&guess[nth]);
        (0..guess.len()).filter(is_higher).count().min(u8::MAX.into()) as u8
    }

    /// Whether the swarm's bytes have been found to differ from the CDN's, so that it will never be used again.
    pub fn has_mismatched(&self) -> bool {
        self.proof.has_mismatched
    }

    /// The bytes so far.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// The CDN has sent media that was no load of ours, such as an initialisation section.
    pub fn on_other_media(&mut self, bytes: u64) {
        self.totals.from_cdn += bytes;
    }

    /// The player has asked for this. `None` if it is not at an HTTP address.
    pub fn begin(&mut self, now: Instant, wanted: Wanted) -> Option<LoadId> {
        let address = Address::parse(&wanted.url)?;
        if self.is_root_guessed && wanted.track.is_main {
            self.find_root((&address, wanted.range.as_ref()));
        }
        let Options { mirrors, ignores_query } = &self.options;
        let mut names = address.names(wanted.range.as_ref(), self.root.as_ref(), mirrors);
        names.retain(|name| *ignores_query || !address.may_be_other_video(name));
        let scope = match self.root.as_ref().filter(|it| address.path_in(it, mirrors).is_some()) {
            Some(root) => Scope::Folder { root: root.clone(), timeline: wanted.timeline },
            None => Scope::AnyStream,
        };
        if wanted.track.is_main {
            self.bandwidth = wanted.bandwidth;
            self.stay.on_video_wanted(now, &wanted);
        }
        let must_use_cdn = self.schedule.must_use_cdn(now, &wanted, &names);
        let request = Request { wanted, address, names, scope, asked_at: now, must_use_cdn };
        let id = LoadId(self.next_id);
        self.next_id = self.next_id.wrapping_add(1);
        self.loads.push(Load { id, request, download: None, rest: None });
        Some(id)
    }

    /// The first step of a load, or the one after a wait. The player's buffer runs out in `until_needed`.
    pub fn poll(&mut self, now: Instant, id: LoadId, until_needed: TimeDelta) -> Step {
        self.proof.review(now, &self.store);
        let index = self.index_of(id);
        let (request, store) = (&self.loads[index].request, &self.store);
        // The whole must come from the CDN anyway, so a wait would only drain the buffer.
        if !self.proof.covers(&request.scope) {
            self.begin_download(now, index);
            return Step::FetchWhole { is_evidence: !self.proof.has_mismatched };
        }
        let has_ranges = self.ranges_rest_until.is_none_or(|until| now >= until);
        if self.schedule.should_wait(now, (request, until_needed), store, has_ranges) {
            return Step::Wait;
        }
        let Some(object) = request.find(store) else { return self.fetch_whole(now, index) };
        let (is_doubtful, range) = (request.doubts(object, store), &request.wanted.range);
        if object.missing().is_empty() && !is_doubtful {
            let bytes = self.store.take(&request.names);
            return self.deliver(index, bytes, 0);
        }
        let splice = Splice::plan(object, is_doubtful, range.is_some()).filter(|_| has_ranges);
        let Some(splice) = splice else { return self.fetch_whole(now, index) };
        let base = range.as_ref().map_or(0, |it| it.start);
        let asked = base + splice.asked.start as u64..base + splice.asked.end as u64;
        let is_telling = is_telling(object, request, store);
        let bytes = self.store.take(&request.names);
        self.loads[index].rest = Some(Rest { bytes, splice, is_telling });
        self.begin_download(now, index);
        Step::FetchRange(asked)
    }

    /// The step after [`Step::FetchRange`].
    pub fn on_range(
        &mut self,
        now: Instant,
        id: LoadId,
        answer: Result<(&[u8], Timing), RangeFailure>,
    ) -> Step {
        let index = self.index_of(id);
        let rest = self.loads[index].rest.take();
        let Rest { mut bytes, splice, is_telling } = rest.expect("a range was asked for");
        let misfit = match answer {
            Ok((answer, timing)) => {
                self.end_download(now, index, timing, answer.len(), bytes.len());
                match splice.complete(&mut bytes, answer) {
                    Ok(()) => return self.deliver(index, bytes, answer.len()),
                    Err(misfit) => Some(misfit),
                }
            }
            Err(RangeFailure::Ignored) => Some(Misfit::RangeIgnored),
            // The CDN's is shorter.
            Err(RangeFailure::Status(416)) => Some(Misfit::OtherBytes),
            Err(RangeFailure::Status(500..) | RangeFailure::Timeout) => None,
            // The CDN, or the site's rules for other origins, may not allow ranges.
            Err(RangeFailure::Status(_)) => {
                self.ranges_rest_until = Some(now + RANGE_REST);
                None
            }
        };
        match misfit {
            Some(Misfit::RangeIgnored) => self.ranges_rest_until = Some(Instant::NEVER),
            Some(Misfit::OtherBytes) => self.proof.has_mismatched |= is_telling,
            Some(Misfit::Longer) | None => {}
        }
        self.fetch_whole(now, index)
    }

    /// The CDN has sent all `len` bytes, which are the `evidence` if that was asked for. Returns how long to tell the
    /// player that their transfer took, which leaves out the swarm's share of the line.
    pub fn on_whole(
        &mut self,
        now: Instant,
        id: LoadId,
        (len, timing): (usize, Timing),
        evidence: Option<Vec<u8>>,
    ) -> TimeDelta {
        let index = self.index_of(id);
        let rate = self.end_download(now, index, timing, len, len);
        let request = self.loads.swap_remove(index).request;
        if let Some(bytes) = evidence {
            self.proof.add(now, request.clone(), bytes);
            self.proof.review(now, &self.store);
        }
        self.schedule.on_loaded(request);
        rate.map_or(timing.transfer, |rate| transfer_time(len, rate))
    }

    /// The load has failed, or the player no longer wants it. One that has ended may be named too.
    pub fn cancel(&mut self, id: LoadId) {
        self.loads.retain(|it| it.id != id);
    }

    fn index_of(&self, id: LoadId) -> usize {
        self.loads.iter().position(|it| it.id == id).expect("the load is under way")
    }

    fn fetch_whole(&mut self, now: Instant, index: usize) -> Step {
        self.begin_download(now, index);
        Step::FetchWhole { is_evidence: false }
    }

    fn begin_download(&mut self, now: Instant, index: usize) {
        let (load, swarm_bytes_then) = (&mut self.loads[index], self.store.received_bytes);
        let is_watched = load.request.wanted.track.is_main;
        load.download = Some(Download { began: now, swarm_bytes_then, is_watched });
    }

    /// The CDN has sent `len` of an object's `total` bytes. Returns its rate, if that shows it.
    fn end_download(
        &mut self,
        now: Instant,
        index: usize,
        timing: Timing,
        len: usize,
        total: usize,
    ) -> Option<f64> {
        self.totals.from_cdn += len as u64;
        let Load { request: Request { wanted, .. }, download, .. } = &mut self.loads[index];
        let swarm_bytes = self.store.received_bytes - download.take()?.swarm_bytes_then;
        // A short range is over before TCP has found its speed.
        (wanted.track.is_main && len > 0 && len >= total / 2).then(|| {
            let duration = wanted.duration.scaled(len as f64 / total as f64);
            self.schedule.meter.sample(now, timing, (len, duration), swarm_bytes)
        })
    }

    fn deliver(&mut self, index: usize, bytes: Vec<u8>, from_cdn: usize) -> Step {
        self.totals.from_swarm += (bytes.len() - from_cdn) as u64;
        self.schedule.on_loaded(self.loads.swap_remove(index).request);
        let timing = self.schedule.meter.timing_of(bytes.len());
        Step::Deliver(bytes, timing)
    }

    fn watched_downloads(&self) -> impl Iterator<Item = (&Wanted, &Download)> {
        let downloads =
            self.loads.iter().filter_map(|it| Some((&it.request.wanted, it.download.as_ref()?)));
        downloads.filter(|(_, download)| download.is_watched)
    }

    /// Whether the line seems too narrow for a download and the swarm together.
    fn is_in_the_way(&self, now: Instant) -> bool {
        self.watched_downloads().any(|(wanted, download)| {
            let limit = wanted.duration.scaled(SLOW_DOWNLOAD).max(LEAST_SLOW_DOWNLOAD);
            self.store.heard_at > Some(download.began) && now - download.began > limit
        })
    }
}
