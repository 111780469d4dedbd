//! A supplier, as its children see it.

use swarmcast_codec::{Decoder, MAX_BLOCKS, encode};

use super::{Mix, Stock, Supply};
use crate::cadence::Cadence;
use crate::fixtures::*;
use crate::tuning::*;
use crate::window::Window;
use crate::wire::{
    Down, DownBody, Label, Probe, Pull, Report, ShortSeq, Status, Timing, Up, Wants,
};
use crate::{Instant, Lanes, LinkId, Net, Rate, Span};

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

struct Shop {
    now: Instant,
    supply: Supply,
    store: Store,
    net: Notepad,
    /// What each child says at every upkeep, until it falls silent.
    reports: Vec<Option<Report>>,
}

impl Shop {
    /// An uplink of `capacity` lanes, and children that ask for so many each, in turn.
    fn new(capacity: u16, leases: &[u8]) -> Self {
        let (mut supply, mut net) = (Supply::new(1, [1; 32], at(0)), Notepad::default());
        let (mut window, first) = (Window::new(MAX_DELAY), full_generation(0));
        supply.begin_epoch(at(0), first.manifest(), &mut net);
        verify(&mut window, first);
        let store = Store { window, arriving: None };
        let mut shop = Self { now: at(0), supply, store, net, reports: Vec::new() };
        shop.set_capacity(capacity);
        leases.iter().for_each(|&lanes| shop.join(lanes, false));
        shop.run(UPKEEP * 2);
        shop
    }

    fn set_capacity(&mut self, lanes: u16) {
        let rate = Lanes::price(BITRATE).scaled(lanes.into());
        self.supply.set_uplink(rate, rate, BITRATE);
    }

    fn join(&mut self, lanes: u8, newcomer: bool) {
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

    fn hear(&mut self, child: u16, up: &Up) {
        self.supply.on_message(self.now, LinkId(child), up, &self.store.window, &mut self.net);
    }

    fn report(&mut self, child: u16, change: impl FnOnce(&mut Report)) {
        let Some(report) = &mut self.reports[usize::from(child)] else { return };
        change(report);
        let up = Up::Report(report.clone());
        report.pulls.clear();
        self.hear(child, &up);
    }

    fn pull(&mut self, child: u16, seq: u32, count: u8) {
        let pull =
            Pull { seq: ShortSeq::of(seq), count, manifest: false, backlog: false, ticket: 7 };
        self.report(child, |report| report.pulls.push(pull));
    }

    /// More of generation 1 arrives: its blocks up to `rank`.
    fn receive(&mut self, rank: usize) {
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
    fn publish(&mut self, seq: u32) {
        if self.store.arriving.take().is_none() {
            self.supply.start_wave(self.now, seq, MAX_BLOCKS, &self.store.window);
        }
        verify(&mut self.store.window, full_generation(seq));
        self.supply.on_verified(self.now, seq, &self.store, &mut self.net);
    }

    fn run(&mut self, span: Span) {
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

    fn heard(&self) -> impl Iterator<Item = (u16, Down<'_>)> {
        self.net.messages.iter().map(|(link, message)| (link.0, Down::parse(message).unwrap()))
    }

    fn status(&self, child: u16) -> Status {
        self.heard().filter(|(to, _)| *to == child).last().unwrap().1.status
    }

    /// The coded packets sent so far, and to whom.
    fn packets(&self) -> Vec<(u16, Label)> {
        let label = |(to, down): (u16, Down)| match down.body {
            DownBody::Coded(coded) => Some((to, coded.label)),
            _ => None,
        };
        self.heard().filter_map(label).collect()
    }

    fn recipients(&self) -> Vec<u16> {
        self.packets().into_iter().map(|(to, _)| to).collect()
    }

    fn count(&self, child: u16) -> usize {
        self.recipients().into_iter().filter(|&to| to == child).count()
    }
}

const SECOND: Span = Span::secs(1);

#[test]
fn a_wave_gives_each_child_its_lanes_worth_one_packet_a_round_and_says_how_many_are_left() {
    let mut shop = Shop::new(100, &[3, 0, 1, 2]);
    shop.publish(1);
    shop.run(SECOND);
    let sent: Vec<_> = shop.packets().iter().map(|(to, label)| (*to, label.left)).collect();
    assert_eq!(sent, [(0, 2), (2, 0), (3, 1), (0, 1), (3, 0), (0, 0)]);
}

#[test]
fn a_partly_received_generation_is_recoded_but_no_child_gets_more_than_is_held() {
    let mut shop = Shop::new(100, &[4]);
    shop.receive(2);
    shop.run(SECOND);
    assert!((1..=2).contains(&shop.count(0)));
    let truth = full_generation(1);
    let (layout, blocks) = truth.blocks().unwrap();
    for (_, down) in shop.heard() {
        let DownBody::Coded(coded) = down.body else { continue };
        let mut payload = vec![0; layout.block_len()];
        encode(layout.shape, blocks, coded.coefficients, &mut payload);
        assert!(!coded.label.verified && coded.payload == payload);
        assert_eq!(coded.coefficients.iter().filter(|&&it| it != 0).count(), 2);
    }
    shop.publish(1);
    shop.run(SECOND);
    assert_eq!((shop.count(0), shop.packets()[3].1.verified), (4, true));
}

#[test]
fn nothing_is_pushed_to_a_child_that_is_wary_silent_sated_or_in_another_epoch() {
    let mut shop = Shop::new(100, &[1; 5]);
    shop.report(0, |report| report.wary = true);
    shop.reports[1] = None;
    shop.report(2, |report| report.wants = Wants { from: ShortSeq(2), except: 0 });
    shop.report(3, |report| report.epoch = NEXT_EPOCH.tag());
    shop.run(Cadence::of(BITRATE).quiet());
    shop.publish(1);
    shop.run(SECOND);
    assert_eq!(shop.recipients(), [4]);
}

#[test]
fn a_generation_is_offered_for_pulls_only_once_no_more_of_it_will_be_pushed() {
    let mut shop = Shop::new(100, &[3, 3]);
    shop.publish(1);
    shop.run(SECOND);
    let mut pushes = shop.heard().filter(|(_, it)| matches!(it.body, DownBody::Coded(_)));
    assert!(pushes.all(|(_, it)| {
        !it.status.have.contains(1) || matches!(it.body, DownBody::Coded(it) if it.label.left == 0)
    }));
    assert!(shop.status(0).have.contains(1));
}

#[test]
fn large_pulls_are_served_whole_one_child_after_another() {
    let mut shop = Shop::new(400, &[0, 0]);
    shop.pull(0, 0, 20);
    shop.pull(1, 0, 20);
    shop.run(SECOND);
    assert_eq!(shop.recipients(), [[0; 20], [1; 20]].concat());
    assert!(shop.packets().iter().all(|(_, label)| label.verified && label.ticket == 7));
}

#[test]
fn repairs_go_before_pushes_and_pushes_before_large_pulls() {
    let mut shop = Shop::new(100, &[0, 2, 0]);
    shop.pull(0, 0, REPAIR + 1);
    shop.publish(1);
    shop.pull(2, 0, 1);
    shop.run(SECOND);
    assert_eq!(shop.recipients()[..4], [2, 1, 1, 0]);
}

/// On an uplink that pushes all but fill, the shares of it that go to a child that keeps pulling what
/// is `behind` so many generations, and to pushes.
fn shares_when_full(behind: u32) -> (f32, f32) {
    let mut shop = Shop::new(20, &[4, 4, 4, 4, 3]);
    for seq in 1..=120 {
        if seq == 21 {
            shop.net.messages.clear();
        }
        shop.publish(seq);
        for _ in 0..3 {
            shop.run(Span::millis(50));
            if seq > behind && shop.status(0).spare > 0 {
                shop.pull(0, seq - behind, REPAIR);
            }
        }
    }
    let packets = shop.packets();
    let pulled = packets.iter().filter(|(_, label)| label.ticket != 0).count();
    (pulled as f32 / 2_000.0, (packets.len() - pulled) as f32 / 2_000.0)
}

#[test]
fn a_child_in_arrears_is_served_ahead_of_pushes_which_keep_most_of_the_uplink() {
    let ((timely, _), (overdue, pushes)) = (shares_when_full(1), shares_when_full(18));
    assert!(timely < 0.15 && overdue > 0.2 && pushes > 0.6, "{timely} {overdue} {pushes}");
}

#[test]
fn a_pull_of_what_is_not_verified_is_declined() {
    let mut shop = Shop::new(100, &[0]);
    shop.receive(20);
    shop.pull(0, 1, 2);
    shop.run(SECOND);
    assert!(shop.heard().any(|(_, down)| down.body == DownBody::Declined(7)));
    assert_eq!(shop.count(0), 0);
}

#[test]
fn a_pull_that_waited_through_a_freeze_is_dropped() {
    let mut shop = Shop::new(100, &[0]);
    shop.pull(0, 0, 2);
    shop.now += PULL_LIFE * 2;
    shop.run(SECOND);
    assert_eq!(shop.count(0), 0);
}

#[test]
fn a_hog_gets_less_than_a_stream_and_takes_nothing_from_the_leases_or_repairs_of_others() {
    let mut shop = Shop::new(100, &[0, 20, 0]);
    for seq in 1..=100 {
        shop.publish(seq);
        for tick in 0..15 {
            (0..8).for_each(|_| shop.pull(0, seq, if tick % 2 == 0 { REPAIR } else { 63 }));
            if tick == 7 && seq > 10 {
                shop.pull(2, seq, 1);
            }
            shop.run(Span::millis(10));
        }
    }
    assert!(shop.count(0) < 100 * MAX_BLOCKS, "{}", shop.count(0));
    assert_eq!([shop.count(1), shop.count(2)], [100 * 20, 90]);
}

#[test]
fn a_child_that_keeps_asking_past_its_allowance_loses_its_lease_and_is_not_even_declined() {
    let mut shop = Shop::new(100, &[20]);
    for _ in 0..300 {
        (0..8).for_each(|_| shop.pull(0, 0, REPAIR));
        shop.run(Span::millis(10));
    }
    assert!(shop.supply.leased() <= 1);
    shop.net.messages.clear();
    shop.pull(0, 0, REPAIR);
    assert!(shop.heard().all(|(_, down)| down.body == DownBody::Bare));
}

#[test]
fn a_burst_leaves_at_the_pace_of_the_uplink() {
    let mut shop = Shop::new(100, &[20; 3]);
    let before = shop.net.sent();
    (1..=5).for_each(|seq| shop.publish(seq));
    shop.run(SECOND / 4);
    let ratio = Rate::of(shop.net.sent() - before, SECOND / 4).ratio(Lanes::price(BITRATE)) / 100.0;
    assert!((0.9..1.1).contains(&ratio), "{ratio}");
}

#[test]
fn newcomers_cannot_lease_the_reserve_but_current_viewers_can() {
    let mut shop = Shop::new(100, &[]);
    for (newcomer, load) in [(true, NEWCOMER_LOAD), (false, VIEWER_LOAD)] {
        (0..100).for_each(|_| shop.join(1, newcomer));
        assert!(shop.supply.leased().abs_diff((100.0 * load) as u32) <= 1);
    }
}

#[test]
fn when_the_uplink_shrinks_the_thickest_leases_are_cut_and_their_holders_told_at_once() {
    let mut shop = Shop::new(100, &[4, 4, 4, 4, 4, 1]);
    shop.set_capacity(15);
    shop.supply.upkeep(shop.now, &mut shop.net);
    assert!(shop.supply.leased() as f32 <= 15.0 * OVERLOAD);
    let granted = (0..6).map(|child| u32::from(shop.status(child).granted));
    assert_eq!((granted.sum::<u32>(), shop.status(5).granted), (shop.supply.leased(), 1));
}

#[test]
fn a_dead_childs_lanes_are_freed() {
    let mut shop = Shop::new(100, &[4, 3]);
    shop.reports[0] = None;
    shop.run(Cadence::of(BITRATE).dead() + UPKEEP * 2);
    assert_eq!((shop.supply.leased(), &shop.net.closed[..]), (3, &[LinkId(0)][..]));
}

#[test]
fn a_probe_train_is_timed_truly_although_its_middle_and_tail_are_lost() {
    let mut shop = Shop::new(100, &[0]);
    for left in (0..12).rev() {
        if ![7, 6, 1, 0].contains(&left) {
            shop.hear(0, &Up::Probe(Probe { train: 3, left, filler: 0 }));
        }
        shop.run(Span::millis(5));
    }
    shop.run(SECOND);
    let timed = |it: Down| {
        matches!(it.body, DownBody::Measured(Timing { train: 3, gap_us: 4_990..5_010, .. }))
    };
    assert!(shop.heard().map(|(_, down)| down).any(timed));
}

#[test]
fn a_viewer_whose_upload_was_off_for_long_has_no_debt_to_work_off_when_it_is_turned_on() {
    let mut shop = Shop::new(0, &[]);
    shop.publish(1);
    // An hour of its own reports.
    shop.net.send(LinkId(0), &[], 10_000_000);
    shop.net.messages.clear();
    shop.run(SECOND);
    shop.set_capacity(100);
    shop.join(2, false);
    shop.publish(2);
    shop.run(SECOND / 2);
    assert_eq!(shop.packets().iter().filter(|(_, it)| it.seq == ShortSeq(2)).count(), 2);
}

#[test]
fn among_tabs_a_current_viewer_takes_lanes_from_newcomers() {
    let mut shop = Shop::new(20, &[]);
    shop.supply.set_among_tabs(true);
    (0..4).for_each(|_| shop.join(4, true));
    shop.run(UPKEEP * 2);
    (0..2).for_each(|_| shop.join(4, false));
    shop.run(UPKEEP * 2);
    let held: Vec<_> = shop.supply.children.iter().map(|child| child.lanes.count()).collect();
    assert_eq!(held[4..], [4, 4]);
    assert!(shop.supply.leased() < 20, "{held:?}");
}
