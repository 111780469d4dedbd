//! The running origin: input in, through the log, out to the swarm.

use anyhow::Result;
use swarmcast_node::ts::Damage;
use swarmcast_node::{Driver, Ingest, Input, Recorder, Udp, clock};
use swarmcast_proto::{Instant, Origin, Rate, Span};

use crate::quantity::{megabits, megabytes};
use crate::signals::Stop;
use crate::status::{Meter, Status};

/// A writer that floods us must not keep the loop from the socket.
const CHUNKS_PER_TURN: usize = 32;

pub struct Broadcast {
    driver: Driver<Origin, Udp>,
    /// `None` once the input has ended.
    ingest: Option<Ingest>,
    recorder: Recorder,
    cap: Rate,
    damage: Damage,
    read_bytes: u64,
    read: Meter,
    sent: Meter,
}

impl Broadcast {
    pub fn new(driver: Driver<Origin, Udp>, ingest: Ingest, recorder: Recorder, cap: Rate) -> Self {
        let (damage, read, sent) = Default::default();
        Self { driver, ingest: Some(ingest), recorder, cap, damage, read_bytes: 0, read, sent }
    }

    pub fn run(mut self, stop: &Stop, mut status: Status) -> Result<()> {
        let outcome = self.serve(stop, &mut status);
        self.driver.shut_down();
        outcome?;
        let published = self.driver.role().stats().published;
        status.note(format!(
            "{}: {published} generations published, {} sent{}.",
            if self.ingest.is_none() { "The broadcast has ended" } else { "Stopped" },
            megabytes(self.driver.sent()),
            self.describe_damage(),
        ));
        Ok(())
    }

    fn serve(&mut self, stop: &Stop, status: &mut Status) -> Result<()> {
        while !stop.is_asked() && !self.driver.role().is_done(clock::now()) {
            let more_waiting = self.take_input()?;
            self.exchange()?;
            let latest = if more_waiting { Instant::LONG_AGO } else { Instant::NEVER };
            self.driver.turn(latest, |_, _| {})?;
            self.exchange()?;
            status.update(|elapsed| self.describe(elapsed));
        }
        Ok(())
    }

    fn exchange(&mut self) -> Result<()> {
        Ok(self.recorder.exchange(self.driver.role_mut(), clock::now(), |_| {})?)
    }

    /// Returns whether it stopped with input perhaps left over.
    fn take_input(&mut self) -> Result<bool> {
        for _ in 0..CHUNKS_PER_TURN {
            let ingest = self.ingest.as_ref().filter(|_| self.recorder.has_room());
            let origin = self.driver.role_mut();
            match ingest.map_or(Ok(None), Ingest::poll)? {
                None => return Ok(false),
                Some(Input::Packets(chunk, damage)) => {
                    origin.ingest(clock::now(), &chunk.packets, chunk.keyframe);
                    self.read_bytes += chunk.packets.len() as u64;
                    self.damage = damage;
                }
                Some(Input::End(damage)) => {
                    origin.finish(clock::now());
                    (self.ingest, self.damage) = (None, damage);
                }
            }
        }
        Ok(true)
    }

    fn describe(&mut self, elapsed: Span) -> String {
        let stats = self.driver.role().stats();
        let read = self.read.read(self.read_bytes, elapsed);
        let state = match self.ingest {
            None => "ending",
            _ if !self.recorder.has_room() => "waiting for the disk",
            _ if read == Rate::ZERO => "waiting for input",
            _ if stats.published == 0 => "waiting for a keyframe",
            _ if read > self.cap => "the input is faster than --cap",
            _ => "live",
        };
        format!(
            "{state}: in {}, out {} to {} viewers, {} generations, sent {}{}",
            megabits(read),
            megabits(self.sent.read(self.driver.sent(), elapsed)),
            stats.children,
            stats.published,
            megabytes(self.driver.sent()),
            self.describe_damage(),
        )
    }

    fn describe_damage(&self) -> String {
        match self.damage {
            Damage { places: 0, .. } => String::new(),
            Damage { places, bytes } => {
                format!(", {bytes} damaged input bytes left out in {places} places")
            }
        }
    }
}
