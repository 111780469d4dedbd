//! Two origins tell each other the settings that they must share, so that no takeover is the first sign
//! of a difference. See journal 7500.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use swarmcast_node::Egress;
use swarmcast_proto::{IssuerKey, SigningKey};
use swarmcast_server::monitor::Warning;
use swarmcast_store::durable::{self, LoadError, Readers};

use super::calls::{Callee, Channel};
use super::sellers::{Seat, Sellers};
use crate::directory::{Line, line_to};

pub const PATH: &str = "/api/settings";
const FILE: &str = "sellers.json";
const INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What an origin has been configured with.
#[derive(Clone, Default, PartialEq)]
pub struct Shared {
    /// Each option's name, and its value as text.
    pub options: BTreeMap<String, String>,
    /// `None` on a free stream, whose empty list drops no seller.
    pub issuers: Option<Vec<IssuerKey>>,
}

/// What one origin tells the other.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Statement {
    options: BTreeMap<String, String>,
    sellers: Sellers,
    /// It needs no tickets, so it has no list to judge the other's by.
    is_free: bool,
}

#[derive(Default)]
struct State {
    ours: Statement,
    /// From the last reply. A call may be a recording, so that is not believed.
    theirs: Option<Statement>,
    /// What the other origin is known to have had from us, unless a call has since cast doubt on either.
    told: Option<Statement>,
    save_fault: Option<String>,
}

pub struct Agreement {
    channel: Channel,
    state: Mutex<State>,
    has_news: AtomicBool,
}

impl Agreement {
    /// Keeps in touch with the origin at this `other` address until the process ends.
    pub fn start(
        (data, shared): (&Path, Shared),
        seat: Seat,
        key: &SigningKey,
        egress: &Egress,
    ) -> Result<Arc<Self>> {
        let path = data.join(FILE);
        let mut saved = match durable::load(&path, |bytes| serde_json::from_slice(bytes).ok()) {
            Err(error @ LoadError::Damaged(_)) => {
                tracing::warn!("The other origin will say which sellers were dropped: {error}");
                None
            }
            saved => saved?,
        };
        let line = line_to((seat.0.clone(), PATH), egress.clone());
        let agreement = Arc::new(Self::new(saved.clone(), shared, seat, key));
        let (caller, saver) = (agreement.clone(), agreement.clone());
        // Each has a thread, so that a stalled disk holds up no call, nor a lost partner the disk.
        thread::spawn(move || {
            loop {
                thread::sleep(if caller.exchange(&line) { INTERVAL } else { RETRY_INTERVAL });
            }
        });
        thread::spawn(move || {
            loop {
                thread::sleep(if saver.save(&path, &mut saved) {
                    INTERVAL
                } else {
                    RETRY_INTERVAL
                });
            }
        });
        Ok(agreement)
    }

    fn new(saved: Option<Sellers>, shared: Shared, seat: Seat, key: &SigningKey) -> Self {
        let sellers = match &shared.issuers {
            Some(listed) => Sellers::start_in(seat, saved, listed),
            None => saved.unwrap_or_default(),
        };
        let ours =
            Statement { options: shared.options, sellers, is_free: shared.issuers.is_none() };
        Self {
            channel: Channel::new(PATH, "settings", key),
            state: Mutex::new(State { ours, ..State::default() }),
            has_news: false.into(),
        }
    }

    /// This origin's settings have been edited.
    pub fn set(&self, shared: Shared) {
        let ours = &mut self.state.lock().ours;
        ours.options = shared.options;
        shared.issuers.inspect(|it| ours.sellers.list(it));
    }

    /// The sellers that both origins are to accept.
    pub fn sellers(&self) -> Vec<IssuerKey> {
        self.state.lock().ours.sellers.accepted()
    }

    /// Whether the other origin may have changed those since the last call.
    pub fn take_news(&self) -> bool {
        self.has_news.swap(false, Ordering::Relaxed)
    }

    /// Whether the other origin was last known to have this flag.
    pub fn partner_has(&self, flag: &str) -> bool {
        let state = self.state.lock();
        state.theirs.as_ref().and_then(|it| it.options.get(flag)).is_some_and(|it| it == "true")
    }

    /// `is_paid` says whether this origin has any use for sellers.
    pub fn warning(&self, is_paid: bool) -> Option<Warning> {
        let State { ours, theirs, save_fault, .. } = &*self.state.lock();
        // An option that one of them does not know of is another release's.
        let differing = theirs.iter().flat_map(|it| &it.options).filter_map(|(name, theirs)| {
            ours.options.get(name).filter(|&it| it != theirs).map(|_| &name[..])
        });
        let differing = Vec::from_iter(differing).join(", ");
        let mut sentences = Vec::from_iter((!differing.is_empty()).then(|| {
            format!("The two origins differ in {differing}, which a takeover would change. Give both the same.")
        }));
        sentences.extend(ours.sellers.differences().into_iter().filter(|_| is_paid));
        sentences.extend(save_fault.clone());
        (!sentences.is_empty())
            .then(|| Warning { code: "settings_differ", text: sentences.join(" ") })
    }

    /// Calls the other origin if either may lack something. Returns false if that failed.
    fn exchange(&self, line: &Line) -> bool {
        let mut state = self.state.lock();
        let ours = state.ours.clone();
        if state.told.replace(ours.clone()).as_ref() == Some(&ours) {
            return true;
        }
        drop(state);
        let reply = self.channel.call::<Statement>(line, &ours);
        let mut state = self.state.lock();
        let Ok(theirs) = reply else {
            state.told = None;
            return false;
        };
        if state.ours.is_free || theirs.is_free {
            state.ours.sellers.merge(&theirs.sellers);
        } else {
            state.ours.sellers.meet(&theirs.sellers);
        }
        state.theirs = Some(theirs);
        self.has_news.store(true, Ordering::Relaxed);
        true
    }

    /// Saves the sellers unless they are those last `saved`. Returns false if that failed.
    fn save(&self, path: &Path, saved: &mut Option<Sellers>) -> bool {
        let sellers = self.state.lock().ours.sellers.clone();
        if sellers.is_empty() || saved.as_ref() == Some(&sellers) {
            return true;
        }
        let bytes = serde_json::to_vec_pretty(&sellers).expect("its keys are strings");
        let fault = durable::replace(path, &bytes, Readers::Anyone).err().map(|error| {
            format!(
                "A restart would forget which sellers were dropped: {}: {error}.",
                path.display()
            )
        });
        *saved = fault.is_none().then_some(sellers);
        self.state.lock().save_fault = fault;
        saved.is_some()
    }
}

impl Callee for Agreement {
    fn channel(&self) -> &Channel {
        &self.channel
    }

    fn answer(&self, request: &[u8]) -> Result<Vec<u8>> {
        self.channel.answer(request, |theirs: Statement| {
            let mut state = self.state.lock();
            state.ours.sellers.merge(&theirs.sellers);
            if state.theirs.as_ref() != Some(&theirs) {
                state.told = None;
            }
            self.has_news.store(true, Ordering::Relaxed);
            state.ours.clone()
        })
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    const SHOP: IssuerKey = IssuerKey([1; 32]);

    fn shared(hls: bool, issuers: &[IssuerKey]) -> Shared {
        Shared { options: [("hls".into(), hls.to_string())].into(), issuers: Some(issuers.into()) }
    }

    fn start(shared: Shared, is_standby: bool) -> Arc<Agreement> {
        let seat = ("other".into(), is_standby);
        Arc::new(Agreement::new(None, shared, seat, &SigningKey::from_bytes(&[1; 32])))
    }

    /// Lets both call until neither has more to say.
    fn settle(both: [&Arc<Agreement>; 2]) {
        for [caller, callee] in [both, [both[1], both[0]]].repeat(4) {
            let callee = callee.clone();
            let line: Line = Box::new(move |_, call, _| callee.answer(call));
            assert!(caller.exchange(&line));
        }
        let down: Line = Box::new(|_, _, _| Err(anyhow!("down")));
        assert!(both.iter().all(|it| it.exchange(&down)), "they go on calling");
    }

    #[test]
    fn both_warn_of_an_unlike_option_until_one_is_restarted_with_the_same() {
        let first = start(shared(true, &[]), false);
        let standby = start(shared(false, &[]), true);
        settle([&first, &standby]);
        for origin in [&first, &standby] {
            assert!(origin.warning(true).unwrap().text.contains("differ in hls,"));
        }
        assert!(standby.partner_has("hls") && !first.partner_has("hls"));
        let standby = start(shared(true, &[]), true);
        settle([&first, &standby]);
        assert_eq!([first.warning(true), standby.warning(true)], [None, None]);
    }

    #[test]
    fn a_standby_that_has_met_only_a_free_origin_accepts_its_own_sellers() {
        let standby = start(shared(true, &[SHOP]), true);
        settle([&start(Shared::default(), false), &standby]);
        assert_eq!(standby.sellers(), [SHOP]);
        settle([&start(shared(true, &[]), false), &standby]);
        assert_eq!(standby.sellers(), []);
    }

    #[test]
    fn a_seller_dropped_on_air_is_dropped_at_the_other_and_on_its_disk() {
        let [first, standby] = [false, true].map(|it| start(shared(true, &[SHOP]), it));
        settle([&first, &standby]);
        assert_eq!(standby.sellers(), [SHOP]);
        first.set(shared(true, &[]));
        settle([&first, &standby]);
        assert!(standby.take_news() && standby.sellers().is_empty());

        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(standby.save(file.path(), &mut None));
        let saved = serde_json::from_slice(&std::fs::read(file.path()).unwrap()).unwrap();
        assert_eq!(Sellers::start(Some(saved), &[SHOP], true).accepted(), []);
    }
}
