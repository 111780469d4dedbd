//! One stream's way through a server: from its input to the origin, to the log, and to the gateway.

use std::cell::Cell;
use swarmcast_media::{Damage, FeedClock, InputWarning, Part, picture_height, ts};
use swarmcast_node::{Driver, WebRtc};
use swarmcast_proto::wire::manifest_fields::REWIND_FROM_S;
use swarmcast_proto::{Heights, MAX_RENDITIONS, Origin, Rate, Role};

use super::arrivals::Arrivals;
use super::backlog::{Backlog, Polled};
use super::snapshot::{DeclaredRate, PipelineSnapshot};
use crate::gateway::{Hls, HlsPackager, Objects};
use crate::ingest::{LadderSequel, LogLag, Schedule};
use crate::log::{DiskWatch, LogError, Past};
use crate::rewind::Rewind;
use crate::{Ingest, IngestError, Input, Progress, Recorder, clock};

/// A writer that floods us must not keep the loop from the socket.
const CHUNKS_PER_TURN: usize = 32;

/// All the I/O that belongs to one stream.
pub struct Pipeline {
    /// `None` once the input has ended.
    ingest: Option<Ingest>,
    /// Held from then on. See [`Schedule::end`].
    ended_schedule: Option<Schedule>,
    backlog: Backlog,
    /// These two follow the log only beside a partner.
    ladder_sequel: Option<LadderSequel>,
    log_lag: LogLag,
    has_partner: bool,
    recorder: Recorder,
    disk: DiskWatch,
    objects: Objects,
    /// [`Objects::statements`], when the origin was last told of the edge's limit.
    edge_statements: Cell<u64>,
    hls: Option<HlsPackager>,
    damage: Damage,
    heights: Heights,
    /// The operator's word on the first renditions.
    bitrates: Vec<Rate>,
    declared_rates: [Option<DeclaredRate>; MAX_RENDITIONS],
    feed_clocks: [FeedClock; MAX_RENDITIONS],
    read_bytes: u64,
    arrivals: Arrivals,
    /// Those of null packets, which are kept apart.
    padding: Arrivals,
    /// Those of the other origin's generations.
    followed: Arrivals,
}

impl Pipeline {
    /// `bitrates` are those of the first renditions, and override what the input declares.
    pub fn new(
        ingest: Ingest,
        recorder: Recorder,
        disk: DiskWatch,
        objects: Objects,
        bitrates: Vec<Rate>,
    ) -> Self {
        Self {
            ladder_sequel: ingest.ladder_sequel(),
            log_lag: LogLag::default(),
            has_partner: false,
            ingest: Some(ingest),
            ended_schedule: None,
            backlog: Backlog::default(),
            recorder,
            disk,
            objects,
            edge_statements: Cell::new(0),
            hls: None,
            damage: Damage::default(),
            heights: Heights::default(),
            bitrates,
            declared_rates: Default::default(),
            feed_clocks: Default::default(),
            read_bytes: 0,
            padding: Arrivals::default(),
            arrivals: Arrivals::default(),
            followed: Arrivals::default(),
        }
    }

    /// They count from each rendition's next keyframe.
    pub(super) fn set_bitrates(&mut self, bitrates: Vec<Rate>) {
        self.bitrates = bitrates;
    }

    /// Returns whether it stopped with input perhaps left over.
    pub(super) fn take_input(
        &mut self,
        origin: &mut Origin,
        has_partner: bool,
    ) -> Result<bool, IngestError> {
        if let Some(ingest) = &mut self.ingest
            && let Some((len, began)) = ingest.file()
        {
            ingest.move_files(origin.place_file(clock::now(), len, began))?;
        }
        if self.ingest.as_ref().is_some_and(Ingest::reads_only_pipes) {
            origin.note_pipe();
        }
        if !std::mem::replace(&mut self.has_partner, has_partner) && has_partner {
            self.ingest.iter().for_each(Ingest::expect_partner);
        }
        self.ladder_sequel.take_if(|_| !has_partner);
        self.continue_ladder(origin, false);
        origin.set_compared_lag(self.log_lag.poll(clock::now(), origin.needs_compared_lag()));
        for _ in 0..CHUNKS_PER_TURN {
            if origin.awaits_partner(clock::now()) {
                return Ok(false);
            }
            if !self.recorder.has_room() {
                return Ok(self.hold_input());
            }
            let Polled { input, has_leapt } = self.backlog.pop().unwrap_or_else(|| self.poll());
            // The origin must know of a leap before it signs what has shown that.
            if has_leapt {
                origin.on_time_lost();
            }
            let Some(input) = input? else { return Ok(false) };
            self.damage = self.ingest.as_ref().map_or(self.damage, Ingest::damage);
            match input {
                Input::Media(part) => self.take_part(origin, &part, has_partner),
                Input::End => {
                    self.continue_ladder(origin, true);
                    origin.finish(clock::now());
                    self.ended_schedule = self.ingest.take().map(|mut it| it.take_schedule());
                }
            }
        }
        Ok(true)
    }

    /// After a takeover, gives `origin` the pictures between the log's end and our ladder's next keyframe.
    fn continue_ladder(&mut self, origin: &mut Origin, has_ended: bool) {
        let Some(sequel) = &mut self.ladder_sequel else { return };
        if origin.take_accepted_sequel() {
            sequel.begin();
            self.hls.iter().for_each(HlsPackager::note_other_video);
        }
        for part in sequel.poll(clock::now(), has_ended) {
            self.feed_clocks[usize::from(part.rendition)].feed(origin, clock::now(), &part);
        }
    }

    fn poll(&mut self) -> Polled {
        let input = self.ingest.as_mut().map_or(Ok(None), Ingest::poll);
        let has_input = matches!(input, Ok(Some(_)));
        // A leap by itself would take a place in the backlog, so there it waits for the next part.
        let ingest = self.ingest.as_ref().filter(|_| has_input || self.recorder.has_room());
        Polled { input, has_leapt: ingest.is_some_and(Ingest::take_leap) }
    }

    /// Goes on reading while the disk has stalled. Returns whether it stopped with input perhaps left over.
    fn hold_input(&mut self) -> bool {
        for _ in 0..CHUNKS_PER_TURN {
            // A file can wait, and has no other recording than the log.
            let is_live = self.ingest.as_ref().is_some_and(|it| it.lag().is_some());
            let may_wait = !self.recorder.is_stalled() || (self.backlog.is_full() && !is_live);
            if may_wait || self.backlog.has_end() {
                return false;
            }
            let polled = self.poll();
            if matches!(polled.input, Ok(None)) {
                return false;
            }
            if self.backlog.push(polled) {
                tracing::warn!(
                    "The disk has stalled for so long that video is left out of the log."
                );
            }
        }
        true
    }

    fn take_part(&mut self, origin: &mut Origin, part: &Part, has_partner: bool) {
        if part.keyframe {
            self.describe_rendition(origin, part);
            if let Some(until) = self.ingest.as_ref().and_then(|it| it.resent_until(part.rendition))
            {
                origin.note_resend(part.rendition, until);
            }
        }
        if let Some(ingest) = self.ingest.as_mut().filter(|_| has_partner) {
            let is_withheld = ingest.withholds(part, origin);
            // The partner would take a keyframe that we name for one that we may have signed.
            if is_withheld && origin.is_active() {
                return self.arrivals.note(clock::now());
            }
            if ingest.take_new_source() {
                origin.on_new_source();
                self.log_lag.forget_own();
            }
            if !origin.is_active() {
                self.log_lag.note_own(part);
            }
            if let Some((came, picture)) = ingest.source_keyframe(part) {
                origin.identify_keyframe(came, &picture);
            }
            for bytes in ingest.frame_sizes(part) {
                origin.note_frame_size(part.came, bytes);
            }
            if is_withheld {
                return self.arrivals.note(clock::now());
            }
        }
        if self.ladder_sequel.as_mut().is_none_or(|it| it.passes(part)) {
            self.feed_clocks[usize::from(part.rendition)].feed(origin, clock::now(), part);
        }
        let bytes = &part.bytes;
        self.read_bytes += bytes.len() as u64;
        let arrivals = if ts::is_padding(bytes) { &mut self.padding } else { &mut self.arrivals };
        arrivals.note(clock::now());
    }

    /// Tells the origin the height and the declared rate of the rendition that `keyframe` is in.
    fn describe_rendition(&mut self, origin: &mut Origin, keyframe: &Part) {
        let index = usize::from(keyframe.rendition);
        self.heights.0[index] = picture_height(&keyframe.bytes).unwrap_or(0);
        let mut extensions = self.heights.to_extensions();
        if let Some(archive) = &self.objects.archive {
            extensions.set(REWIND_FROM_S, &archive.begins_s());
        }
        origin.set_manifest_extensions(extensions);
        let of_input = || self.ingest.as_ref()?.declared_rate(keyframe.rendition, &keyframe.bytes);
        let rate = self.bitrates.get(index).copied().or_else(of_input);
        let is_outrun = self.declared_rates[index].is_some_and(|it| it.is_outrun);
        self.declared_rates[index] = rate.map(|rate| DeclaredRate { rate, is_outrun });
        origin.declare_rate(keyframe.rendition, rate);
    }

    /// Hands what `origin` has signed to the log, and tells it what is durable.
    pub(super) fn record(&mut self, origin: &mut Origin) -> Result<(), LogError> {
        origin.copier().inspect(|it| self.objects.past.set(it.past(clock::now())));
        let is_following = self.has_partner && !origin.is_active();
        let logs_zero = origin.own_date_of_logs_zero();
        self.recorder.exchange(origin, |progress| {
            if let (Progress::Cut(generation), Some(ingest)) = (&progress, &mut self.ingest) {
                ingest.note_logged(generation.bytes());
                self.ladder_sequel.iter_mut().for_each(|it| it.note_logged(generation));
                if is_following {
                    self.followed.note(clock::now());
                    self.log_lag.note_logged(clock::now(), generation);
                    let manifest = generation.manifest();
                    if manifest.last && self.objects.rewind().is_some() {
                        ingest.note_end_elsewhere();
                    }
                    if manifest.keyframe && manifest.id.epoch.rendition == 0 {
                        ingest.follow_subtitles(generation.bytes(), logs_zero + manifest.time);
                    }
                }
            }
            if let (Progress::Durable(generation), Some(hls)) = (progress, &mut self.hls) {
                hls.push(generation);
            }
        })?;
        if let Some(sequel) = &self.ladder_sequel {
            origin.offer_sequel(if is_following { sequel.ends() } else { Vec::new() });
        }
        Ok(())
    }

    /// Gives the gateway the latest objects and trackers, and `origin` what the edge has told the gateway.
    pub(super) fn serve_objects(&self, origin: &mut Origin) {
        self.objects.follow(origin.objects());
        self.objects.status.set_trackers(origin.tracker_list(), origin.is_partner_broadcasting());
        // An origin forgets the limit while it stands by, and must not be reminded of an old one.
        let statements = self.objects.statements();
        if self.edge_statements.replace(statements) != statements {
            origin.set_edge_request_limit(self.objects.request_limit());
        }
        origin.set_second_edge(self.objects.has_second_edge);
        origin.set_widest_span(self.objects.widest_span());
        self.hls.iter().for_each(|hls| hls.admit_players(origin));
    }

    /// Begins to serve HLS, if that was asked for.
    pub(super) fn start_hls(&mut self, driver: &mut Driver<Origin, WebRtc>) {
        self.hls = self.objects.hls.clone().map(|hls| HlsPackager::start(hls, driver));
        if self.ingest.as_ref().is_some_and(Ingest::has_live_subtitles) {
            self.hls.iter().for_each(HlsPackager::note_live_subtitles);
        }
    }

    /// The same on air.
    pub(super) fn add_hls(&mut self, hls: Hls, driver: &mut Driver<Origin, WebRtc>) {
        self.objects.hls = Some(hls);
        self.start_hls(driver);
    }

    /// See [`HlsPackager::is_awaited`].
    pub(super) fn is_hls_awaited(&self) -> bool {
        self.hls.as_ref().is_some_and(HlsPackager::is_awaited)
    }

    pub(super) fn note_stop(&mut self) {
        self.ingest.iter_mut().for_each(Ingest::note_stop);
    }

    /// Leaves HLS players to the replay, if there is one.
    pub(super) fn stop_hls(&mut self) {
        self.hls = None;
    }

    /// See [`HlsPackager::follow_partner`].
    pub(super) fn follow_partner(&mut self, origin: &mut Origin, name: &str) {
        self.hls.iter_mut().for_each(|hls| hls.follow_partner(origin, name));
    }

    pub(super) fn rewind(&self) -> Option<&Rewind> {
        self.objects.rewind()
    }

    /// See [`Ingest::is_resent`]. `None` until there has been input.
    pub(super) fn is_resent(&self) -> Option<bool> {
        (self.read_bytes > 0).then(|| self.ingest.as_ref().is_some_and(Ingest::is_resent))
    }

    pub(super) fn notices(&self) -> impl Iterator<Item = String> {
        self.ingest.iter().flat_map(Ingest::notices)
    }

    /// See [`Server::survey`](crate::Server::survey).
    pub(super) fn survey(&mut self, origin: &mut Origin) {
        self.disk.set_idle(!origin.is_active());
        let hls_fill = self.hls.as_mut().map_or(Rate::ZERO, |hls| hls.survey(origin));
        origin.set_hls_fill(hls_fill);
        for (rendition, declared) in (0..).zip(&mut self.declared_rates) {
            if let Some(declared) = declared {
                declared.is_outrun = origin.outruns_declared_rate(rendition);
            }
        }
    }

    /// Whether video is reaching the other origin. Its own word is for takeovers, so it outlasts its
    /// encoder by twice any recent pause. The generations that it sends us show the end sooner.
    pub(super) fn partner_has_input(&self, origin: &Origin) -> bool {
        let now = clock::now();
        let is_following = origin.is_partner_broadcasting()
            && origin.copier().is_some_and(|it| it.past(now) != Past::Behind);
        origin.partner_has_input(now) && (!is_following || self.followed.is_flowing(now))
    }

    pub(super) fn snapshot(&self, origin: &Origin) -> PipelineSnapshot {
        let of_pair = pair_warnings(origin);
        PipelineSnapshot {
            has_ended: self.ingest.is_none(),
            read_bytes: self.read_bytes,
            has_input: self.arrivals.is_flowing(clock::now()),
            has_padding: self.padding.is_flowing(clock::now()),
            encoders: self.ingest.as_ref().and_then(Ingest::encoders),
            damage: self.damage,
            input_lag: self.ingest.as_ref().and_then(Ingest::lag),
            is_too_old: self.ingest.as_ref().is_some_and(Ingest::is_too_old),
            input_warnings: self.ingest.iter().flat_map(Ingest::warnings).chain(of_pair).collect(),
            declared_rates: self.declared_rates,
            is_disk_slow: self.recorder.is_slow(),
            rewind: self.rewind().map(Rewind::stats),
            disk_fault: self.disk.fault(),
        }
    }
}

/// What an origin with a partner cannot know of the other's input, and the operator can.
fn pair_warnings(origin: &Origin) -> impl Iterator<Item = InputWarning> + use<> {
    let end = origin.awaits_word_of_end(clock::now()).then(|| InputWarning {
        code: "end_unconfirmed",
        text: format!(
            "The input has ended, but the other origin is silent and may still have its own. If the \
             broadcast is over, end it with: kill -USR1 {}",
            std::process::id()
        ),
    });
    let lag = origin.is_feed_lag_unknown().then(|| InputWarning {
        code: "feed_lag_unknown",
        text:
            "Nothing shows how far apart the two origins' encoders are, so a takeover would skip \
               30 s. Install ffmpeg on both and send them moving pictures, or feed both from one encoder."
                .into(),
    });
    end.into_iter().chain(lag)
}
