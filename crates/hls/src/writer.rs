//! Cuts and numbers what this origin signs, going on from the last cut in the log. See journal 4600.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use swarmcast_proto::wire::hls_fields::HLS_CUT;
use swarmcast_proto::{Epoch, HlsCutter, MAX_RENDITIONS, Manifest, TimeDelta};

use super::cutter::Cutter;
use super::index::{MOST_LEAD, Timeline};
use super::live::{self, Tail};
use super::numbering::Numbering;
use super::pieces::{MOST_GENERATIONS, Piece, Pieces};
use super::standing::Start;
use super::state::State;
use crate::clock;
use crate::log::Archive;

/// For the archive to show our first generation. A disk that is slower costs a jump.
const LOG_WAIT: TimeDelta = TimeDelta::secs(5);

/// A generation before it is signed.
struct Draft {
    manifest: Manifest,
    bytes: Vec<u8>,
    date: Duration,
}

/// What the log has when this origin begins to sign.
#[derive(Default)]
struct Logged {
    timelines: [Timeline; MAX_RENDITIONS],
    tails: [Tail; MAX_RENDITIONS],
}

impl Logged {
    /// Waits until the log has our `first` generation, and so all that came before it.
    fn read(archive: &Archive, first: &Manifest) -> Self {
        let mut since = clock::now();
        while clock::now() < since + LOG_WAIT
            && !(archive.is_loaded() && archive.index().term_at(first.id) == Some(first.term()))
        {
            since = if archive.is_loaded() { since } else { clock::now() };
            thread::sleep(Duration::from_millis(10));
        }
        let pieces = Pieces::of(&archive.index());
        let timelines = live::timelines(&pieces, Some(first.id.epoch.run()));
        let tail = |it: &Timeline| it.pieces.back().map(|it| Tail::after(it, archive));
        Self { tails: timelines.each_ref().map(|it| tail(it).unwrap_or_default()), timelines }
    }
}

/// The origin's loop must never wait for the disk, so drafts wait instead.
struct Resumption {
    logged: JoinHandle<Logged>,
    drafts: Vec<Draft>,
}

#[derive(Default)]
struct Rendition {
    /// The last that was signed.
    last: Option<Manifest>,
    /// Until its first generation has been cut.
    tail: Option<Tail>,
    cutter: Cutter,
    /// A manifest has room for one.
    unsigned: VecDeque<Piece>,
}

pub(super) struct Writer {
    state: Arc<State>,
    /// The epoch that it last signed in.
    run: Option<Epoch>,
    resumption: Option<Resumption>,
    numbering: Numbering,
    renditions: [Rendition; MAX_RENDITIONS],
}

impl HlsCutter for Writer {
    fn add_cut(&mut self, manifest: &mut Manifest, bytes: &[u8]) {
        let (rendition, date) = (usize::from(manifest.id.epoch.rendition), clock::wall());
        if !self.goes_on_with(manifest) {
            let (archive, first) = (self.state.archive().clone(), manifest.clone());
            let logged = thread::spawn(move || Logged::read(&archive, &first));
            *self = Self::new(self.state.clone());
            self.run = Some(manifest.id.epoch.run());
            self.resumption = Some(Resumption { logged, drafts: Vec::new() });
        }
        self.renditions[rendition].last = Some(manifest.clone());
        if let Some(resumption) = self.resumption.take_if(|it| it.logged.is_finished()) {
            self.resume(resumption.logged.join().unwrap_or_default(), resumption.drafts);
        }
        match &mut self.resumption {
            // Nothing is sent while the disk hangs, so that these too would be for nobody.
            Some(it) if it.drafts.len() >= MOST_GENERATIONS as usize => self.run = None,
            Some(it) => {
                it.drafts.push(Draft { manifest: manifest.clone(), bytes: bytes.into(), date })
            }
            None => self.cut(manifest, bytes, date),
        }
        if manifest.extensions.has_room_for(HLS_CUT)
            && let Some(piece) = self.renditions[rendition].unsigned.pop_front()
        {
            manifest.extensions.set(HLS_CUT, &piece.to_cut(manifest.id.epoch));
        }
    }
}

impl Writer {
    pub fn new(state: Arc<State>) -> Self {
        let (numbering, renditions) = Default::default();
        Self { state, run: None, resumption: None, numbering, renditions }
    }

    /// Waits until the next generation will be cut at once.
    #[cfg(test)]
    pub fn await_log(&self) {
        while self.resumption.as_ref().is_some_and(|it| !it.logged.is_finished()) {
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Whether nobody else has signed anything between our last generation and this one.
    fn goes_on_with(&self, manifest: &Manifest) -> bool {
        let last = self.renditions[usize::from(manifest.id.epoch.rendition)].last.as_ref();
        self.run == Some(manifest.id.epoch.run())
            && last.is_none_or(|last| {
                let is_child =
                    manifest.later_term().is_some_and(|it| it.parent == last.term().check());
                last.id.next() == manifest.id && (last.term() == manifest.term() || is_child)
            })
    }

    fn resume(&mut self, Logged { timelines, tails }: Logged, drafts: Vec<Draft>) {
        let lasts = timelines.iter().filter_map(|it| it.pieces.back());
        let newest = lasts.max_by_key(|it| it.date).cloned();
        self.numbering = Numbering::after(timelines);
        self.renditions.iter_mut().zip(tails).for_each(|(it, tail)| it.tail = Some(tail));
        let is_term = drafts.first().is_some_and(|it| it.manifest.later_term().is_some());
        self.numbering.may_be_listed = is_term;
        let mut standing = self.state.standing.lock();
        let has_all = |newest: &Piece| {
            let tail = self.renditions[newest.rendition()].tail.as_ref();
            tail.is_some_and(|it| it.is_whole)
                && (is_term || standing.has_all_numbers(clock::now(), newest.number()))
        };
        let must_jump = newest.as_ref().is_some_and(|it| !has_all(it));
        let start = match newest {
            _ if is_term => Start::Term,
            None => Start::First,
            Some(_) => Start::Apart,
        };
        standing.begin_writing(clock::now(), start);
        if must_jump {
            self.numbering.jump_to(standing.jump_beyond(self.numbering.index(), 0));
        }
        drop(standing);
        drafts.iter().for_each(|it| self.cut(&it.manifest, &it.bytes, it.date));
    }

    fn cut(&mut self, manifest: &Manifest, bytes: &[u8], date: Duration) {
        let rendition = usize::from(manifest.id.epoch.rendition);
        if let Some(tail) = self.renditions[rendition].tail.take() {
            self.cut_tail(tail, manifest);
        }
        let cutter = &mut self.renditions[rendition].cutter;
        let ended = cutter.push(manifest, bytes, date);
        if cutter.has_just_broken {
            self.numbering.last_break = date;
        }
        self.state.standing.lock().is_unsupported = cutter.is_unsupported;
        if let Some(piece) = ended {
            self.follow_any_jump();
            self.number(piece);
        }
    }

    /// Cuts what the log has between a rendition's last piece and the `first` generation that we sign.
    fn cut_tail(&mut self, Tail { listed, mut unlisted, .. }: Tail, first: &Manifest) {
        let rendition = usize::from(first.id.epoch.rendition);
        let Some(last) = self.numbering.timeline(rendition).pieces.back().cloned() else { return };
        // A new epoch may begin with a keyframe that the last one had begun to send.
        let is_ours = |it: &Manifest| match it.id.epoch == first.id.epoch {
            true => it.id >= first.id,
            false => first.picture_id().is_some() && it.picture_id() == first.picture_id(),
        };
        let ours = unlisted.iter().position(|it| is_ours(it.manifest()));
        unlisted.truncate(ours.unwrap_or(unlisted.len()));
        let mut cutter = Cutter::after(&listed);
        let mut pieces = Vec::from_iter(
            unlisted.iter().filter_map(|it| cutter.push(it.manifest(), it.bytes(), last.end())),
        );
        if unlisted.last().or(listed.last()).is_some_and(|it| it.id().next() == first.id) {
            self.renditions[rendition].cutter = cutter;
        } else {
            pieces.extend(cutter.finish().map(|it| Piece { is_cut_short: ours.is_none(), ..it }));
        }
        // They may be older than what players have had from the other origin, so no jump may come before them.
        self.follow_any_jump();
        if !self.numbering.timeline(rendition).pieces.is_empty() {
            pieces.into_iter().for_each(|it| self.number(it));
        }
    }

    fn follow_any_jump(&mut self) {
        let mut standing = self.state.standing.lock();
        if let Some(had) = standing.take_conflict(clock::now()) {
            let own = self.numbering.timeline(had.rendition());
            let is_far_ahead =
                own.pieces.back().is_none_or(|it| had.number > it.number() + MOST_LEAD);
            if is_far_ahead {
                standing.jump_beyond(self.numbering.index(), had.number);
            }
        }
        standing.jump().into_iter().for_each(|it| self.numbering.jump_to(it));
    }

    fn number(&mut self, piece: Piece) {
        let Some(piece) = self.numbering.admit(piece, clock::wall()) else { return };
        let mut standing = self.state.standing.lock();
        self.numbering.has_players |= standing.has_players;
        let piece = self.numbering.add(piece, clock::wall());
        standing.last_cut_s = piece.idle.cut_s;
        self.renditions[piece.rendition()].unsigned.push_back(piece);
    }
}
