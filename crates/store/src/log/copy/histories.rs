//! Drawn histories of a pair: two copiers on virtual time, each with a real folder. Whenever either says that the
//! folders are level, or that its past is whole, that must be true of what can be read from the two.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::copy::{CatchUp, Copier, Past};
use swarmcast_proto::{ConnectionId, Net, PeerAddress, PeerKey, Rate, Role};
use tempfile::TempDir;

use super::tests::{NO_LIMIT, Server, reads};
use super::*;
use crate::log::disk::{Disk, Folder};
use crate::log::input::{InputFinding, replay_input};
use crate::log::{Finding, LogError, copies_in, replay, trim};
use crate::samples::key;

const STEP: TimeDelta = TimeDelta::millis(5);

#[derive(Default)]
struct Sent(Vec<Vec<u8>>);

impl Net for Sent {
    fn key(&self) -> PeerKey {
        unimplemented!()
    }

    fn sent(&self) -> u64 {
        0
    }

    fn connect(&mut self, _: PeerAddress) -> Option<ConnectionId> {
        None
    }

    fn punch(&mut self, _: SocketAddr) {}

    fn close(&mut self, _: ConnectionId) {}

    fn address(&self, _: ConnectionId) -> SocketAddr {
        unimplemented!()
    }

    fn send_truncated(&mut self, _: ConnectionId, _: &[u8], _: usize) {}

    fn send_unconnected(&mut self, _: SocketAddr, payload: &[u8]) {
        self.0.push(payload.into());
    }
}

/// What can be read from a folder: generations by their numbers, and records of input by session and offset.
#[derive(Debug, Default, PartialEq)]
struct Readable {
    log: BTreeSet<u32>,
    input: BTreeSet<(u64, u64)>,
}

impl Readable {
    fn of(data: &Path) -> Self {
        let mut it = Self::default();
        let note = |finding| {
            if let Finding::Intact(generation) = finding {
                it.log.insert(generation.id().seq);
            }
            Ok::<_, LogError>(())
        };
        replay(data, &key().stream(), note).unwrap();
        for folder in copies_in(data).into_iter().chain([data.into()]) {
            let note = |finding| {
                if let InputFinding::Intact(record) = finding {
                    it.input.insert((record.session.id, record.offset));
                }
                Ok::<_, LogError>(())
            };
            replay_input(&folder, note).unwrap();
        }
        it
    }
}

struct History {
    servers: [Server; 2],
    backups: [Option<TempDir>; 2],
    is_full: [bool; 2],
    next_seq: u32,
    rng: ChaCha8Rng,
}

impl History {
    /// Something happens while the copy is not running.
    fn draw(&mut self) {
        let side = self.rng.random_range(0..2);
        let server = &mut self.servers[side];
        let mut log = Folder::new(&server.path().join("log"));
        match self.rng.random_range(0..10) {
            // It is parted from the other, or that is down.
            0..3 => server.record(NO_LIMIT, take(&mut self.next_seq), &reads(3)),
            3 => {
                let seqs = take(&mut self.next_seq);
                self.servers.iter().for_each(|it| it.record(NO_LIMIT, seqs.clone(), &reads(2)));
            }
            4 => self.is_full[side] ^= true,
            // As the short log of a full disk does.
            5 => {
                if let [.., (number, _), _] = log.list().unwrap_or_default()[..] {
                    trim::remove(&mut log, number).unwrap();
                }
            }
            6 => server.folder = tempfile::tempdir().unwrap(),
            7 => self.backups[side] = Some(copy_of(server.path())),
            8 => self.backups[side].iter().for_each(|it| server.folder = copy_of(it.path())),
            _ => damage(server.path(), &mut self.rng),
        }
    }

    /// Both run for so long, and are killed. Returns whether both said that they were level.
    fn run(&mut self, time: TimeDelta, loss: f64) -> bool {
        let logs = self.servers.each_ref().map(|it| it.open(NO_LIMIT).0);
        let mut disks = logs.each_ref().map(|it| it.copy_disk().unwrap());
        let (began, address) = (Instant::ZERO, SocketAddr::from(([127, 0, 0, 1], 1)));
        let mut roles = [0, 1].map(|side| {
            disks[side].failed =
                if self.is_full[side] { Instant::NEVER } else { Instant::LONG_AGO };
            let mut role = CatchUp::new(Copier::new(&key(), self.rng.random(), began), address);
            role.share = Rate::kbps(50_000);
            role
        });
        let (mut now, mut claims) = (began, [(false, false); 2]);
        while now < began + time && claims != [(true, true); 2] {
            now += STEP;
            for side in 0..2 {
                let (role, mut net) = (&mut roles[side], Sent::default());
                role.on_timer(now, &mut net);
                while let Some(task) = role.copier.poll_task() {
                    role.copier.on_outcome(now, disks[side].perform(&task).unwrap());
                }
                let claim =
                    (role.copier.is_level_since(began), role.copier.past(now) == Past::Whole);
                if std::mem::replace(&mut claims[side], claim) != claim {
                    let [own, other] =
                        [side, 1 - side].map(|it| Readable::of(self.servers[it].path()));
                    assert!(!claim.0 || own == other, "it is called level: {own:?}, {other:?}");
                    assert!(!claim.1 || own.log.is_superset(&other.log), "it is called whole");
                }
                for packet in net.0.iter().filter(|_| !self.rng.random_bool(loss)) {
                    roles[1 - side].on_unconnected(now, address, packet, &mut Sent::default());
                }
            }
        }
        claims == [(true, true); 2]
    }
}

fn take(next_seq: &mut u32) -> std::ops::Range<u32> {
    *next_seq += 3;
    *next_seq - 3..*next_seq
}

fn copy_of(data: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    assert!(
        Command::new("cp")
            .arg("-r")
            .arg(data.join("."))
            .arg(copy.path())
            .status()
            .unwrap()
            .success()
    );
    copy
}

/// Spoils one byte of any segment.
fn damage(data: &Path, rng: &mut ChaCha8Rng) {
    let segments = |folder: Folder| {
        folder.list().unwrap_or_default().into_iter().map(move |it| folder.path_of(it.0))
    };
    let files = Vec::from_iter(Shelf::ALL.into_iter().flat_map(|it| segments(it.folder_in(data))));
    let Some(file) = files.get(rng.random_range(0..files.len().max(1))) else { return };
    let mut bytes = fs::read(file).unwrap();
    let place = (bytes.len() as f64 * rng.random::<f64>()) as usize;
    bytes.iter_mut().skip(place).take(1).for_each(|it| *it ^= 0x10);
    fs::write(file, bytes).unwrap();
}

#[test]
fn whatever_is_called_level_or_whole_is_so_and_with_room_and_a_link_both_become_so() {
    let seeds = std::env::var("HISTORIES").map_or(40, |it| it.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let (servers, rng) = (Server::pair(), ChaCha8Rng::seed_from_u64(seed));
        let mut history =
            History { servers, backups: [None, None], is_full: [false; 2], next_seq: 0, rng };
        for _ in 0..10 {
            history.draw();
            let time = TimeDelta::millis([0, 300, 700, 3_000][history.rng.random_range(0..4)]);
            history.run(time, [0.0, 0.1][seed as usize % 2]);
        }
        history.is_full = [false; 2];
        history.run(TimeDelta::ZERO, 0.0);
        let before = history.servers.each_ref().map(|it| Readable::of(it.path()));
        assert!(history.run(TimeDelta::secs(60), 0.0), "they never became level");
        let after = Readable::of(history.servers[0].path());
        assert!(
            before
                .iter()
                .all(|it| after.log.is_superset(&it.log) && after.input.is_superset(&it.input))
        );
    }
}
