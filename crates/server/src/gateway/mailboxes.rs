//! How any thread gives a datagram to the one that serves a browser's request.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Poll, Waker, ready};

use parking_lot::{Mutex, MutexGuard};
use swarmcast_node::{SignalQuota, clock};
use swarmcast_proto::webrtc::{Mailbox, Reply};
use swarmcast_proto::{Instant, TimeDelta};

use super::inbox::Sender;

/// The table is in so many parts that two threads seldom want the same.
const STRIPES: usize = 256;
/// Beyond this many, the oldest mailbox that has no reader goes early.
const MAX_LINGERING: usize = 1 << 16;
/// A tab earns a place among those who are watching for one datagram in each such time, and may
/// save up a few. That covers renewals and reports, but neither a join nor a flood.
const ROUTINE_INTERVAL: TimeDelta = TimeDelta::millis(250);
const ROUTINE_BURST: i64 = 8;

/// What a gateway keeps of one tab. It leaves the table when nobody holds it any more.
pub(super) struct Tab {
    /// Its stand-in address, and its real one.
    pub address: SocketAddr,
    pub caller: IpAddr,
    pub quota: Mutex<SignalQuota>,
    /// TCP's round trip, once the kernel has been asked.
    pub rtt: OnceLock<Option<TimeDelta>>,
    state: Mutex<State>,
    table: Arc<Stripes>,
}

struct State {
    mailbox: Mailbox,
    /// Only the latest reader is given anything.
    reader: u64,
    presence: Presence,
    is_by_socket: bool,
    waker: Option<Waker>,
    routine_until: Instant,
    has_shown_ticket: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    /// A request of its own awaits a reply.
    Waiting,
    /// The last has had one.
    Answered,
    /// It closed its connection before that, as a page does that is being left.
    Gone,
}

/// How long a reply may wait.
pub(super) struct Wait {
    /// For anything to say.
    pub hold: TimeDelta,
    /// See [`Mailbox::gather`].
    pub gather: TimeDelta,
}

/// One request's turn at a tab's mailbox.
pub(super) struct Reader<'a> {
    tab: &'a Tab,
    number: u64,
}

impl Tab {
    /// The reader is woken only if the `change` makes its reply due sooner, or it is a socket's.
    fn update(&self, change: impl FnOnce(&mut Mailbox)) {
        let mut state = self.state.lock();
        let before = state.mailbox.due();
        change(&mut state.mailbox);
        let waker = (state.is_by_socket || state.mailbox.due() < before)
            .then(|| state.waker.take())
            .flatten();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    pub fn push(&self, datagram: &[u8]) {
        self.update(|it| it.push(clock::now(), datagram));
    }

    /// See [`Mailbox::on_handled`].
    pub fn on_handled(&self) {
        self.update(Mailbox::on_handled);
    }

    /// The queue that so many datagrams of its own are to wait in.
    pub fn as_sender(&self, now: Instant, count: usize) -> Sender {
        let mut state = self.state.lock();
        let until = state.routine_until.max(now) + ROUTINE_INTERVAL * count as i64;
        if until > now + ROUTINE_INTERVAL * ROUTINE_BURST {
            return Sender::Joining;
        }
        state.routine_until = until;
        Sender::Watching
    }

    /// Runs `open_ticket` until it has found one. That costs less than a TLS handshake, and the role rations the rest.
    pub fn prepare_once(&self, open_ticket: impl FnOnce() -> bool) {
        if !self.state.lock().has_shown_ticket && open_ticket() {
            self.state.lock().has_shown_ticket = true;
        }
    }

    /// Whether a request waits for what is pushed.
    pub fn is_read(&self) -> bool {
        self.state.lock().presence == Presence::Waiting
    }

    /// A POST has come with these `datagrams`.
    pub fn on_post(&self, now: Instant, wait: Wait, datagrams: &[Vec<u8>]) -> Reader<'_> {
        self.replace_reader(|state| {
            (state.is_by_socket, state.mailbox.gather) = (false, wait.gather);
            state.mailbox.on_post(now, wait.hold, datagrams);
        })
    }

    /// A WebSocket has opened.
    pub fn on_socket(&self) -> Reader<'_> {
        self.replace_reader(|state| state.is_by_socket = true)
    }

    /// Any earlier one ends at once.
    fn replace_reader(&self, change: impl FnOnce(&mut State)) -> Reader<'_> {
        let mut state = self.state.lock();
        change(&mut state);
        (state.reader, state.presence) = (state.reader + 1, Presence::Waiting);
        state.waker.take().into_iter().for_each(Waker::wake);
        Reader { tab: self, number: state.reader }
    }
}

impl Drop for Reader<'_> {
    fn drop(&mut self) {
        let mut state = self.tab.state.lock();
        if state.reader == self.number && state.presence == Presence::Waiting {
            (state.presence, state.waker) = (Presence::Gone, None);
        }
    }
}

impl Reader<'_> {
    /// Waits for any datagrams, as a reply's body. `None` if another reader has taken this one's place.
    pub async fn next(&self) -> Option<Vec<u8>> {
        poll_fn(|context| {
            let mut state = self.tab.state.lock();
            if state.reader != self.number {
                return Poll::Ready(None);
            }
            let Reply { body, .. } = state.mailbox.take(clock::now());
            state.waker = body.is_empty().then(|| context.waker().clone());
            if body.is_empty() { Poll::Pending } else { Poll::Ready(Some(body)) }
        })
        .await
    }

    /// Waits until the reply is due. `None` if another reader has taken this one's place.
    pub async fn reply(self) -> Option<Reply> {
        let mut timer = pin!(tokio::time::sleep(std::time::Duration::ZERO));
        poll_fn(|context| {
            loop {
                let (now, mut state) = (clock::now(), self.tab.state.lock());
                let due = state.mailbox.due();
                if state.reader != self.number {
                    return Poll::Ready(None);
                } else if due <= now {
                    (state.presence, state.waker) = (Presence::Answered, None);
                    return Poll::Ready(Some(state.mailbox.take(now)));
                }
                state.waker = Some(context.waker().clone());
                drop(state);
                timer.as_mut().reset(tokio::time::Instant::now() + clock::until(due));
                ready!(timer.as_mut().poll(context));
            }
        })
        .await
    }
}

impl Drop for Tab {
    fn drop(&mut self) {
        let mut stripe = self.table.of(self.address);
        // The tab may have called again already.
        if stripe.get(&self.address).is_some_and(|it| it.strong_count() == 0) {
            stripe.remove(&self.address);
        }
    }
}

type Stripe = HashMap<SocketAddr, Weak<Tab>>;

struct Stripes([Mutex<Stripe>; STRIPES]);

impl Stripes {
    fn of(&self, tab: SocketAddr) -> MutexGuard<'_, Stripe> {
        // A tab's address ends in a hash.
        let IpAddr::V6(ip) = tab.ip() else { return self.0[0].lock() };
        self.0[ip.to_bits() as usize % STRIPES].lock()
    }
}

/// One stream's tabs, by their stand-in addresses.
pub(super) struct Mailboxes {
    table: Arc<Stripes>,
    /// Each with the time until which it is held, soonest first.
    lingering: Mutex<VecDeque<(Instant, Arc<Tab>)>>,
}

impl Default for Mailboxes {
    fn default() -> Self {
        let table = Arc::new(Stripes(std::array::from_fn(|_| Mutex::default())));
        Self { table, lingering: Mutex::default() }
    }
}

impl Mailboxes {
    pub fn get(&self, address: SocketAddr) -> Option<Arc<Tab>> {
        let tab = self.table.of(address).get(&address)?.upgrade();
        tab.filter(|it| it.state.lock().presence != Presence::Gone)
    }

    /// The tab at `address`, which is new unless somebody holds it.
    pub fn open(&self, now: Instant, address: SocketAddr, caller: IpAddr) -> Arc<Tab> {
        let mut stripe = self.table.of(address);
        let entry = stripe.entry(address).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let state = Mutex::new(State {
                mailbox: Mailbox::default(),
                reader: 0,
                presence: Presence::Answered,
                is_by_socket: false,
                waker: None,
                routine_until: now + ROUTINE_INTERVAL * ROUTINE_BURST,
                has_shown_ticket: false,
            });
            let (quota, table) = (Mutex::default(), self.table.clone());
            let tab = Arc::new(Tab { address, caller, quota, rtt: OnceLock::new(), state, table });
            *entry = Arc::downgrade(&tab);
            tab
        })
    }

    /// Holds a `tab` for its next request.
    pub fn linger(&self, now: Instant, tab: Arc<Tab>) {
        let mut lingering = self.lingering.lock();
        let excess = (lingering.len() + 1).saturating_sub(MAX_LINGERING);
        lingering.drain(..excess);
        lingering.push_back((now + Mailbox::LINGER, tab));
    }

    /// Lets go of those whose time is up.
    pub fn sweep(&self, now: Instant) {
        let mut lingering = self.lingering.lock();
        let over = lingering.partition_point(|(until, _)| *until <= now);
        lingering.drain(..over);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(number: u8) -> SocketAddr {
        ([64, 0, number, 1], 1).into()
    }

    #[test]
    fn a_flood_spends_no_other_tabs_quota_and_a_new_request_does_not_renew_it() {
        let all = Mailboxes::default();
        let open = |tab| all.open(Instant::ZERO, host(tab), host(9).ip());
        let flood = |tab| {
            let tab = all.get(host(tab)).unwrap();
            (0..1_000).filter(|_| tab.quota.lock().admit(Instant::ZERO, host(7), None)).count()
        };
        let _tabs = [1, 2].map(open);
        assert_eq!([1, 2].map(flood), [48, 48]);
        let _again = open(1);
        assert_eq!(flood(1), 0);
    }

    #[test]
    fn a_tab_is_kept_between_its_requests_unless_it_walks_away_from_one() {
        let (all, now) = (Mailboxes::default(), Instant::ZERO);
        let open = |number| all.open(now, host(number), host(9).ip());
        [1, 2].into_iter().for_each(|it| all.linger(now, open(it)));
        let wait = Wait { hold: TimeDelta::secs(9), gather: TimeDelta::ZERO };
        drop(open(2).on_post(now, wait, &[]));
        assert_eq!([1, 2].map(|it| all.get(host(it)).is_some()), [true, false]);
        all.sweep(now + Mailbox::LINGER);
        assert!(all.table.0.iter().all(|stripe| stripe.lock().is_empty()));
    }
}
