//! What the inputs' threads have to tell the operator.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_media::{InputReader, InputWarning, WORRYING_LAG};
use swarmcast_proto::{Instant, Rate, TimeDelta};

use crate::clock;

/// Notices that may await the operator.
const MAX_NOTICES: usize = 16;
/// Strangers must not be able to fill the log.
const REFUSAL_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// A warning stands for this long after its cause was last seen.
const WARNING_LIFETIME: TimeDelta = TimeDelta::secs(30);

/// Clones share what has been said.
#[derive(Clone, Default)]
pub struct Operator(Arc<Mutex<Messages>>);

#[derive(Default)]
struct Messages {
    notices: Vec<String>,
    last_refusal: Option<Instant>,
    /// By code: its text, and when its cause was last seen.
    warnings: BTreeMap<&'static str, (String, Instant)>,
    dropped_tracks: BTreeMap<String, Instant>,
    /// By rendition.
    declared_rates: BTreeMap<usize, Option<Rate>>,
    has_leapt: bool,
}

impl Operator {
    /// A sentence for the log.
    pub fn notify(&self, notice: String) {
        let notices = &mut self.0.lock().notices;
        notices.extend((notices.len() < MAX_NOTICES).then_some(notice));
    }

    /// The same for what a stranger can cause, which is not reported in full.
    pub fn notify_of_refusal(&self, notice: impl FnOnce() -> String) {
        let (now, mut messages) = (clock::now(), self.0.lock());
        if messages.last_refusal.is_none_or(|last| now - last >= REFUSAL_INTERVAL) {
            messages.last_refusal = Some(now);
            drop(messages);
            self.notify(notice());
        }
    }

    pub fn refuse(&self, protocol: &str, from: SocketAddr, why: impl Display) {
        self.notify_of_refusal(|| {
            format!("Refused an encoder over {protocol} from {from}: {why}.")
        });
    }

    /// A warning for the dashboard and the log.
    pub fn warn(&self, code: &'static str, text: String) {
        self.0.lock().warnings.insert(code, (text, clock::now()));
    }

    pub fn warn_of_backlog(&self) {
        let text = "Video waited too long for ffmpeg, so some seconds of it were dropped. \
            If this goes on, give the origin more processor, or make --ladder smaller.";
        self.warn("backlog_dropped", text.into());
    }

    /// Warns of an input's `lag`, if that is long enough to matter.
    pub fn warn_of_lag(&self, lag: TimeDelta) {
        if lag >= WORRYING_LAG {
            let text = format!(
                "Video came {:.0} s late from the encoder. What is too old to play is recorded and \
                 skipped. Lower the encoder's bitrate, check its link and its processor, or restart it.",
                lag.as_secs_f64()
            );
            self.warn("input_lag", text);
        }
    }

    pub fn warn_of_restart(&self, cause: &str) {
        let text = format!("The conversion was restarted, because {cause}.");
        self.notify(text.clone());
        self.warn("ffmpeg_restarted", text);
    }

    pub fn warn_of_dropped(&self, track: &str) {
        self.0.lock().dropped_tracks.insert(track.into(), clock::now());
    }

    /// A file is in no saved input, so what is not broadcast of it is not recorded.
    pub fn warn_of_early_sound(&self, reader: &mut InputReader) {
        if let Some(length) = reader.take_early_sound() {
            self.warn_of_dropped(&format!(
                "the {:.1} s of sound before the file's first keyframe, which only the file keeps, \
                 unless you give it a picture from its start",
                length.as_secs_f64()
            ));
        }
    }

    /// An input's timestamps have leapt ahead of our clock, or have begun afresh.
    pub fn note_leap(&self) {
        self.0.lock().has_leapt = true;
    }

    /// Whether any have since the last call.
    pub fn take_leap(&self) -> bool {
        std::mem::take(&mut self.0.lock().has_leapt)
    }

    /// Passes on what the source of a rendition says its mean rate is.
    pub fn declare_rate(&self, rendition: usize, rate: Option<Rate>) {
        self.0.lock().declared_rates.insert(rendition, rate);
    }

    pub fn declared_rate(&self, rendition: usize) -> Option<Rate> {
        *self.0.lock().declared_rates.get(&rendition)?
    }

    pub fn take_notices(&self) -> Vec<String> {
        std::mem::take(&mut self.0.lock().notices)
    }

    pub fn warnings(&self, now: Instant) -> Vec<InputWarning> {
        let Messages { warnings, dropped_tracks, .. } = &mut *self.0.lock();
        warnings.retain(|_, (_, seen)| now - *seen < WARNING_LIFETIME);
        dropped_tracks.retain(|_, seen| now - *seen < WARNING_LIFETIME);
        let tracks = Vec::from_iter(dropped_tracks.keys().map(String::as_str)).join("; ");
        let dropped = (!tracks.is_empty()).then(|| InputWarning {
            code: "dropped_track",
            text: format!("Part of the input does not reach viewers: {tracks}."),
        });
        let others =
            warnings.iter().map(|(code, (text, _))| InputWarning { code, text: text.clone() });
        others.chain(dropped).collect()
    }
}
