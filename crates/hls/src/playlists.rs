//! Chooses what a request for a playlist is answered from, and keeps the answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use parking_lot::Mutex;
use swarmcast_proto::PlayerRefusal;
use swarmcast_proto::wire::HlsIdle;
use tokio::time::{Instant, sleep, timeout};

use super::edition::{self, Opening};
use super::idle;
use super::index::{Index, Tag};
use super::listing::{Listing, Listings};
use super::look::Look;
use super::master;
use super::names::File;
use super::numbering::PLACEHOLDERS;
use super::playlist::{self, Form};
use super::reply::{Playlist, Refusal};
use super::state::State;
use super::story::{self, Stories, Story};
use crate::clock;
use crate::log::Past;
use crate::rewind::Rewind;

/// Playlists that are kept once written.
const MOST_PLAYLISTS: usize = 64;
/// How often a request that waits looks at the log again.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A newcomer to a live stream waits this long for its past, and then does without.
const PAST_WAIT: Duration = Duration::from_secs(1);

/// A request for a playlist.
#[derive(Clone, Copy)]
pub(super) struct Wish {
    pub file: File,
    pub look: Look,
    /// How long it may be kept waiting. Players give up for good on a first error.
    pub patience: Duration,
    /// It is from our nginx, which does better by repeating its last playlist than by passing on a doubtful one.
    pub is_shared: bool,
    /// The newest piece of that.
    pub had: Option<Tag>,
    pub is_after_end: bool,
    /// After a 404 it is made to the other origin.
    pub has_other_origin: bool,
}

/// The revisions of the listing and of the story that a playlist was written from, and its fillers.
type Version = (super::listing::Basis, u64, u32);
/// Players who have the same of these are given the same text.
type Variant = (File, Look, Opening);

#[derive(Default)]
pub(super) struct Playlists {
    pub listings: Listings,
    replays: Stories,
    /// Apart from those, so that none that was made of a part is given as the whole.
    incomplete_replays: Stories,
    pasts: Stories,
    written: Mutex<BTreeMap<Variant, (Version, Playlist)>>,
}

impl Playlists {
    pub async fn get(&self, state: &State, wish: Wish) -> Result<Playlist, Refusal> {
        let deadline = Instant::now() + wish.patience;
        loop {
            let is_last_try = Instant::now() >= deadline;
            let wait = (deadline - Instant::now()).max(4 * POLL_INTERVAL);
            let answer = timeout(wait, self.try_to_get(state, wish, is_last_try)).await;
            match answer.unwrap_or(Err(Wait::Busy)) {
                Ok(playlist) => return Ok(playlist),
                Err(Wait::Never(refusal)) => return Err(refusal),
                Err(_) if !is_last_try => sleep(POLL_INTERVAL).await,
                Err(Wait::Busy | Wait::Behind) if wish.has_other_origin => {
                    return Err(Refusal::NOT_FOUND);
                }
                Err(Wait::Busy | Wait::Behind) => return Err(PlayerRefusal::Busy.into()),
                Err(Wait::Video) => return Err(PlayerRefusal::OffAir.into()),
            }
        }
    }

    async fn try_to_get(
        &self,
        state: &State,
        wish: Wish,
        is_last_try: bool,
    ) -> Result<Playlist, Wait> {
        let is_replay = matches!(wish.file, File::Playlist { is_replay: true, .. });
        if !is_replay && !state.standing.lock().is_current(clock::now()) {
            return Err(Wait::Never(Refusal::NOT_FOUND));
        }
        let listing = self.listings.current(state, wish.is_after_end).await.ok_or(Wait::Busy)?;
        let rewind = state.rewind.get();
        let replay = rewind.filter(|it| it.archive().is_over() && it.check_offered().is_ok());
        match (wish.file, replay) {
            (File::Master { .. } | File::Playlist { is_replay: true, .. }, Some(rewind)) => {
                // A player fetches a finished playlist only once, so it must not be given a part.
                let (opening, stories) = match rewind.archive().past() {
                    Past::Behind => return Err(Wait::Behind),
                    Past::Short => (Opening::Incomplete, &self.incomplete_replays),
                    Past::Whole | Past::Partial => (Opening::Live, &self.replays),
                };
                let story = stories.current(None, listing.clone(), rewind.archive());
                let story = story.await.ok_or(Wait::Busy)?;
                self.keep(wish, opening, (Default::default(), story.revision, 0), || {
                    write(&story.index, state, wish, opening, Default::default())
                })
            }
            (File::Playlist { is_replay: true, .. } | File::Segment { .. }, _) => {
                Err(Wait::Never(Refusal::NOT_FOUND))
            }
            _ => {
                if let Some(placeholders) = check_numbers(state, &listing, wish, is_last_try)? {
                    return Ok(placeholders);
                }
                let past = self.past_for(wish.file, &listing, rewind).await?;
                self.live(state, &listing, &past, wish)
            }
        }
    }

    /// What comes before the live pieces, if `file` may list that.
    async fn past_for(
        &self,
        file: File,
        listing: &Arc<Listing>,
        rewind: Option<&Rewind>,
    ) -> Result<Arc<Story>, Wait> {
        let Some(archive) = rewind.map(Rewind::archive) else { return Ok(Arc::default()) };
        let past = async {
            let past = self.pasts.current(
                Some(story::first_keyframes(&listing.index)),
                listing.clone(),
                archive.clone(),
            );
            if archive.is_loaded() { past.await } else { None }
        };
        match file {
            File::Playlist { edition, .. } if edition::has_past(edition) => {
                past.await.ok_or(Wait::Busy)
            }
            File::Master { .. } => {
                Ok(timeout(PAST_WAIT, past).await.ok().flatten().unwrap_or_default())
            }
            _ => Ok(Arc::default()),
        }
    }

    fn live(
        &self,
        state: &State,
        listing: &Listing,
        past: &Story,
        wish: Wish,
    ) -> Result<Playlist, Wait> {
        let (live, pasts) = (&listing.index.timelines, &past.index.timelines);
        let edition_of = |rendition: usize| edition::of(&pasts[rendition], &live[rendition]);
        let (opening, newest, wish) = match wish.file {
            File::Playlist { track, target, edition, .. } => {
                let rendition = usize::from(track.rendition);
                let opening = edition::opening(edition, edition_of(rendition), &live[rendition]);
                let file = File::Playlist { track, target, is_replay: false, edition: 0 };
                (opening, live[rendition].tag(track, wish.look), Wish { file, ..wish })
            }
            _ => (Opening::Past, None, wish),
        };
        let past_revision = if opening == Opening::Past { past.revision } else { 0 };
        let fillers = fillers_due(&listing.index, state, wish.look);
        let playlist = self.keep(wish, opening, (listing.basis, past_revision, fillers), || {
            if past_revision == 0 {
                return write(
                    &listing.index,
                    state,
                    wish,
                    opening,
                    std::array::from_fn(edition_of),
                );
            }
            let timelines = std::array::from_fn(|it| edition::with_past(&pasts[it], &live[it]));
            let index = Index { timelines, ..listing.index };
            write(&index, state, wish, opening, std::array::from_fn(edition_of))
        });
        Ok(playlist?.tagged(newest.map(|it| it.to_string())))
    }

    fn keep(
        &self,
        wish: Wish,
        opening: Opening,
        version: Version,
        write: impl FnOnce() -> Result<String, Wait>,
    ) -> Result<Playlist, Wait> {
        let (mut written, key) = (self.written.lock(), (wish.file, wish.look, opening));
        if written.get(&key).is_none_or(|(its, _)| *its != version) {
            let playlist = Playlist::new(write()?);
            if written.len() >= MOST_PLAYLISTS {
                written.clear();
            }
            written.insert(key, (version, playlist));
        }
        Ok(written[&key].1.clone())
    }
}

/// Why there is no playlist yet.
enum Wait {
    /// The log is being read.
    Busy,
    /// The other origin has more.
    Behind,
    /// There is too little.
    Video,
    Never(Refusal),
}

/// Holds a live playlist back while it might take back numbers that players have had. Returns what is to
/// stand in for it.
fn check_numbers(
    state: &State,
    listing: &Listing,
    wish: Wish,
    is_last_try: bool,
) -> Result<Option<Playlist>, Wait> {
    let (mut standing, now) = (state.standing.lock(), clock::now());
    if standing.is_unsupported {
        let why = "there is no HLS of fragmented MP4 that is encrypted, or is not H.264 and AAC";
        return Err(Wait::Never(Refusal::new(StatusCode::NOT_IMPLEMENTED, "unsupported", why)));
    }
    let rendition =
        if let File::Playlist { track, .. } = wish.file { track.rendition.into() } else { 0 };
    let (timeline, newest) = (&listing.index.timelines[rendition], listing.index.newest_number());
    let is_ended = timeline.heading.is_ended;
    // The copy learns of a hole only a moment later, and the other origin has the whole playlist.
    if (listing.has_hole && standing.lessor(now).is_some())
        || standing.is_outranked(now, listing.term)
    {
        return Err(Wait::Behind);
    }
    // A player never asks again after an end, so one that the log lacks must be certain.
    let is_end_signed = listing.signed_ends[rendition];
    if is_ended && !is_end_signed && !standing.is_on_air && state.may_lack_the_end() {
        return Err(Wait::Behind);
    }
    // If the other has died, our nginx repeats its last playlist until we have taken over.
    if wish.is_shared && !is_ended && standing.may_be_parted() {
        return Err(Wait::Never(Refusal::NOT_FOUND));
    }
    if let (false, File::Playlist { track, .. }) = (wish.is_shared, wish.file) {
        standing.guard_numbers(&listing.index, listing.highest_number, track);
    }
    if let Some(had) = wish.had.filter(|&it| timeline.lacks(it)) {
        if timeline.contradicts(had) && !is_ended {
            standing.note_contradiction(&listing.index, had);
        }
        let is_overdue = standing.note_conflict(now, had);
        if !(is_ended && (is_overdue || !wish.has_other_origin)) {
            return Err(Wait::Behind);
        }
    }
    let own = if matches!(wish.file, File::Master { .. }) {
        newest
    } else {
        timeline.pieces.back().map_or(0, |it| it.number())
    };
    match (
        standing.jump().filter(|it| own < it.number && !is_ended),
        form_of(&listing.index, state, wish, Opening::AfterJump),
    ) {
        (Some(jump), Some(form)) if is_last_try && !wish.is_shared => {
            Ok(Some(Playlist::new(playlist::placeholders(PLACEHOLDERS, jump, form).finish(false))))
        }
        (Some(_), _) => Err(Wait::Video),
        // If video comes meanwhile, the numbers jump. In a break, an error would end the player. See journal 3902.
        (None, Some(_))
            if !(is_ended
                || wish.is_shared
                || is_last_try
                || standing.has_all_numbers(now, newest)) =>
        {
            Err(Wait::Video)
        }
        _ => Ok(None),
    }
}

/// How many a playlist of this `look` is to have had by now.
fn fillers_due(index: &Index, state: &State, look: Look) -> u32 {
    index.idle().filter(|_| look == Look::Filled).map_or(0, |last| {
        let cut_s = last.cut_s.max(state.standing.lock().last_cut_s);
        idle::fillers_due(HlsIdle { cut_s, ..last }, clock::wall())
    })
}

/// `None` unless a media playlist is wanted.
fn form_of(index: &Index, state: &State, wish: Wish, opening: Opening) -> Option<Form> {
    let File::Playlist { track, target, .. } = wish.file else { return None };
    Some(Form {
        track,
        target,
        window: index.window,
        is_replay: index.is_replay,
        is_paid: state.is_paid,
        look: wish.look,
        fillers: 0,
        follows_jump: opening == Opening::AfterJump,
        is_incomplete: opening == Opening::Incomplete,
    })
}

fn write(
    index: &Index,
    state: &State,
    wish: Wish,
    opening: Opening,
    editions: master::Editions,
) -> Result<String, Wait> {
    let text = match (wish.file, form_of(index, state, wish, opening)) {
        (File::Master { left_out }, _) => master::write(index, left_out, editions),
        (_, Some(form)) if index.may_have(form.track.content) => playlist::write(
            &index.timelines[usize::from(form.track.rendition)],
            &state.secret,
            Form { fillers: fillers_due(index, state, wish.look), ..form },
        ),
        _ => return Err(Wait::Never(Refusal::NOT_FOUND)),
    };
    text.ok_or(Wait::Video)
}
