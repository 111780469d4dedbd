//! One parent on virtual time, with children that say what a test tells them to.

use swarmcast_codec::{Decoder, MAX_BLOCKS};

use crate::fixtures::*;
use crate::params::SenderParams;
use crate::sender::{GenerationSource, PartialGeneration, Sender};
use crate::stream::cache::GenerationCache;
use crate::tuning::TICK;
use crate::wire::{
    Downstream, DownstreamBody, PacketHeader, Pull, ReceiverReport, Status, TruncatedSeq, Upstream,
};
use crate::{ConnectionId, Instant, Lanes, TimeDelta};

pub const PARAMS: &SenderParams = &SenderParams::DEFAULT;
pub const SECOND: TimeDelta = TimeDelta::secs(1);

/// Generation 0 is verified. Generation 1 is there as far as a test has had it arrive.
struct Store {
    cache: GenerationCache,
    arriving: Option<Decoder>,
}

impl GenerationSource for Store {
    fn cache(&self) -> &GenerationCache {
        &self.cache
    }

    fn partial(&self, seq: u32) -> Option<PartialGeneration<'_>> {
        let decoder = self.arriving.as_ref().filter(|_| seq == 1)?;
        let layout = self.cache.generation(0)?.blocks()?.0;
        Some(PartialGeneration { layout, decoder, rows: ((1u64 << decoder.rank()) - 1) as u32 })
    }
}

pub struct Rig {
    pub now: Instant,
    pub sender: Sender,
    store: Store,
    pub net: Notepad,
    /// What each child says at every tick, until it falls silent.
    pub reports: Vec<Option<ReceiverReport>>,
    /// What they pull is said to be from before they tuned in.
    pub pulls_backlog: bool,
}

impl Rig {
    /// An uplink of `capacity` lanes, and children that ask for so many each, in turn.
    pub fn new(capacity: u16, bookings: &[u8]) -> Self {
        let (mut sender, mut net) = (Sender::new(PARAMS, [1; 32], at(0)), Notepad::default());
        let (mut cache, first) = (GenerationCache::new(MAX_DELAY), full_generation(0));
        sender.begin_epoch(at(0), first.manifest(), &mut net);
        verify(&mut cache, first);
        let store = Store { cache, arriving: None };
        let mut rig =
            Self { now: at(0), sender, store, net, reports: Vec::new(), pulls_backlog: false };
        rig.set_capacity(capacity);
        bookings.iter().for_each(|&lanes| rig.join(lanes, false));
        rig.run(TICK * 2);
        rig
    }

    pub fn set_capacity(&mut self, lanes: u16) {
        let rate = Lanes::price(BITRATE).scaled(lanes.into());
        self.sender.set_uplink(rate, rate, BITRATE);
    }

    pub fn join(&mut self, lanes: u8, newcomer: bool) {
        let (child, lanes) = (self.reports.len() as u16, Lanes::ALL.lowest(lanes));
        self.sender.add(self.now, ConnectionId(child), &mut self.net);
        self.reports.push(Some(ReceiverReport {
            epoch: EPOCH.tag(),
            lanes,
            newcomer,
            ..ReceiverReport::default()
        }));
        self.report(child, |_| {});
    }

    pub fn hear(&mut self, child: u16, up: &Upstream) {
        self.sender.on_message(self.now, ConnectionId(child), up, &self.store, &mut self.net);
    }

    pub fn report(&mut self, child: u16, change: impl FnOnce(&mut ReceiverReport)) {
        let Some(report) = &mut self.reports[usize::from(child)] else { return };
        change(report);
        let up = Upstream::Report(report.clone());
        report.pulls.clear();
        self.hear(child, &up);
    }

    pub fn pull(&mut self, child: u16, seq: u32, count: u8) {
        let pull = Pull {
            seq: TruncatedSeq::of(seq),
            count,
            manifest: false,
            backlog: self.pulls_backlog,
            request_id: 7,
        };
        self.report(child, |report| report.pulls.push(pull));
    }

    /// More of generation 1 arrives: its blocks up to `rank`.
    pub fn receive(&mut self, rank: usize) {
        let generation = full_generation(1);
        let (layout, blocks) = generation.blocks().unwrap();
        if self.store.arriving.is_none() {
            self.sender.start_push(self.now, 1, MAX_BLOCKS);
        }
        let decoder = self.store.arriving.get_or_insert_with(|| Decoder::new(layout.shape));
        for (index, block) in blocks.chunks(layout.block_len()).enumerate().take(rank) {
            decoder
                .absorb(&std::array::from_fn::<_, MAX_BLOCKS, _>(|at| (at == index).into()), block);
        }
        self.sender.scheduler.on_progress(self.now, 1, &self.store);
    }

    /// Generation `seq` is verified, all at once unless it was arriving.
    pub fn publish(&mut self, seq: u32) {
        if self.store.arriving.take().is_none() {
            self.sender.start_push(self.now, seq, MAX_BLOCKS);
        }
        verify(&mut self.store.cache, full_generation(seq));
        self.sender.on_verified(self.now, seq, &self.store, &mut self.net);
    }

    pub fn run(&mut self, span: TimeDelta) {
        for _ in 0..span.as_millis() {
            self.now += TimeDelta::millis(1);
            if self.now.as_micros() % TICK.as_micros() == 0 {
                (0..self.reports.len()).for_each(|child| self.report(child as u16, |_| {}));
                self.sender.tick(self.now, &mut self.net);
            }
            if self.sender.next_timer() <= self.now {
                self.sender.pump(self.now, &self.store, &mut self.net);
            }
        }
    }

    /// Sleeps through every timer for so long.
    pub fn wake_after(&mut self, span: TimeDelta) {
        self.now += span;
        self.sender.pump(self.now, &self.store, &mut self.net);
    }

    pub fn heard(&self) -> impl DoubleEndedIterator<Item = (u16, Downstream<'_>)> {
        self.net
            .messages
            .iter()
            .map(|(conn, message)| (conn.0, Downstream::parse(message).unwrap()))
    }

    pub fn status(&self, child: u16) -> Status {
        self.heard().rfind(|(to, _)| *to == child).unwrap().1.status
    }

    /// The coded packets sent so far, and to whom.
    pub fn packets(&self) -> Vec<(u16, PacketHeader)> {
        let header = |(to, down): (u16, Downstream)| match down.body {
            DownstreamBody::Coded(coded) => Some((to, coded.header)),
            _ => None,
        };
        self.heard().filter_map(header).collect()
    }

    pub fn recipients(&self) -> Vec<u16> {
        self.packets().into_iter().map(|(to, _)| to).collect()
    }

    pub fn count(&self, child: u16) -> usize {
        self.recipients().into_iter().filter(|&to| to == child).count()
    }
}
