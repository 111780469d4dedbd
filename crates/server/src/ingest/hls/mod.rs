//! Follows a live HLS stream, and broadcasts its segments or parts as named objects.
//!
//! ```text
//! multivariant playlist → Plan → a Track for each media playlist → Pacer → one stream for each rendition
//!                                                                → Saver → the saved input
//! ```
//!
//! Nothing that the upstream does is fatal: players fall back on it directly, and so are no worse
//! off while we wait for it. See journal 203.

mod allowance;
mod cursor;
mod download;
mod joined;
mod places;
mod plan;
mod queries;
mod saver;
#[cfg(test)]
mod saver_tests;
#[cfg(test)]
mod tests;
mod timing;
mod track;
mod upstream;
mod wants;

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use swarmcast_media::objects::Pacer;
use swarmcast_node::upstream::{Cookies, ScopedResolver, playlist};
use swarmcast_proto::Instant;
use url::Url;

pub use self::cursor::Cursor;
pub use self::plan::Plan;
pub use self::playlist::Playlist;
use self::playlist::Variables;
use self::saver::Saver;
use self::timing::{PLAYLIST_TIMEOUT, seconds_since};
use self::track::{Event, Problem, Track};
use self::upstream::{FetchError, Upstream};
use super::sender::IngestSender;
use crate::log::input::HlsTap;
use crate::{Egress, clock};

/// How often the pacer gives out what is due: three times for each generation.
const TICK: Duration = Duration::from_millis(50);
/// How often the multivariant playlist is asked for, while it or any track is in trouble.
const REPLAN_INTERVAL_S: f64 = 1.0;
/// Events that may await the pacer.
const QUEUE: usize = 16;

/// Broadcasts the stream at `url`. Returns once it has brought nothing for `end_after`.
pub(super) fn follow(
    url: &Url,
    end_after: Option<Duration>,
    egress: Egress,
    sender: &IngestSender,
) {
    let (resolver, cookies) = (ScopedResolver::new(url), Cookies::default());
    let mut planner = Planner {
        url: url.clone(),
        resolver,
        cookies,
        egress,
        pending: None,
        asked: Instant::LONG_AGO,
    };
    let (mut following, mut plan_error) = (None::<Following>, None);
    let (began, mut last_sent) = (clock::now(), None);
    let mut tap = sender.tap.clone().map(|it| Arc::new(HlsTap::new(it)));
    loop {
        let is_troubled = following.as_ref().is_none_or(Following::is_troubled);
        match planner.poll(is_troubled) {
            Some(Ok(plan)) if following.as_ref().is_none_or(|it| !it.plan.is_like(&plan)) => {
                sender.operator.notify(format!("Following {}: {}.", shown(url), describe(&plan)));
                if let Some(line) = plan.unread.as_ref().filter(|_| plan.tracks[0] != plan.source) {
                    sender.operator.notify(format!("Trouble with {}: {line}.", shown(url)));
                }
                for (rendition, &rate) in plan.mean_rates.iter().enumerate() {
                    sender.operator.declare_rate(rendition, rate);
                }
                following = Some(Following::start(plan, &planner, tap.as_ref()));
            }
            Some(Ok(plan)) => following.iter_mut().for_each(|it| it.readdress_troubled(&plan)),
            Some(Err(error)) if following.is_none() && plan_error.as_ref() != Some(&error) => {
                sender.operator.notify(format!("Waiting for {}: {error}.", shown(url)));
                plan_error = Some(error);
            }
            _ => {}
        }
        if let Some(following) = &mut following {
            following.take_events().into_iter().for_each(|notice| sender.operator.notify(notice));
            if let Some(text) = following.trouble() {
                sender.operator.warn("hls_upstream", text);
            }
            for part in following.pacer.poll(clock::now()) {
                last_sent = Some(clock::now());
                if !sender.send(Ok(Some(part))) {
                    return;
                }
            }
            let has_stopped = following.is_troubled() && following.pacer.is_empty();
            let idle_s = last_sent.filter(|_| has_stopped).map(seconds_since);
            if idle_s.zip(end_after).is_some_and(|(idle_s, limit)| idle_s > limit.as_secs_f64()) {
                break;
            }
        }
        let patience = sender.first_patience.filter(|_| last_sent.is_none());
        if patience.is_some_and(|it| seconds_since(began) > it.as_secs_f64()) {
            break;
        }
        thread::sleep(TICK);
    }
    drop(following);
    // The origin may exit once we return, so the savers must have finished.
    while let Some(Err(shared)) = tap.map(Arc::try_unwrap) {
        tap = Some(shared);
        thread::sleep(TICK);
    }
}

/// Fetches the multivariant playlist without holding up the pacer. A packager that has started
/// again may have renamed its media playlists, and tokens in their addresses may have expired.
struct Planner {
    url: Url,
    resolver: ScopedResolver,
    cookies: Cookies,
    egress: Egress,
    pending: Option<thread::JoinHandle<Result<Plan, FetchError>>>,
    asked: Instant,
}

impl Planner {
    fn upstream(&self) -> Upstream {
        Upstream::new(self.resolver.clone(), self.cookies.clone(), self.egress.clone())
    }

    fn poll(&mut self, is_wanted: bool) -> Option<Result<Plan, FetchError>> {
        if is_wanted && self.pending.is_none() && seconds_since(self.asked) >= REPLAN_INTERVAL_S {
            let (url, upstream) = (self.url.clone(), self.upstream());
            self.asked = clock::now();
            self.pending = Some(thread::spawn(move || {
                let fetched = upstream.playlist(&url, &Variables::new(), PLAYLIST_TIMEOUT);
                fetched.map(|(playlist, source)| Plan::new(playlist, source))
            }));
        }
        self.pending.take_if(|thread| thread.is_finished())?.join().ok()
    }
}

/// One plan being carried out. Its tracks' threads end when it is dropped.
struct Following {
    plan: Plan,
    pacer: Pacer,
    events: Receiver<(usize, Event)>,
    problems: Vec<Option<Problem>>,
    /// To each track's thread.
    later_plans: Vec<Sender<Plan>>,
}

impl Following {
    fn start(plan: Plan, planner: &Planner, tap: Option<&Arc<HlsTap>>) -> Self {
        let (sender, events) = mpsc::sync_channel(QUEUE);
        let start = |number| {
            let saver = tap.map(|tap| Saver::start(&plan, number, planner.upstream(), tap));
            Track::start(&plan, number, planner.upstream(), saver, sender.clone())
        };
        let later_plans = (0..plan.tracks.len()).map(start).collect();
        let root = cursor::hash_of(&cursor::root_of(&plan.source));
        let pacer = Pacer::new(plan.variants.clone(), clock::now()).with_root(&root);
        Self { problems: vec![None; plan.tracks.len()], plan, pacer, events, later_plans }
    }

    /// Gives the tracks that are in trouble their addresses from a plan like this one. The others go on as they are.
    fn readdress_troubled(&mut self, plan: &Plan) {
        for (number, _) in self.problems.iter().enumerate().filter(|(_, it)| it.is_some()) {
            self.plan.tracks[number] = plan.tracks[number].clone();
            let _ = self.later_plans[number].send(plan.clone());
        }
    }

    fn is_troubled(&self) -> bool {
        self.problems.iter().any(Option::is_some)
    }

    /// The first track's problem, for the dashboard.
    fn trouble(&self) -> Option<String> {
        let mut tracks = self.plan.tracks.iter().zip(&self.problems);
        tracks.find_map(|(url, problem)| Some(describe_trouble(url, problem.as_ref()?)))
    }

    /// Returns what the operator should be told.
    fn take_events(&mut self) -> Vec<String> {
        let mut notices = Vec::new();
        for (number, event) in self.events.try_iter().take(QUEUE) {
            let track = shown(&self.plan.tracks[number]);
            match event {
                Event::Object(object) => self.pacer.push(number, object),
                Event::Changed(digest) => {
                    self.pacer.abandon(number, digest);
                    notices.push(describe_trouble(&self.plan.tracks[number], &Problem::Spoilt));
                }
                Event::Jumped => notices.push(format!(
                    "{track} has jumped, as when a packager starts again; following it from its end."
                )),
                Event::Unread(line) => notices.push(format!("Trouble with {track}: {line}.")),
                Event::Health(problem) if problem == self.problems[number] => {}
                Event::Health(problem) => {
                    notices.push(match &problem {
                        Some(problem) => describe_trouble(&self.plan.tracks[number], problem),
                        None => format!("{track} is well again."),
                    });
                    self.problems[number] = problem;
                }
            }
        }
        notices
    }
}

/// An address with no password or query, which may be secrets.
fn shown(url: &Url) -> String {
    format!("{}{}", url.origin().ascii_serialization(), url.path())
}

fn describe_trouble(track: &Url, problem: &Problem) -> String {
    format!("Trouble with {}: {problem}.", shown(track))
}

fn describe(plan: &Plan) -> String {
    let rates = plan.variants.iter().filter(|it| it.bandwidth > 0);
    let rates: Vec<_> = rates.map(|it| (it.bandwidth / 1000).to_string()).collect();
    match rates.len() {
        0 => "one rendition".into(),
        1 => format!("one rendition of {} kbit/s", rates[0]),
        _ => format!("renditions of {} kbit/s", rates.join(", ")),
    }
}
