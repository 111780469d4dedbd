//! Both origins lease old video on one edge, so each asks the other what it has granted. See journal 1442.

use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_node::http_client::Poller;
use swarmcast_node::http_client::probe::{self, Call};
use swarmcast_proto::{Rate, SigningKey};

use super::Refusal;
use super::budget::RewindBudget;
use crate::on_demand::OnDemand;
use crate::{Egress, Seal, clock};

const INTERVAL: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REPLY_BYTES: usize = 1_024;
/// What a call costs the caller beside its address.
const CALL_BYTES: usize = 400;

pub struct Partner(Arc<Shared>);

struct Shared {
    /// Plain HTTP, and then whatever viewers would use. All that crosses is sealed.
    urls: Mutex<Vec<String>>,
    seal: Seal,
    budget: RewindBudget,
    egress: Egress,
    thread: OnDemand,
}

impl Partner {
    /// The origin at `server`, which has the stream with this `key` at `path`.
    pub fn new(
        (server, path): (String, String),
        key: &SigningKey,
        budget: RewindBudget,
        egress: Egress,
    ) -> Self {
        budget.expect_partner();
        let servers = [format!("http://{server}"), probe::origin_url(&server)];
        let mut urls = Vec::from(servers.map(|server| format!("{server}{path}/rewind/granted")));
        urls.dedup();
        let seal = Seal(blake3::derive_key("swarmcast granted", &key.sign(b"granted")));
        Self(Arc::new(Shared {
            urls: urls.into(),
            seal,
            budget,
            egress,
            thread: OnDemand::default(),
        }))
    }

    pub fn keep_asking(&self) {
        let shared = Arc::downgrade(&self.0);
        if self.0.budget.has_edge() {
            self.0.thread.want("rewind-partner", move || run(&shared));
        }
    }

    /// The reply is what old video has of the edge here, in bytes a second.
    pub fn answer(&self, query: &str) -> Result<Vec<u8>, Refusal> {
        let Shared { seal, budget, .. } = &*self.0;
        let sealed = hex::decode(query).map_err(|_| Refusal::Malformed)?;
        seal.open(&sealed, b"request").ok_or(Refusal::Malformed)?;
        let granted = budget.taken(clock::now()).as_bytes_per_sec();
        seal.close(granted.to_be_bytes().into(), Seal::id_of(&sealed)).map_err(|_| Refusal::Busy)
    }
}

fn run(shared: &Weak<Shared>) {
    let mut poller = Poller::default();
    while let Some(shared) = shared.upgrade() {
        if !shared.thread.is_wanted() {
            return shared.thread.note_end();
        }
        match shared.ask(&mut poller) {
            Some(granted) => shared.budget.note_partner(clock::now(), granted),
            None => shared.urls.lock().rotate_left(1),
        }
        drop(shared);
        thread::sleep(INTERVAL);
    }
}

impl Shared {
    fn ask(&self, poller: &mut Poller) -> Option<Rate> {
        let sealed = self.seal.close(Vec::new(), b"request").ok()?;
        let url = &format!("{}?{}", self.urls.lock()[0], hex::encode(&sealed));
        self.egress.charge_datagram(
            clock::now(),
            (Ipv4Addr::UNSPECIFIED, 0).into(),
            url.len() + CALL_BYTES,
        );
        let (timeout, max_reply_bytes) = (TIMEOUT, MAX_REPLY_BYTES);
        let call = Call {
            method: "GET",
            url,
            authorization: None,
            body: Vec::new(),
            timeout,
            max_reply_bytes,
        };
        let reply = self.seal.open(&poller.send(call).ok()?.body, Seal::id_of(&sealed))?;
        Some(Rate::bytes_per_sec(u64::from_be_bytes(reply.try_into().ok()?)))
    }
}
