//! The seeders of all of a stream's renditions: what they ask of the budget, and offer to their swarms.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::seeder::Seeder;
use super::signer::Signer;
use crate::auth::CredentialVerifier;
use crate::origin::OriginConfig;
use crate::origin::exchange::{Audience, SeedOffer, SwarmDemand, SwarmNeeds, SwarmShare};
use crate::tracker::OriginOffer;
use crate::tuning::STOPPED_AFTER;
use crate::{ConnectionId, Generation, Instant, Net, Rate, Rendition, TimeDelta};

/// With no generation this new, viewers have no stream to expect.
const IDLE_AFTER: TimeDelta = TimeDelta::secs(1);
/// A time in which no rendition had video counts for at most this much towards [`STOPPED_AFTER`].
const LONGEST_STEP: TimeDelta = TimeDelta::millis(500);

pub(super) struct Seeders {
    /// As it was at the start. Later renditions are set up by it.
    config: OriginConfig,
    verifier: CredentialVerifier,
    rng: ChaCha8Rng,
    /// One for each rendition.
    all: Vec<Seeder>,
}

impl Seeders {
    /// With rendition 0 alone, which draws from `seed`.
    pub fn new(config: &OriginConfig, seed: [u8; 32], now: Instant) -> Self {
        let verifier = CredentialVerifier {
            stream: config.key.stream(),
            wall_clock: (config.wall_clock, now),
        };
        let mut first = Seeder::new(config, 0, verifier, seed, now);
        first.sender.set_passive(config.partner.is_some());
        let rng = ChaCha8Rng::from_seed(blake3::derive_key("swarmcast renditions", &config.seed));
        Self { config: config.clone(), verifier, rng, all: vec![first] }
    }

    /// Adds any that are missing, up to that of `rendition`.
    pub fn extend_to(&mut self, now: Instant, rendition: u8, is_passive: bool) {
        for new in self.count()..=rendition {
            let mut seeder = Seeder::new(&self.config, new, self.verifier, self.rng.random(), now);
            seeder.sender.set_passive(is_passive);
            self.all.push(seeder);
        }
    }

    pub fn count(&self) -> u8 {
        self.all.len() as u8
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Seeder> {
        self.all.iter()
    }

    pub fn iter_mut(&mut self) -> std::slice::IterMut<'_, Seeder> {
        self.all.iter_mut()
    }

    pub fn of_rendition(&mut self, rendition: u8) -> &mut Seeder {
        &mut self.all[usize::from(rendition)]
    }

    pub fn of_child(&mut self, conn: ConnectionId) -> &mut Seeder {
        let index = self.all.iter().rposition(|it| it.sender.has_child(conn));
        &mut self.all[index.unwrap_or(0)]
    }

    pub fn has_room(&self, rendition: u8) -> bool {
        let seeder = self.all.get(usize::from(rendition));
        seeder.is_some_and(|it| it.sender.children() < it.sender.capacity() as usize / 2 + 16)
    }

    /// The wall clock by which children's passes expire.
    pub fn unix_s(&self, now: Instant) -> u64 {
        self.verifier.unix_s(now)
    }

    /// Takes the `recent` end of our own log, the last of which may not have got out. They are offered as old ones are, with no push.
    pub fn offer_again(
        &mut self,
        now: Instant,
        recent: impl Iterator<Item = Generation>,
        max_delay: TimeDelta,
    ) {
        for generation in recent {
            self.extend_to(now, generation.id().epoch.rendition, false);
            self.of_rendition(generation.id().epoch.rendition).on_followed(generation.id());
            self.push(now - max_delay, generation);
        }
    }

    pub fn set_wall_clock(&mut self, now: Instant, unix_s: u64) {
        self.verifier.wall_clock = (unix_s, now);
        for authorizer in self.all.iter_mut().flat_map(|it| &mut it.sender.authorizer) {
            authorizer.verifier = self.verifier;
        }
    }

    /// Queues a durable `generation`, whose input came at `date`.
    pub fn push(&mut self, date: Instant, generation: Generation) {
        let mark = (generation.id().epoch.run(), generation.manifest().time);
        let latest = self.iter().filter_map(|it| it.recorded).max().filter(|it| it.0 == mark.0);
        let gap = latest.map_or(TimeDelta::ZERO, |(_, time)| mark.1 - time);
        let pause = (gap - LONGEST_STEP).max(TimeDelta::ZERO);
        // Renditions begin an epoch, or end a pause, one by one. Those yet to do so have not stopped.
        for seeder in &mut self.all {
            let recorded = seeder.recorded.filter(|it| it.0 >= mark.0);
            seeder.recorded = Some(recorded.map_or(mark, |(run, time)| (run, time + pause)));
        }
        let seeder = self.of_rendition(generation.id().epoch.rendition);
        seeder.recorded = Some(mark);
        seeder.queue.push(date, generation);
    }

    /// The rate of each rendition, or zero for one that has stopped while others go on.
    pub fn live_rates(&self) -> Vec<Rate> {
        let rate = |it: &Seeder| if self.has_stopped(it) { Rate::ZERO } else { it.cache.bitrate() };
        self.iter().map(rate).collect()
    }

    fn has_stopped(&self, seeder: &Seeder) -> bool {
        let latest = self.iter().filter_map(|it| it.recorded).max();
        seeder.recorded < latest.map(|(epoch, time)| (epoch, time - STOPPED_AFTER))
    }

    /// Until a rendition has published, it is priced by the `signer`'s input. That lets a standby admit viewers.
    pub fn expect_input(&mut self, now: Instant, signer: &mut Signer) {
        for seeder in self.all.iter_mut().filter(|it| it.cache.newest().is_none()) {
            let rendition = seeder.sender.rendition();
            if let Some(rate) = signer.input_rate(now, rendition) {
                let contract = signer.contract(rendition).rate(&self.config.params.seeding);
                seeder.cache.expect_bitrate(rate);
                seeder.cache.expect_contract(contract.max(rate));
            }
        }
    }

    /// What each swarm asks of the cap. Call it once in each tick.
    pub fn demands(
        &mut self,
        now: Instant,
        audience: &Audience,
        signer: &Signer,
    ) -> Vec<SwarmDemand> {
        let (params, rates) = (&self.config.params.ledger, self.live_rates());
        let reliances = || audience.swarms.iter().map(|it| it.reliance);
        let prefixes = reliances().map(|it| it.prefixes).sum::<f64>().max(1.0);
        let short = reliances().zip(&rates).filter(|(it, _)| it.owed > 0.0);
        let highest_short = short.map(|(_, &rate)| rate).max().unwrap_or_default();
        let lowest = rates.iter().copied().filter(|&it| it > Rate::ZERO).min().unwrap_or_default();

        // What one rendition left to the edge would go to another, and the origin learns only seconds
        // later that an edge has failed. See journal 3300.
        let at_edge = if self.all.len() > 1 { 0.0 } else { audience.copies_at_edge };

        let mut demands = Vec::new();
        for ((seeder, swarm), rate) in self.all.iter_mut().zip(&audience.swarms).zip(rates) {
            let scene = signer.onset_rate(now, seeder.sender.rendition());
            seeder.follow_scene(scene, swarm.bearable_excess, rate > lowest);

            let mut reliance = swarm.reliance;
            // Those who arrive in a swarm while a higher one is short are mostly leaving that one.
            if rate < highest_short {
                reliance.owed = reliance.owed.max(reliance.arriving);
            }
            let needs = seeder.needs(now, reliance, at_edge, params);
            // A prefix has one vote, or invented viewers of one rendition could starve another.
            let weight =
                (params.rendition_floor + reliance.prefixes / prefixes) * rate.as_kbps() as f64;
            // To soften is to let a crowd have what those who are watching count on.
            let counted = if signer.softens { Rate::ZERO } else { needs.counted };
            let firm = needs.firm.filter(|_| rate > lowest);
            let (needs, lane_price) = match rate {
                Rate::ZERO => Default::default(),
                _ => (SwarmNeeds { weight, counted, firm, ..needs }, seeder.lane_price()),
            };
            demands.push(SwarmDemand {
                needs,
                rate,
                lane_price,
                discount: seeder.discount,
                surge: seeder.surge,
                prefixes: reliance.prefixes,
                feeds_itself: reliance.short <= reliance.arriving,
            });
        }
        demands
    }

    /// Has each seeder take bookings for its share of the cap, and says what that offers to its swarm.
    pub fn offers(
        &mut self,
        now: Instant,
        shares: &[SwarmShare],
        copies_at_edge: f64,
        signer: &mut Signer,
        net: &mut impl Net,
    ) -> Vec<SeedOffer> {
        let rates = self.live_rates();
        let mut offers = Vec::new();
        for ((seeder, share), rate) in self.all.iter_mut().zip(shares).zip(rates) {
            seeder.sender.scheduler.set_share(now, share.fraction);
            seeder.tick(now, share.capacity, share.pace, signer, net);

            let id = seeder.sender.rendition();
            let children = seeder.sender.slot_holders(now, net);
            let relays = seeder.sender.heard_children(now) - children.len();
            let newest = seeder.newest_time().map(|time| signer.clock_began + time);
            let offer = OriginOffer {
                key: net.key(),
                lane_price: seeder.lane_price(),
                others_relay_share: 0.0,
                capacity: seeder.sender.capacity() as u32,
                withheld: share.withheld.ratio(seeder.lane_price()) as u32,
                room: seeder.sender.unbooked(),
                top_up: seeder.sender.top_up_on_offer(),
                for_top_ups: seeder.sender.lanes_for_top_ups(),
                slots: seeder.slots().saturating_sub(relays),
                excess: signer.contract(id).excess(&self.config.params.seeding),
                present_excess: signer.scene_rate(now, id).ratio(seeder.reported_price).max(1.0)
                    - 1.0,
                copies_at_edge,
                is_queue_full: seeder.queue.smoother.is_filling_up(),
                is_sending: newest.is_some_and(|it| signer.input_date(now) - it < IDLE_AFTER),
            };
            let bitrate = match seeder.mean_rate.get() {
                _ if rate == Rate::ZERO => Rate::ZERO,
                // A standby that has just taken over has published nothing to take the mean of.
                Rate::ZERO if self.config.partner.is_some() => rate,
                mean => mean,
            };
            offers.push(SeedOffer { rendition: Rendition { id, bitrate }, offer, children });
        }
        // A rendition that has yet to publish would be taken to have stopped, if others had rates before it.
        let is_starting = |(seeder, offer): (&Seeder, &SeedOffer)| {
            offer.rendition.bitrate == Rate::ZERO
                && seeder.recorded.is_some()
                && !self.has_stopped(seeder)
        };
        if self.iter().zip(&offers).any(is_starting) {
            offers.iter_mut().for_each(|it| it.rendition.bitrate = Rate::ZERO);
        }
        offers
    }

    /// Publishes the generations that are due.
    pub fn publish(&mut self, now: Instant, net: &mut impl Net) {
        let has_children = self.iter().any(|it| it.sender.booked() > 0);
        self.iter_mut().for_each(|it| it.on_timer(now, has_children, net));
    }

    /// Sends the packets that are due.
    pub fn pump(&mut self, now: Instant, net: &mut impl Net) {
        // Each paces itself by all that has been sent, so the first has priority. The last is the lightest.
        for Seeder { sender, cache, .. } in self.iter_mut().rev() {
            sender.pump(now, cache, net);
        }
    }
}
