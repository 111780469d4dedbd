//! Which of two origins broadcasts. See journal 130.
//!
//! Safety needs no agreement, since each signs only in epochs of its own and viewers follow the
//! highest. So this is only a failure detector: a passive origin takes over when heartbeats say that
//! nobody is broadcasting, and an active one gives way as soon as it hears of a higher epoch.

use std::net::SocketAddr;

use crate::params::FailoverParams;
use crate::wire::format::Field;
use crate::wire::{Heartbeat, Message};
use crate::{Epoch, Instant, SigningKey, TimeDelta};

/// The other origin of a broadcast.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partner {
    /// Where it listens.
    pub address: SocketAddr,
    /// We are the one that links name as the standby.
    pub we_are_standby: bool,
}

pub(super) struct Failover {
    params: &'static FailoverParams,
    pub partner: Partner,
    key: [u8; 32],
    /// Our stamps count from this, so that an echo of another run is never taken for a recent one.
    stamp_offset: u64,
    partner_stamp: u64,
    next_heartbeat: Instant,
    pub is_active: bool,
    /// What was last logged of that.
    was_active: bool,
    /// When we last woke from a standstill that was long enough for the partner to take over.
    woke: Instant,
    /// When a fresh heartbeat last came.
    heard: Instant,
    /// The partner was broadcasting at this time or later.
    partner_active: Instant,
    /// It was alive but passive at this time or later.
    partner_passive: Instant,
    /// When we last had no input. The partner may have had none either.
    lacked_input: Instant,
    /// Heartbeats have shown it broadcasting since we became passive. Otherwise we go by our children.
    hears_partner: bool,
    /// The highest epoch that we have heard of.
    pub highest: Epoch,
}

impl Failover {
    /// Every origin with a partner starts passive, since the other may have taken over.
    pub fn new(
        params: &'static FailoverParams,
        partner: Partner,
        key: &SigningKey,
        random: u64,
        now: Instant,
    ) -> Self {
        Self {
            params,
            partner,
            key: blake3::derive_key("swarmcast heartbeats", &key.sign(b"heartbeats")),
            stamp_offset: random,
            partner_stamp: 0,
            next_heartbeat: now,
            is_active: false,
            was_active: false,
            woke: Instant::LONG_AGO,
            heard: Instant::LONG_AGO,
            partner_active: now,
            partner_passive: Instant::LONG_AGO,
            lacked_input: Instant::LONG_AGO,
            hears_partner: false,
            highest: Epoch::default(),
        }
    }

    fn stamp(&self, now: Instant) -> u64 {
        self.stamp_offset.wrapping_add(now.as_micros() as u64)
    }

    fn mac(&self, heartbeat: &Heartbeat) -> blake3::Hash {
        let mut bytes = Message::default();
        Heartbeat { mac: [0; 16], ..*heartbeat }.write(&mut bytes);
        let mut mac: [u8; 32] = blake3::keyed_hash(&self.key, &bytes).into();
        mac[16..].fill(0);
        mac.into()
    }

    /// The heartbeat to send, if one is due.
    pub fn poll_heartbeat(
        &mut self,
        now: Instant,
        epoch: Epoch,
        has_input: bool,
    ) -> Option<Heartbeat> {
        if now < self.next_heartbeat {
            return None;
        }
        self.note_standstill(now);
        self.next_heartbeat = now + self.params.heartbeat_interval;
        if !has_input {
            self.lacked_input = now;
        }
        let (is_active, stamp, echo) =
            (self.is_active && has_input, self.stamp(now), self.partner_stamp);
        let heartbeat = Heartbeat { epoch, is_active, stamp, echo, mac: [0; 16] };
        Some(Heartbeat { mac: *self.mac(&heartbeat).as_bytes().first_chunk()?, ..heartbeat })
    }

    /// Whether we are active, if that has changed since the last call.
    pub fn poll_change(&mut self) -> Option<bool> {
        let was_active = std::mem::replace(&mut self.was_active, self.is_active);
        (was_active != self.is_active).then_some(self.is_active)
    }

    fn note_standstill(&mut self, now: Instant) {
        let FailoverParams { timeout, progress_timeout, .. } = *self.params;
        let patience =
            if self.is_partner_alive(self.next_heartbeat) { timeout } else { progress_timeout };
        if now - self.next_heartbeat + self.params.heartbeat_interval > patience {
            self.woke = now;
        }
    }

    /// Whether the partner may have taken over at a keyframe that has waited for us since it `came`.
    /// We would date it earlier than the partner did, and viewers would take the two for different ones.
    pub fn may_have_taken_over(&mut self, now: Instant, came: Instant) -> bool {
        self.note_standstill(now);
        self.is_active && self.woke - came > self.params.timeout / 2
    }

    pub fn is_partner_alive(&self, now: Instant) -> bool {
        now - self.heard < self.params.timeout
    }

    pub fn next_timer(&self) -> Instant {
        self.next_heartbeat
    }

    /// Returns the partner's epoch, if this shows that it is broadcasting now.
    pub fn on_heartbeat(&mut self, now: Instant, heartbeat: &Heartbeat) -> Option<Epoch> {
        let mut claimed = [0; 32];
        claimed[..16].copy_from_slice(&heartbeat.mac);
        if self.mac(heartbeat) != claimed
            || heartbeat.epoch.is_standby() == self.partner.we_are_standby
        {
            return None;
        }
        let age = self.stamp(now).wrapping_sub(heartbeat.echo);
        let is_fresh = age < self.params.timeout.as_micros() as u64;
        // A replay must not displace the stamp of a partner that is being heard.
        if is_fresh || now - self.heard > self.params.heartbeat_interval * 3 {
            self.partner_stamp = heartbeat.stamp;
        }
        self.highest = self.highest.max(heartbeat.epoch);
        let sent_after = is_fresh.then(|| now - TimeDelta::micros(age as i64))?;
        self.heard = now;
        let latest =
            if heartbeat.is_active { &mut self.partner_active } else { &mut self.partner_passive };
        *latest = sent_after.max(*latest);
        self.hears_partner |= heartbeat.is_active;
        heartbeat.is_active.then_some(heartbeat.epoch)
    }

    /// A higher epoch is in use.
    pub fn give_way(&mut self, now: Instant) {
        (self.is_active, self.hears_partner) = (false, false);
        self.partner_active = now + self.params.progress_timeout;
    }

    /// If it is time to take over, the date from which the partner's input may not have gone out.
    /// `children_advance` says that most of our children are still getting a stream from somewhere.
    pub fn takeover_from(&self, now: Instant, children_advance: bool) -> Option<Instant> {
        // When both are waiting, the primary goes first.
        let both_wait = now - self.partner_passive < self.params.timeout && !self.hears_partner;
        let patience = match (both_wait, self.partner.we_are_standby) {
            (true, false) => TimeDelta::ZERO,
            (true, true) => self.params.timeout * 8,
            (false, _) => self.params.timeout,
        };
        let is_due = !self.is_active && now - self.partner_active.max(self.lacked_input) > patience;
        (is_due && (self.hears_partner || !children_advance)).then_some(self.partner_active)
    }
}
