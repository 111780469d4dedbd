//! The origin's loop's side of HLS: generations in, and players' requests answered.

use std::sync::atomic::Ordering;
use std::sync::mpsc::SyncSender;

use swarmcast_media::hls::Probe;
use swarmcast_node::{Driver, WebRtc};
use swarmcast_proto::{Epoch, Generation, Instant, MAX_RENDITIONS, Manifest, Origin, Rate};

use super::authority::HlsAuthority;
use super::cutter::{Cut, Cutter};
use super::follower::{Follower, catch_up};
use super::index::{Heading, Record};
use super::{Hls, saver, tail};
use crate::{Egress, clock};

/// MPEG-TS and HTTP add about this much.
const FILL_OVERHEAD: f64 = 1.15;
/// A copy that needs more than this share of the cap gets only what live viewers leave.
const MOST_FOR_COPY: f64 = 0.2;

#[derive(Default)]
struct Rendition {
    epoch: Epoch,
    probe: Probe,
    cutter: Cutter,
    rate: Rate,
}

/// Feeds one [`Hls`] while an origin runs.
pub(crate) struct HlsPackager {
    hls: Hls,
    renditions: [Rendition; MAX_RENDITIONS],
    saver: SyncSender<()>,
    egress: Egress,
    is_following: bool,
    /// When the other origin's heartbeats were last arriving.
    heard: Instant,
    /// When the terms that trackers have been given expire.
    terms_expire_s: u64,
}

impl HlsPackager {
    pub fn start(hls: Hls, driver: &mut Driver<Origin, WebRtc>) -> Self {
        let socket = driver.socket_mut();
        let (waker, egress) = (socket.beneath().waker(), socket.egress().clone());
        hls.load();
        let state = hls.0.state.clone();
        if let Some(partner) = state.rewind.get().and_then(|it| it.partner()) {
            std::thread::spawn(move || catch_up(partner, &state));
        }
        hls.0.admission.open(hls.0.authority.admission, waker);
        let saver = saver::start(hls.0.index_path.clone(), hls.0.state.index.subscribe());
        Self {
            hls,
            renditions: Default::default(),
            saver,
            egress,
            is_following: false,
            heard: Instant::LONG_AGO,
            terms_expire_s: 0,
        }
    }

    /// Takes every generation, once it is durable.
    pub fn push(&mut self, generation: &Generation) {
        // This origin has given way, and what its disk confirms late is never sent.
        if self.is_following {
            return;
        }
        let (shared, &Manifest { id, keyframe, last, bitrate, .. }) =
            (&self.hls.0, generation.manifest());
        shared.low_latency.iter().for_each(|it| it.push(generation));
        shared.state.segments.push(generation);
        let own = &mut self.renditions[usize::from(id.epoch.rendition)];
        if own.epoch != id.epoch {
            tail::close(&shared.state, generation.manifest());
            *own = Rendition { epoch: id.epoch, ..Rendition::default() };
        }
        own.rate = bitrate;
        let step = own.probe.push(generation.bytes(), keyframe && !last);
        let cut = if last {
            own.cutter.finish()
        } else {
            own.cutter.push(id, keyframe, clock::wall(), step)
        };
        if cut.is_none() && !last {
            return;
        }
        let description = own.probe.description();
        let mut heading = Heading {
            description: description.cloned().unwrap_or_default(),
            is_ended: last,
            is_unsupported: description.is_none(),
            ..Heading::default()
        };
        shared.state.index.send_modify(|index| {
            if let Some(Cut { piece, follows_break }) = cut.filter(|_| !heading.is_unsupported) {
                index.add(piece, follows_break);
            }
            heading.languages = index.timelines[usize::from(id.epoch.rendition)].languages();
            index.apply(Record::Heading(id.epoch.rendition, heading));
            if step.is_break {
                index.last_break = clock::wall();
            }
        });
        let _ = self.saver.try_send(());
    }

    /// Names the other origin for as long as it is the one that broadcasts, and `None` otherwise.
    /// A takeover after the input `has_ended` gives no new numbers, and only ends the playlists.
    pub fn refer_to(&mut self, broadcaster: Option<&str>, has_ended: bool) {
        if std::mem::replace(&mut self.is_following, broadcaster.is_some()) == self.is_following {
            return;
        }
        let shared = &self.hls.0;
        let site = broadcaster.map(|it| format!("{it}{}", shared.path));
        shared.low_latency.iter().for_each(|it| it.refer_to(site.as_deref()));
        let follow = |site: String| {
            (site.clone(), Follower::start(site, shared.state.clone(), self.egress.clone()))
        };
        let before = std::mem::replace(&mut *shared.broadcaster.lock(), site.map(follow));
        // Numbers that players have had must not come again. An origin that is not heard may list more,
        // but has more likely died, and to begin afresh would cost players their window for rewinding.
        let heard = if shared.state.rewind.get().is_some() { self.heard } else { clock::now() };
        let Some((_, follower)) = before else { return shared.state.handover.lock().note_stop() };
        shared.state.handover.lock().note_takeover(clock::now());
        if follower.is_behind(heard) && !has_ended {
            shared.state.index.send_modify(|index| index.skip_numbers(clock::wall()));
        }
    }

    /// Whether players may have yet to fetch the end, which with no replay goes with the origin.
    pub fn is_awaited(&self) -> bool {
        let state = &self.hls.0.state;
        state.rewind.get().is_none()
            && state.index.borrow().timelines[0].heading.is_ended
            && state.demand.lock().iter().any(|it| it.is_awaited(clock::now()))
    }

    pub fn admit_players(&self, origin: &mut Origin) {
        self.hls.0.admission.answer(|request| origin.admit_player(clock::now(), request));
        if self.hls.0.state.is_asked.swap(false, Ordering::Relaxed) {
            origin.on_playlist_request(clock::now());
        }
    }

    /// Call it about once a second. Returns what the edge takes to fill its cache.
    pub fn survey(&mut self, origin: &mut Origin) -> Rate {
        let expires_s = HlsAuthority::expiry_s(clock::calendar_s());
        if std::mem::replace(&mut self.terms_expire_s, expires_s) != expires_s {
            origin.set_hls_terms(self.hls.0.authority.terms(expires_s).ok());
        }
        let now = clock::now();
        let is_heard = origin.hears_partner(now);
        if is_heard {
            self.heard = now;
        }
        if let Some((_, follower)) = &*self.hls.0.broadcaster.lock() {
            origin.set_partner_has_players(follower.has_players());
            if self.hls.0.state.rewind.get().is_some() {
                let has_input = is_heard.then(|| origin.partner_has_input(now));
                follower.note_heartbeats(has_input, origin.have_trackers_lost_partner());
            }
        }
        let wanted = self
            .renditions
            .iter()
            .zip(*self.hls.0.state.demand.lock())
            .filter(|(_, it)| it.fills_edge());
        let _ = self.saver.try_send(());
        wanted.map(|(it, _)| it.rate).sum::<Rate>().scaled(FILL_OVERHEAD)
            + self.keep_room_for_copy()
    }

    /// Returns what is kept, so that the other origin has each generation as soon as viewers do. See journal 2659.
    fn keep_room_for_copy(&self) -> Rate {
        let state = &self.hls.0.state;
        let watched =
            self.renditions.iter().zip(*state.demand.lock()).filter(|(_, it)| it.is_watched());
        let rate = watched.map(|(it, _)| it.rate).sum::<Rate>().scaled(FILL_OVERHEAD);
        let is_kept = state.handover.lock().follower(clock::now()).is_some()
            && self.egress.cap().is_none_or(|cap| rate <= cap.scaled(MOST_FOR_COPY));
        state.is_copy_promised.store(is_kept, Ordering::Relaxed);
        if is_kept { rate } else { Rate::ZERO }
    }
}

impl Drop for HlsPackager {
    fn drop(&mut self) {
        *self.hls.0.broadcaster.lock() = None;
        self.hls.0.low_latency.iter().for_each(|it| it.refer_to(None));
        let _ = self.saver.try_send(());
        self.hls.0.admission.close();
        self.hls.0.state.handover.lock().note_stop();
        self.hls.0.state.segments.clear();
    }
}
