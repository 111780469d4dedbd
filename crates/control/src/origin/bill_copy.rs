//! Gives each of two origins the other's part of the bill, so that one lost disk loses none. See journal 3200.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use swarmcast_node::Egress;
use swarmcast_proto::SigningKey;

use super::calls::{Callee, Channel};
use crate::bill::{Ledger, Parts};
use crate::directory::{Line, line_to};

const PATH: &str = "/api/bill";
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Call {
    parts: Parts,
    /// The caller has just started, so the reply should have every part.
    wants_all: bool,
}

pub struct BillCopy {
    ledger: Ledger,
    channel: Channel,
}

impl BillCopy {
    /// Keeps in touch with the origin at this `other` address until the process ends.
    pub fn start(ledger: Ledger, other: String, key: &SigningKey, egress: &Egress) -> Arc<Self> {
        let copy = Arc::new(Self { ledger, channel: Channel::new(PATH, "bill", key) });
        let (caller, line) = (copy.clone(), line_to((other, PATH), egress.clone()));
        thread::spawn(move || caller.keep_in_touch(&line));
        copy
    }

    /// Whichever origin starts later leaves both with every part. After that only their own change.
    fn keep_in_touch(&self, line: &Line) {
        while !self.call(line, self.ledger.parts(), true) {
            thread::sleep(INTERVAL);
        }
        let mut told = Parts::default();
        loop {
            thread::sleep(INTERVAL);
            let news = self.ledger.news();
            if news != told && self.ledger.total().is_used() && self.call(line, news.clone(), false)
            {
                told = news;
            }
        }
    }

    /// Returns whether it was answered.
    fn call(&self, line: &Line, parts: Parts, wants_all: bool) -> bool {
        self.channel.call(line, &Call { parts, wants_all }).map(|it| self.ledger.learn(&it)).is_ok()
    }
}

impl Callee for BillCopy {
    fn channel(&self) -> &Channel {
        &self.channel
    }

    fn answer(&self, request: &[u8]) -> Result<Vec<u8>> {
        self.channel.answer(request, |Call { parts, wants_all }| {
            self.ledger.learn(&parts);
            if wants_all { self.ledger.parts() } else { Parts::default() }
        })
    }
}
