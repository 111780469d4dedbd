//! The origin's loop's side of HLS: it has cuts signed, says how the origin stands, and answers players' requests.

use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;

use swarmcast_node::{Driver, WebRtc};
use swarmcast_proto::wire::hls_fields::HLS_CUT;
use swarmcast_proto::{Generation, MAX_RENDITIONS, Origin, Rate};

use super::Hls;
use super::authority::HlsAuthority;
use super::standing::{Partner, Standing};
use super::witness::Witness;
use super::writer::Writer;
use crate::clock;
use crate::log::Past;

/// MPEG-TS and HTTP add about this much.
const FILL_OVERHEAD: f64 = 1.15;

/// Feeds one [`Hls`] while an origin runs.
pub struct HlsPackager {
    hls: Hls,
    rates: [Rate; MAX_RENDITIONS],
    /// An origin with a partner needs none.
    witness: Option<Sender<u64>>,
    has_ended: bool,
    /// When the terms that trackers have been given expire.
    terms_expire_s: u64,
}

impl HlsPackager {
    /// Joins `hls` to the origin that `driver` runs.
    pub fn start(hls: Hls, driver: &mut Driver<Origin, WebRtc>) -> Self {
        let shared = &hls.0;
        let witness =
            shared.pair.is_none().then(|| Witness::of(&shared.state.folder, &shared.state.secret));
        let mut standing = Standing::default();
        (standing.is_on_air, standing.witnessed) =
            (true, witness.as_ref().and_then(Witness::last_number));
        *shared.state.standing.lock() = standing;
        driver.role_mut().set_hls_cutter(Box::new(Writer::new(shared.state.clone())));
        shared.admission.open(shared.authority.admission, driver.socket_mut().beneath().waker());
        *shared.lessor.egress.lock() = Some(driver.socket_mut().egress().clone());
        let (rates, witness) = (Default::default(), witness.map(Witness::start));
        Self { hls, rates, witness, has_ended: false, terms_expire_s: 0 }
    }

    /// Takes every generation that this origin signs or follows, once it is durable.
    pub fn push(&mut self, generation: &Generation) {
        let (shared, manifest) = (&self.hls.0, generation.manifest());
        shared.state.archive().hold(generation);
        shared.low_latency.iter().for_each(|it| it.push(generation));
        shared.state.standing.lock().note_generation(
            clock::now(),
            manifest.id.epoch.run(),
            manifest.term().run(),
        );
        self.rates[usize::from(manifest.id.epoch.rendition)] = manifest.bitrate;
        self.has_ended = manifest.last;
        if let Some((witness, cut)) = self.witness.as_ref().zip(manifest.extensions.value(HLS_CUT))
        {
            let _ = witness.send(cut.numbers[0].into());
        }
    }

    /// Takes how `origin` stands to its partner, which has this `name`. Call it at every turn.
    pub fn follow_partner(&mut self, origin: &mut Origin, name: &str) {
        let (shared, now) = (&self.hls.0, clock::now());
        let site = origin.is_partner_broadcasting().then(|| format!("{name}{}", shared.path));
        shared.low_latency.iter().for_each(|it| it.refer_to(site.as_deref()));
        // Its players may not have called here, and must be told of the end if it dies first.
        origin.set_partner_has_players(!self.has_ended);
        let partner = Partner {
            is_heard: origin.hears_partner(now),
            has_input: origin.partner_has_input(now),
            is_lost_to_trackers: origin.have_trackers_lost_partner(),
            has_more: shared.state.archive().past() == Past::Behind,
        };
        shared.state.standing.lock().note_partner(now, site, partner);
    }

    /// The term that is beginning has video that this origin has encoded, and so keyframes at its own times.
    pub fn note_other_video(&self) {
        self.hls.0.state.standing.lock().has_other_video = true;
    }

    /// This origin times subtitles by their arrival.
    pub fn note_live_subtitles(&self) {
        self.hls.0.state.standing.lock().has_live_subtitles = true;
    }

    /// Whether players may have yet to fetch the end, which with no replay goes with the origin.
    pub fn is_awaited(&self) -> bool {
        let state = &self.hls.0.state;
        state.rewind.get().is_none()
            && self.has_ended
            && state.demand.lock().iter().any(|it| it.is_awaited(clock::now()))
    }

    /// Has the origin answer the players that wait to be admitted.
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
        // The first player, or a takeover, must not wait for the log to be indexed.
        self.hls.0.state.archive().is_loaded();
        let demand = *self.hls.0.state.demand.lock();
        let wanted = self.rates.into_iter().zip(demand).filter(|(_, it)| it.fills_edge());
        wanted.map(|(rate, _)| rate).sum::<Rate>().scaled(FILL_OVERHEAD)
    }
}

impl Drop for HlsPackager {
    fn drop(&mut self) {
        *self.hls.0.state.standing.lock() = Standing::default();
        self.hls.0.low_latency.iter().for_each(|it| it.refer_to(None));
        self.hls.0.admission.close();
        self.hls.0.segments.clear();
        self.hls.0.state.archive().release();
    }
}
