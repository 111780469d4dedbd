//! The sending half of a node, the same for the origin and for viewers.
//!
//! Children lease lanes, on which each generation is pushed as it comes in, and pull what they
//! still lack once it is verified. Repairs and rescues go first, then pushes, then large pulls.

mod children;
mod hush;
mod ledger;
mod outflow;
mod pacer;
mod pulls;
mod requests;
mod stock;
mod train;
mod waves;

use swarmcast_codec::Digest;

use self::children::{Child, Children, Welcome};
use self::ledger::Ledger;
use self::outflow::Outflow;
pub(crate) use self::stock::{Mix, Stock};
use self::train::Trains;
use crate::cadence::Cadence;
use crate::generation::MAX_BLOCK_LEN;
use crate::range::Range;
use crate::ticket::Door;
use crate::tuning::{BROAD_HOLD, ORIGIN_RESERVE, VIEWER_LOAD};
use crate::webrtc::is_tab;
use crate::window::Window;
use crate::wire::{Down, DownBody, Farewell, Report, Shown, Status, Up};
use crate::{Instant, Lanes, LinkId, Manifest, Net, Rate, Span};

pub(crate) struct Supply {
    children: Children,
    pub outflow: Outflow,
    trains: Trains,
    /// Packets a second of one stream.
    stream_pps: f32,
    /// Checks passes: at the origin, and at every viewer of a paid stream.
    pub door: Option<Box<Door>>,
}

impl Supply {
    pub fn new(lanes_a_range: usize, seed: [u8; 32], now: Instant) -> Self {
        Self {
            children: Children::new(lanes_a_range),
            outflow: Outflow::new(seed, now),
            trains: Trains::default(),
            stream_pps: 0.0,
            door: None,
        }
    }

    /// Makes it the origin's.
    pub fn of_origin(mut self) -> Self {
        self.children.ledger.of_origin = true;
        self
    }

    pub fn children(&self) -> usize {
        self.children.ledger.children as usize
    }

    /// Those of them that have not fallen silent.
    pub fn heard_children(&self, now: Instant) -> usize {
        self.children.iter().filter(|child| now < child.quiet_at).count()
    }

    /// The uplink, in lanes.
    pub fn capacity(&self) -> f32 {
        self.children.ledger.capacity / self.leasable()
    }

    /// The share of the uplink that leases are reckoned against.
    fn leasable(&self) -> f32 {
        if self.children.ledger.of_origin { 1.0 - ORIGIN_RESERVE } else { 1.0 }
    }

    /// The most lanes that it will lease.
    pub fn lanes(&self) -> u32 {
        (self.children.ledger.capacity * VIEWER_LOAD) as u32
    }

    pub fn leased(&self) -> u32 {
        self.children.ledger.leased
    }

    /// Whether generation `seq` would go out on at least half of the leased lanes.
    pub fn is_wanted(&self, now: Instant, seq: u32) -> bool {
        let epoch = self.outflow.status().epoch;
        let waiting = self.children.iter().filter(|child| child.awaits(now, epoch, seq));
        2 * waiting.map(|child| u32::from(child.lanes.count())).sum::<u32>() >= self.leased()
    }

    /// Lanes that a newcomer could lease.
    pub fn room(&self) -> u32 {
        self.children.ledger.room(self.children.ledger.newcomer_load())
    }

    /// Among tabs, more of the uplink is kept from newcomers.
    pub fn set_among_tabs(&mut self, among_tabs: bool) {
        self.children.ledger.among_tabs = among_tabs;
    }

    /// The child with the poorest uplink, and that uplink in lanes. It is never a relay, nor quiet.
    pub fn weakest(&self, now: Instant) -> Option<(LinkId, u16)> {
        self.children
            .iter()
            .filter(|child| child.welcome != Welcome::Relay && now < child.quiet_at)
            .map(|child| (child.link, child.strength))
            .min_by_key(|&(_, strength)| strength)
    }

    pub fn next_timer(&self) -> Instant {
        self.outflow.next_timer().min(self.trains.next_end())
    }

    /// Sets what may be leased, and how fast it is sent.
    pub fn set_uplink(&mut self, capacity: Rate, pace: Rate, bitrate: Rate) {
        self.children.ledger.capacity =
            capacity.ratio(Lanes::price(bitrate)) as f32 * self.leasable();
        self.children.ledger.cadence = Cadence::of(bitrate);
        self.stream_pps = bitrate.as_bytes_per_sec() as f32 / MAX_BLOCK_LEN as f32;
        self.outflow.set_pace(pace);
    }

    pub fn add(&mut self, now: Instant, link: LinkId, net: &impl Net) {
        if !self.door.as_mut().is_some_and(|door| door.holds(now, link)) {
            self.children.add(now, link, Range::of(net.address(link)));
        }
    }

    /// Makes a child of a link whose pass is good, and closes one whose pass is not.
    #[cold]
    fn on_pass(&mut self, now: Instant, link: LinkId, shown: &Shown, net: &mut impl Net) {
        if self.door.as_mut().is_some_and(|door| !door.check(now, link, shown, net)) {
            return self.dismiss(now, link, net);
        }
        if self.children.get_mut(link).is_none() {
            self.children.add(now, link, Range::of(net.address(link)));
        }
        if self.door.as_ref().is_some_and(|door| door.is_relay(link)) {
            self.children.promote(link);
        }
    }

    /// Forgets a child whose link has closed.
    pub fn remove(&mut self, link: LinkId) {
        self.children.remove(link);
        self.door.iter_mut().for_each(|door| door.forget(link));
        self.trains.forget(link);
    }

    pub fn dismiss(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.say(now, link, DownBody::Bye(Farewell::Surplus), net);
        self.remove(link);
        net.close(link);
    }

    pub fn dismiss_all(&mut self, now: Instant, net: &mut impl Net) {
        self.children.select(|_| true).into_iter().for_each(|link| self.dismiss(now, link, net));
    }

    /// Drops what belonged to the last epoch, and tells every child of the new one.
    pub fn begin_epoch(&mut self, now: Instant, first: &Manifest, net: &mut impl Net) {
        self.outflow.begin_epoch(now, first.id.epoch);
        self.pass_on(now, first, Lanes::ALL, net);
    }

    /// Sends a new manifest to the children that lease any of `lanes`.
    pub fn pass_on(&mut self, now: Instant, manifest: &Manifest, lanes: Lanes, net: &mut impl Net) {
        for link in
            self.children.select(|child| child.lanes & lanes != Lanes::NONE && now < child.quiet_at)
        {
            self.say(now, link, DownBody::Manifests(vec![manifest.clone()]), net);
        }
    }

    /// Starts to push a generation, of which something has just arrived.
    pub fn start_wave(&mut self, now: Instant, seq: u32, blocks: usize, window: &Window) {
        let broad = window.newest().is_some_and(|newest| newest.broad);
        let hold = self.children.ledger.cadence.hold.scaled(if broad { BROAD_HOLD } else { 1.0 });
        self.outflow.start_wave(now + hold, seq, blocks);
    }

    /// A generation has been verified. Children that get no pushes to learn it from are told.
    pub fn on_verified(&mut self, now: Instant, seq: u32, stock: &impl Stock, net: &mut impl Net) {
        self.outflow.on_progress(now, seq, stock);
        self.outflow.refresh_have(stock.window());
        if self.children.ledger.of_origin {
            return;
        }
        let Status { wary, epoch, .. } = self.outflow.status();
        for link in
            self.children.select(|child| (wary > 0 || child.wary) && child.awaits(now, epoch, seq))
        {
            self.say(now, link, DownBody::Bare, net);
        }
    }

    /// Handles the messages that any supplier treats alike. `false` if `link` is not a child's.
    pub fn on_message(
        &mut self,
        now: Instant,
        link: LinkId,
        up: &Up,
        stock: &impl Stock,
        net: &mut impl Net,
    ) -> bool {
        let window = stock.window();
        if let Up::Report(Report { pass: Some(shown), .. }) = up {
            self.on_pass(now, link, shown, net);
        }
        let Ledger { cadence, among_tabs, of_origin, .. } = self.children.ledger;
        // Every link of a tab is a channel, and a tab is always among tabs.
        let by_channel = !of_origin && (among_tabs || is_tab(net.address(link)));
        let quiet_at =
            now + if by_channel { cadence.of_channel_reports() } else { cadence }.quiet();
        let Some(child) = self.children.get_mut(link) else { return false };
        if child.welcome == Welcome::Excess {
            self.dismiss(now, link, net);
            return false;
        }
        child.quiet_at = quiet_at;
        match up {
            Up::Report(report) => self.on_report(now, link, report, stock, net),
            Up::Probe(probe) => self.trains.add(now, link, *probe),
            Up::Tune(tenths) => {
                self.on_tune(now, link, Span::millis(100) * i64::from(*tenths), window, net)
            }
            Up::Audit(seq, seed) => {
                let blocks = window.widen(*seq).and_then(|seq| window.generation(seq)?.blocks());
                if let Some((layout, blocks)) = blocks
                    && self.grant_favour(link)
                {
                    let digest = Box::new(Digest::of(layout.shape, blocks, seed));
                    self.say(now, link, DownBody::Digest(*seq, digest), net);
                }
            }
            Up::Bye(_) => {
                self.remove(link);
                net.close(link);
            }
            Up::Refer(..) | Up::Notice(_) | Up::Introduce(_) | Up::Newer(_) => {}
        }
        true
    }

    /// Whether a child's word on delay and loss is worth taking.
    pub fn believes(&mut self, link: LinkId) -> bool {
        self.children.get_mut(link).is_some_and(|child| !child.is_greedy())
    }

    /// Drops dead children, takes back what the uplink cannot carry, and keeps links alive.
    pub fn upkeep(&mut self, now: Instant, net: &mut impl Net) {
        let cadence = self.children.ledger.cadence;
        let pushed = self.children.refill(now, self.stream_pps, self.outflow.status().wary > 0);
        self.outflow.upkeep(now, self.capacity(), pushed, self.stream_pps);

        let grace = cadence.grace(self.children.ledger.of_origin);
        let silent = |child: &Child| now > child.quiet_at + grace;
        for link in self.children.select(|child| child.welcome == Welcome::Excess || silent(child))
        {
            self.remove(link);
            net.close(link);
        }
        for link in self.door.as_ref().map(|door| door.unwelcome(now)).unwrap_or_default() {
            self.dismiss(now, link, net);
        }
        for link in self.children.trim(now) {
            self.say(now, link, DownBody::Bare, net);
        }
        for link in self.children.select(|child| now - child.spoke >= cadence.keepalive) {
            self.say(now, link, DownBody::Bare, net);
        }
    }

    /// Sends what is due and the pacer allows.
    #[inline]
    pub fn pump(&mut self, now: Instant, stock: &impl Stock, net: &mut impl Net) {
        while let Some((link, timing)) = self.trains.pop_ended(now) {
            if let Some(timing) = timing {
                self.say(now, link, DownBody::Measured(timing), net);
            }
        }
        self.outflow.pump(now, &mut self.children, stock, net);
    }

    /// Sends a control message to every child.
    pub fn tell_all(&mut self, now: Instant, body: &DownBody, net: &mut impl Net) {
        for link in self.children.select(|child| now < child.quiet_at) {
            self.say(now, link, body.clone(), net);
        }
    }

    /// Sends a control message to a child, unpaced.
    pub fn say(&mut self, now: Instant, link: LinkId, body: DownBody, net: &mut impl Net) {
        if let Some(status) = self.outflow.status_for(now, link, &mut self.children) {
            net.send(link, &Down { status, body }.write(), 0);
        }
    }
}

#[cfg(test)]
mod tests;
