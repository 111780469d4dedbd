//! One supplier on virtual time, with children that say what a test tells them to.

use swarmcast_codec::{Decoder, MAX_BLOCKS};

use crate::fixtures::*;
use crate::supply::{Mix, Stock, Supply};
use crate::tuning::UPKEEP;
use crate::window::Window;
use crate::wire::{Down, DownBody, Label, Pull, Report, ShortSeq, Status, Up};
use crate::{Instant, Lanes, LinkId, Span};

pub const SECOND: Span = Span::secs(1);

/// Generation 0 is verified. Generation 1 is there as far as a test has had it arrive.
struct Store {
    window: Window,
    arriving: Option<Decoder>,
}

impl Stock for Store {
    fn window(&self) -> &Window {
        &self.window
    }

    fn partial(&self, seq: u32) -> Option<Mix<'_>> {
        let decoder = self.arriving.as_ref().filter(|_| seq == 1)?;
        let layout = self.window.generation(0)?.blocks()?.0;
        Some(Mix { layout, decoder, rows: ((1u64 << decoder.rank()) - 1) as u32 })
    }
}

pub struct Shop {
    pub now: Instant,
    pub supply: Supply,
    store: Store,
    pub net: Notepad,
    /// What each child says at every upkeep, until it falls silent.
    pub reports: Vec<Option<Report>>,
    /// What they pull is said to be from before they tuned in.
    pub pulls_backlog: bool,
}

impl Shop {
    /// An uplink of `capacity` lanes, and children that ask for so many each, in turn.
    pub fn new(capacity: u16, leases: &[u8]) -> Self {
        let (mut supply, mut net) = (Supply::new(1, [1; 32], at(0)), Notepad::default());
        let (mut window, first) = (Window::new(MAX_DELAY), full_generation(0));
        supply.begin_epoch(at(0), first.manifest(), &mut net);
        verify(&mut window, first);
        let store = Store { window, arriving: None };
        let mut shop =
            Self { now: at(0), supply, store, net, reports: Vec::new(), pulls_backlog: false };
        shop.set_capacity(capacity);
        leases.iter().for_each(|&lanes| shop.join(lanes, false));
        shop.run(UPKEEP * 2);
        shop
    }

    pub fn set_capacity(&mut self, lanes: u16) {
        let rate = Lanes::price(BITRATE).scaled(lanes.into());
        self.supply.set_uplink(rate, rate, BITRATE);
    }

    pub fn join(&mut self, lanes: u8, newcomer: bool) {
        let (child, lanes) = (self.reports.len() as u16, Lanes::ALL.lowest(lanes));
        self.supply.add(self.now, LinkId(child), &self.net);
        self.reports.push(Some(Report {
            epoch: EPOCH.tag(),
            lanes,
            newcomer,
            ..Report::default()
        }));
        self.report(child, |_| {});
    }

    pub fn hear(&mut self, child: u16, up: &Up) {
        self.supply.on_message(self.now, LinkId(child), up, &self.store.window, &mut self.net);
    }

    pub fn report(&mut self, child: u16, change: impl FnOnce(&mut Report)) {
        let Some(report) = &mut self.reports[usize::from(child)] else { return };
        change(report);
        let up = Up::Report(report.clone());
        report.pulls.clear();
        self.hear(child, &up);
    }

    pub fn pull(&mut self, child: u16, seq: u32, count: u8) {
        let pull = Pull {
            seq: ShortSeq::of(seq),
            count,
            manifest: false,
            backlog: self.pulls_backlog,
            ticket: 7,
        };
        self.report(child, |report| report.pulls.push(pull));
    }

    /// More of generation 1 arrives: its blocks up to `rank`.
    pub fn receive(&mut self, rank: usize) {
        let generation = full_generation(1);
        let (layout, blocks) = generation.blocks().unwrap();
        if self.store.arriving.is_none() {
            self.supply.start_wave(self.now, 1, MAX_BLOCKS, &self.store.window);
        }
        let decoder = self.store.arriving.get_or_insert_with(|| Decoder::new(layout.shape));
        for (index, block) in blocks.chunks(layout.block_len()).enumerate().take(rank) {
            decoder
                .absorb(&std::array::from_fn::<_, MAX_BLOCKS, _>(|at| (at == index).into()), block);
        }
        self.supply.outflow.on_progress(self.now, 1, &self.store);
    }

    /// Generation `seq` is verified, all at once unless it was arriving.
    pub fn publish(&mut self, seq: u32) {
        if self.store.arriving.take().is_none() {
            self.supply.start_wave(self.now, seq, MAX_BLOCKS, &self.store.window);
        }
        verify(&mut self.store.window, full_generation(seq));
        self.supply.on_verified(self.now, seq, &self.store, &mut self.net);
    }

    pub fn run(&mut self, span: Span) {
        for _ in 0..span.as_millis() {
            self.now += Span::millis(1);
            if self.now.as_micros() % UPKEEP.as_micros() == 0 {
                (0..self.reports.len()).for_each(|child| self.report(child as u16, |_| {}));
                self.supply.upkeep(self.now, &mut self.net);
            }
            if self.supply.next_timer() <= self.now {
                self.supply.pump(self.now, &self.store, &mut self.net);
            }
        }
    }

    pub fn heard(&self) -> impl DoubleEndedIterator<Item = (u16, Down<'_>)> {
        self.net.messages.iter().map(|(link, message)| (link.0, Down::parse(message).unwrap()))
    }

    pub fn status(&self, child: u16) -> Status {
        self.heard().rfind(|(to, _)| *to == child).unwrap().1.status
    }

    /// The coded packets sent so far, and to whom.
    pub fn packets(&self) -> Vec<(u16, Label)> {
        let label = |(to, down): (u16, Down)| match down.body {
            DownBody::Coded(coded) => Some((to, coded.label)),
            _ => None,
        };
        self.heard().filter_map(label).collect()
    }

    pub fn recipients(&self) -> Vec<u16> {
        self.packets().into_iter().map(|(to, _)| to).collect()
    }

    pub fn count(&self, child: u16) -> usize {
        self.recipients().into_iter().filter(|&to| to == child).count()
    }
}
