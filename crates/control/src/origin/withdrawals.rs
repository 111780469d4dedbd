//! Keeps two origins' withdrawn trackers' keys alike. See journal 1750.
//!
//! A disk may be old or empty, so an origin accepts no key until it has the other's list, or its
//! own from the machine's memory, or the operator's word.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use swarmcast_node::Egress;
use swarmcast_proto::SigningKey;

use super::calls::{Callee, Channel};
use super::trackers::Withdrawn;
use crate::directory::{Line, line_to};
use crate::survivor::SurvivorCopy;
use crate::tracker_key::{self, CARRY_ON};

const PATH: &str = "/api/withdrawn";
const INTERVAL: Duration = Duration::from_millis(500);

type Ids = BTreeSet<u32>;

#[derive(Default)]
struct State {
    ids: Arc<Ids>,
    /// What the other origin last said that it has.
    theirs: Option<Ids>,
    has_caught_up: bool,
    /// Why the last call failed.
    fault: Option<String>,
}

pub struct Withdrawals {
    data: PathBuf,
    /// The other origin's `HOST:PORT`.
    other: String,
    channel: Channel,
    memory: Mutex<SurvivorCopy<Ids>>,
    /// An earlier run had caught up, and left what it knew in memory.
    remembers: bool,
    state: Mutex<State>,
}

impl Withdrawals {
    /// No key can have been withdrawn yet if the stream's own `key` `is_new`.
    pub fn new(data: &Path, other: String, key: &SigningKey, is_new: bool) -> Result<Arc<Self>> {
        let secret = blake3::derive_key("swarmcast withdrawals copy", &key.sign(b"withdrawals"));
        let mut memory = SurvivorCopy::of(data, &hex::encode(secret));
        memory.identify(&secret, other.as_bytes());
        let remembered: Option<Ids> = memory.read().context("cannot read the machine's memory")?;
        // The operator's word is good only for the run that it was given to.
        if data.join(CARRY_ON).try_exists()? {
            fs::remove_file(data.join(CARRY_ON))?;
        }
        Ok(Arc::new(Self {
            data: data.into(),
            other,
            channel: Channel::new(PATH, "withdrawals", key),
            memory: memory.into(),
            remembers: remembered.is_some(),
            state: Mutex::new(State {
                ids: remembered.unwrap_or_default().into(),
                has_caught_up: is_new,
                ..State::default()
            }),
        }))
    }

    /// Calls the other origin whenever that may lack something.
    pub fn keep_in_touch(self: Arc<Self>, egress: &Egress) {
        let line = line_to((self.other.clone(), PATH), egress.clone());
        thread::spawn(move || {
            loop {
                self.exchange(&line);
                thread::sleep(INTERVAL);
            }
        });
    }

    /// All that are known. It also saves them, so it may wait for the disk.
    pub fn gather(&self) -> Withdrawn {
        let Withdrawn { ids: saved, trouble, .. } = Withdrawn::in_folder(&self.data);
        self.learn(&saved);
        let is_told = fs::remove_file(self.data.join(CARRY_ON)).is_ok();
        let mut state = self.state.lock();
        state.has_caught_up |= is_told;
        let (is_whole, fault) = (state.has_caught_up, state.fault.clone());
        let ids = state.ids.clone();
        drop(state);
        if is_whole {
            self.memory.lock().keep(ids.clone());
        }
        if trouble.is_none() && !ids.is_subset(&saved) {
            // If the disk fails they hold here all the same, and the next call tries again.
            let _ = tracker_key::save_learnt(&self.data, &ids);
        }
        Withdrawn { ids: Ids::clone(&ids), trouble, is_catching_up: !is_whole, unheard: fault }
    }

    /// Returns all that are known.
    fn learn(&self, ids: &Ids) -> Arc<Ids> {
        let known = &mut self.state.lock().ids;
        if !ids.is_subset(known) {
            Arc::make_mut(known).extend(ids);
        }
        known.clone()
    }

    fn exchange(&self, line: &Line) {
        let ours = self.state.lock().ids.clone();
        if self.state.lock().theirs.as_ref() == Some(&ours) {
            return;
        }
        let theirs = self.channel.call(line, &*ours).inspect(|it| _ = self.learn(it));
        let state = &mut *self.state.lock();
        state.has_caught_up |= theirs.is_ok() || self.remembers;
        state.fault = theirs.as_ref().err().map(|error| format!("{}: {error:#}", self.other));
        state.theirs = theirs.ok();
    }
}

impl Callee for Withdrawals {
    fn channel(&self) -> &Channel {
        &self.channel
    }

    /// A call may be a recording, so it lets only the caller catch up.
    fn answer(&self, request: &[u8]) -> Result<Vec<u8>> {
        self.channel.answer(request, |theirs| Ids::clone(&self.learn(&theirs)))
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    fn start(data: &Path) -> Arc<Withdrawals> {
        Withdrawals::new(data, "other".into(), &SigningKey::from_bytes(&[1; 32]), false).unwrap()
    }

    /// The keys that it refuses after one call, or `None` if it refuses them all.
    fn refused(origin: &Withdrawals, other: Option<Arc<Withdrawals>>) -> Option<Vec<u32>> {
        let line: Line =
            Box::new(move |_, call, _| other.as_ref().ok_or(anyhow!("down"))?.answer(call));
        origin.exchange(&line);
        Some(origin.gather()).filter(|it| !it.is_catching_up).map(|it| Vec::from_iter(it.ids))
    }

    #[test]
    fn an_origin_on_an_empty_disk_accepts_no_key_until_it_has_caught_up() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [a, b] = folders.each_ref().map(|it| it.path());
        let lose_disk = || fs::remove_dir_all(a).and_then(|()| fs::create_dir(a)).unwrap();
        tracker_key::withdraw(b, 7).unwrap();
        let other = start(b);
        other.gather();
        fs::write(a.join(CARRY_ON), "").unwrap();
        let origin = start(a);
        assert_eq!(refused(&origin, None), None);
        assert_eq!(refused(&origin, Some(other)), Some(vec![7]));
        assert_eq!(tracker_key::withdrawn(a).unwrap(), [7].into());
        assert!(!a.join("withdrawn-trackers").exists(), "that file is the operator's");

        lose_disk();
        assert_eq!(refused(&start(a), None), Some(vec![7]));

        lose_disk();
        origin.memory.lock().clear().unwrap();
        let rebooted = start(a);
        assert_eq!(refused(&rebooted, None), None);
        fs::write(a.join(CARRY_ON), "").unwrap();
        assert_eq!(refused(&rebooted, None), Some(vec![]));
        rebooted.memory.lock().clear().unwrap();
    }
}
