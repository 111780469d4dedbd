//! Two real servers' lists in one process, under seeded faults and requests that are delayed and repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::catalogue::{Catalogue, Stage, StreamId};
use super::edits::Author;
use super::pair::Pair;
use super::requests::{Target, advance, put};
use super::settings::Settings;
use super::store::Store;
use super::{deletions, withdrawals};
use crate::directory::Line;
use crate::survivor::SurvivorCopy;

const NAMES: [&str; 3] = ["derby", "cup", "final"];

#[derive(Default)]
struct Network {
    running: [Option<(Arc<Pair>, Arc<Store>)>; 2],
    /// Whether each server's calls are lost.
    is_cut: [bool; 2],
    /// Every call that has been delivered, and to whom.
    recorded: Vec<(usize, Vec<u8>)>,
}

struct Servers {
    folder: TempDir,
    network: Arc<Mutex<Network>>,
}

impl Servers {
    /// Two that have met.
    fn new() -> Self {
        // Thousands of syncs would take minutes on a busy disk.
        let folder = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let servers = Self { folder, network: Arc::default() };
        (0..2).for_each(|side| servers.start(side));
        (0..2).for_each(|side| assert!(servers.get(side).unwrap().0.replicate()));
        servers
    }

    fn data(&self, side: usize) -> PathBuf {
        self.folder.path().join(side.to_string())
    }

    fn get(&self, side: usize) -> Option<(Arc<Pair>, Arc<Store>)> {
        self.network.lock().running[side].clone()
    }

    fn kill(&self, side: usize) {
        self.network.lock().running[side] = None;
    }

    fn start(&self, side: usize) {
        self.kill(side);
        let network = Arc::downgrade(&self.network);
        let line: Line = Box::new(move |_, request, _| {
            let network = network.upgrade().unwrap();
            let network = &mut *network.lock();
            let other = network.running[1 - side].as_ref().filter(|_| !network.is_cut[side]);
            let (other, _) = other.context("no answer")?;
            network.recorded.push((1 - side, request.into()));
            other.answer(request)
        });
        let store = Arc::new(Store::open(&self.data(side)).unwrap());
        let memory = SurvivorCopy::kept_in(self.folder.path(), &self.data(side), "token");
        let role = (String::new(), side == 1);
        let pair = Pair::new(role, (store.clone(), memory), "token", line, Vec::new()).unwrap();
        self.network.lock().running[side] = Some((pair.into(), store));
    }
}

struct Request {
    side: usize,
    name: String,
    /// [`Stage::Open`] for a `PUT`.
    stage: Stage,
    on_arrival: Arc<Catalogue>,
}

struct Model {
    dice: blake3::OutputReader,
    servers: Servers,
    waiting: Vec<Request>,
    /// All that each server has confirmed or learnt.
    known: [Catalogue; 2],
    backups: [Vec<Vec<u8>>; 2],
    /// The server whose disk was swapped since the two last agreed. Losing both disks loses data.
    swapped: Option<usize>,
    paths: BTreeSet<String>,
    folders: BTreeMap<PathBuf, StreamId>,
}

impl Model {
    fn draw(&mut self, below: usize) -> usize {
        let mut bytes = [0; 4];
        self.dice.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % below
    }

    fn pick<T: Clone>(&mut self, from: &[T]) -> Option<T> {
        from.get(self.draw(from.len().max(1))).cloned()
    }

    fn step(&mut self) -> Option<()> {
        let side = self.draw(2);
        match self.draw(24) {
            0..7 => self.arrive(side)?,
            7..13 => {
                let nth = self.draw(self.waiting.len().max(1));
                let request = (nth < self.waiting.len()).then(|| self.waiting.swap_remove(nth))?;
                self.carry_out(&request);
                if self.draw(3) == 0 {
                    let on_arrival = self.servers.get(side)?.1.read();
                    self.waiting.push(Request { side, on_arrival, ..request });
                }
            }
            13..16 => self.turn(side)?,
            16..18 => self.servers.network.lock().is_cut = [0; 2].map(|_| self.draw(2) == 0),
            18 => self.kill(side),
            19..21 => self.restart(side),
            21 => {
                let (_, store) = self.servers.get(side).filter(|(it, _)| it.has_caught_up())?;
                let (data, id) = (self.servers.data(side), self.draw(1 << 30) as u32);
                fs::write(data.join("withdrawn-trackers"), format!("{id:08x}")).unwrap();
                self.known[side].withdrawn.extend(withdrawals::gather(&data, &store).ids);
                self.turn(side)?;
            }
            _ => self.replay_a_call()?,
        }
        Some(())
    }

    fn arrive(&mut self, side: usize) -> Option<()> {
        let on_arrival = self.servers.get(side)?.1.read();
        let stages = [Stage::Open, Stage::Open, Stage::Over, Stage::Removed, Stage::Deleted];
        let ids = Vec::from_iter(on_arrival.streams.keys().map(StreamId::in_full));
        let name = if self.draw(4) == 0 { self.pick(&ids)? } else { self.pick(&NAMES)?.into() };
        let stage = self.pick(&stages)?;
        self.waiting.push(Request { side, name, stage, on_arrival });
        Some(())
    }

    fn carry_out(&mut self, &Request { side, ref name, stage, ref on_arrival }: &Request) {
        let (pair, store) = self.servers.get(side).unwrap();
        let is_alone = pair.refresh().is_none();
        if !pair.has_caught_up() {
            return;
        }
        let [has_hung_up, disk_fails] = [0; 2].map(|_| self.draw(8) == 0);
        let author = Author { side, unix_ms: self.draw(1_000) as u64, is_alone };
        let settings = Settings { title: Some(self.draw(3).to_string()), ..Settings::default() };
        let [file, draft] =
            ["streams.json", "streams.json.new"].map(|it| self.servers.data(side).join(it));
        let (before, file_before) = (store.read(), fs::read(&file).unwrap());
        disk_fails.then(|| fs::create_dir(&draft).unwrap());
        let target = &Target::new(name, on_arrival);
        let outcome = store.change_if(
            || !has_hung_up,
            |catalogue| match stage {
                Stage::Open => put(catalogue, target, settings, author).map(drop),
                _ => advance(catalogue, target, stage).map(drop),
            },
        );
        disk_fails.then(|| fs::remove_dir(&draft).unwrap());
        if has_hung_up || !matches!(outcome, Ok(Ok(()))) {
            assert!(
                store.read() == before && fs::read(&file).unwrap() == file_before,
                "a refusal changed something"
            );
        }
        let meant = on_arrival.listed_as(name);
        for (id, record) in
            store.read().streams.iter().filter(|(id, it)| before.streams.get(id) != Some(it))
        {
            let is_by_id = id.in_full() == *name;
            assert!(is_by_id || record.stage < Stage::Deleted, "{name} deleted a recording");
            match before.streams.contains_key(id) {
                false => assert!(self.paths.insert(id.name.clone()), "{id} has another's path"),
                true => assert!(is_by_id || meant.contains(id), "{name} did not mean {id}"),
            }
        }
        self.backups[side].push(file_before);
        self.turn(side);
    }

    /// As a server does every second, and after every change.
    fn turn(&mut self, side: usize) -> Option<()> {
        let (pair, _) = self.servers.get(side)?;
        match pair.replicate() {
            true => self.swapped = None,
            false => pair.catch_up_alone(),
        }
        Some(())
    }

    fn kill(&mut self, side: usize) {
        self.waiting.retain(|it| it.side != side);
        self.servers.kill(side);
    }

    fn restart(&mut self, side: usize) {
        self.kill(side);
        let data = self.servers.data(side);
        if self.draw(3) > 0 && *self.swapped.get_or_insert(side) == side {
            match self.pick(&self.backups[side].clone()).filter(|_| self.draw(2) == 0) {
                Some(backup) => fs::write(data.join("streams.json"), backup).unwrap(),
                None => fs::remove_file(data.join("streams.json")).unwrap_or_default(),
            }
        }
        self.servers.start(side);
    }

    fn replay_a_call(&mut self) -> Option<()> {
        let count = self.servers.network.lock().recorded.len();
        let nth = count - 1 - self.draw(count.min(8));
        let (side, call) = self.servers.network.lock().recorded[nth].clone();
        self.servers.get(side)?.0.answer(&call).unwrap();
        Some(())
    }

    fn check(&mut self, side: usize) {
        let Some((_, store)) = self.servers.get(side).filter(|(it, _)| it.has_caught_up()) else {
            return;
        };
        let catalogue = store.read();
        self.known[side].merge(Catalogue::clone(&catalogue)).unwrap();
        assert!(
            self.known[side] == *catalogue,
            "server {side} answers, and has forgotten something"
        );
        for (id, _) in catalogue.listed() {
            store.folder(id).create().unwrap();
            assert_eq!(self.folders.entry(store.folder_of(id)).or_insert(id.clone()), id);
        }
    }
}

#[test]
fn no_server_answers_from_an_old_list_and_no_request_reaches_a_match_that_it_did_not_mean() {
    let mut matches = 0;
    for seed in 0..100_u8 {
        println!("seed {seed}");
        let (waiting, known, backups, swapped, paths, folders) = Default::default();
        let (dice, servers) =
            (blake3::Hasher::new().update(&[seed]).finalize_xof(), Servers::new());
        let mut model = Model { dice, servers, waiting, known, backups, swapped, paths, folders };
        for _ in 0..1_000 {
            model.step();
            (0..2).for_each(|side| model.check(side));
        }
        model.servers.network.lock().is_cut = [false; 2];
        (0..2).for_each(|side| model.servers.start(side));
        for side in 0..2 {
            let (pair, _) = model.servers.get(side).unwrap();
            assert!(pair.replicate() && pair.has_caught_up());
            model.check(side);
        }
        assert!(model.known[0] == model.known[1], "they have met, and do not agree");
        matches += model.paths.len();
    }
    assert!(matches > 400, "only {matches} were added");
}

#[test]
fn a_restored_list_gives_a_new_match_neither_an_old_ones_id_nor_its_folder() {
    let data = TempDir::new().unwrap();
    Store::open(data.path()).unwrap().begin().unwrap();
    let file = data.path().join("streams.json");
    let backup = fs::read(&file).unwrap();
    let [(old, kept), (new, _)] = [false, true].map(|is_deleted| {
        fs::write(&file, &backup).unwrap();
        let store = Store::open(data.path()).unwrap();
        let (target, author) =
            (Target::new("cup", &store.read()), Author { side: 0, unix_ms: 0, is_alone: false });
        let (id, _) =
            store.change(|it| put(it, &target, Settings::default(), author)).unwrap().unwrap();
        store.folder(&id).create().unwrap();
        let folder = store.folder_of(&id);
        is_deleted.then(|| store.folder(&id).delete(&store.read().secret.unwrap()).unwrap());
        assert_eq!(folder.exists(), !is_deleted);
        (id, folder)
    });
    assert!(old.name != new.name && kept.ends_with("streams/cup") && kept.exists());
}

#[test]
fn a_request_that_comes_before_a_returning_server_has_caught_up_is_told_to_come_again() {
    let servers = Servers::new();
    servers.kill(0);
    add(&servers.get(1).unwrap().1, "cup").unwrap();
    servers.start(0);
    let (pair, store) = servers.get(0).unwrap();
    let arrive = || Target::new("cup", &store.read()).came_early(!pair.has_caught_up());
    let end = |target| store.change(|it| advance(it, &target, Stage::Over)).unwrap();
    let early = arrive();
    assert!(pair.replicate());
    assert_eq!(end(early).unwrap_err().status, 503);
    assert!(end(arrive()).is_ok());
}

#[test]
fn a_server_with_no_keys_cannot_carry_on_and_still_joins_the_other() {
    let servers = Servers::new();
    (0..2).for_each(|side| servers.kill(side));
    fs::remove_dir_all(servers.data(0)).unwrap();
    servers.start(0);
    let (first, _) = servers.get(0).unwrap();
    assert!(first.carry_on().is_err() && !first.has_caught_up());
    servers.start(1);
    assert!(first.replicate() && first.has_caught_up());
}

fn add(store: &Store, name: &str) -> Option<StreamId> {
    let (target, author) =
        (Target::new(name, &store.read()), Author { side: 0, unix_ms: 0, is_alone: false });
    let (id, _) = store.change(|it| put(it, &target, Settings::default(), author)).unwrap().ok()?;
    store.folder(&id).create().unwrap();
    Some(id)
}

fn delete(store: &Store, id: &StreamId) {
    let name = id.in_full();
    let target = Target::new(&name, &store.read());
    store.change(|it| advance(it, &target, Stage::Deleted)).unwrap().unwrap();
}

#[test]
fn a_recording_that_is_restored_is_not_deleted_again() {
    for restores_list in [false, true] {
        let servers = Servers::new();
        let (pair, store) = servers.get(0).unwrap();
        let (id, secret) = (add(&store, "cup").unwrap(), store.read().secret.unwrap());
        let file = servers.data(0).join("streams.json");
        let backup = fs::read(&file).unwrap();
        delete(&store, &id);
        deletions::delete_once(&store, &id, &secret, 0).unwrap();
        assert!(!store.folder_of(&id).exists() && pair.replicate());
        store.folder(&id).create().unwrap();
        restores_list.then(|| fs::write(&file, backup).unwrap());
        drop((pair, store));

        servers.start(0);
        let (pair, store) = servers.get(0).unwrap();
        assert!(pair.replicate());
        for side in [0, 1] {
            deletions::delete_once(&store, &id, &secret, side).unwrap();
            assert!(store.folder_of(&id).exists(), "on side {side}");
        }
        let would_delete = deletions::check(&store, &id, &secret, 0);
        assert!(would_delete.is_err(), "the API would confirm another deletion");
    }
}

#[test]
fn a_server_whose_disk_has_stalled_still_learns_what_the_other_has_saved() {
    let servers = Servers::new();
    let [(_, stalled), (_, other)] = [0, 1].map(|nth| servers.get(nth).unwrap());
    let id = add(&other, "cup").unwrap();
    std::thread::scope(|scope| {
        let while_stalled = stalled.change(|_| {
            scope.spawn(|| stalled.merge((*other.read()).clone()));
            let is_seen = (0..1000).any(|_| {
                std::thread::sleep(std::time::Duration::from_millis(10));
                stalled.read().streams.contains_key(&id)
            });
            Ok::<_, ()>(is_seen)
        });
        assert_eq!(while_stalled.unwrap(), Ok(true));
    });
    assert!(stalled.saved().streams.contains_key(&id));
}

#[test]
fn a_list_that_is_restored_without_the_receipts_repeats_no_deletion() {
    let data = TempDir::new().unwrap();
    let store = Store::open(data.path()).unwrap();
    store.begin().unwrap();
    let (id, secret) = (add(&store, "cup").unwrap(), store.read().secret.unwrap());
    delete(&store, &id);
    deletions::delete_once(&store, &id, &secret, 0).unwrap();
    store.folder(&id).create().unwrap();
    fs::remove_dir(store.receipt(&id)).unwrap();
    drop(store);
    let store = Store::open(data.path()).unwrap();
    deletions::delete_once(&store, &id, &secret, 0).unwrap();
    assert!(store.folder_of(&id).exists());
}

#[test]
fn a_standby_that_missed_a_deletion_does_it_as_the_first_server() {
    let servers = Servers::new();
    let [(pair, first), (_, standby)] = [0, 1].map(|nth| servers.get(nth).unwrap());
    let (id, secret) = (add(&first, "cup").unwrap(), first.read().secret.unwrap());
    delete(&first, &id);
    deletions::delete_once(&first, &id, &secret, 0).unwrap();
    assert!(pair.replicate());
    standby.folder(&id).create().unwrap();
    deletions::delete_once(&standby, &id, &secret, 0).unwrap();
    assert!(!standby.folder_of(&id).exists());
    assert_eq!(standby.read().streams[&id].deleted_by, [true; 2]);
}

#[test]
fn a_match_that_a_restored_list_lacks_comes_back_by_its_id_with_its_folder() {
    let data = TempDir::new().unwrap();
    let open = || Store::open(data.path()).unwrap();
    open().begin().unwrap();
    let backup = fs::read(data.path().join("streams.json")).unwrap();
    let id = add(&open(), "cup").unwrap();
    fs::write(data.path().join("streams.json"), backup).unwrap();
    let store = open();
    assert_eq!(add(&store, "cup.1"), None);
    assert_eq!(add(&store, &id.in_full()).as_ref(), Some(&id));
    assert!(store.folder_of(&id).ends_with("streams/cup"));
    delete(&store, &id);
    assert_eq!(add(&store, &id.in_full()), None);
}

#[test]
fn a_folder_that_was_copied_without_its_label_is_known_by_its_link() {
    let data = TempDir::new().unwrap();
    let store = Store::open(data.path()).unwrap();
    let id = add(&store, "cup").unwrap();
    let folder = store.folder_of(&id);
    fs::remove_file(folder.join(format!("id-{}", id.in_full()))).unwrap();
    for (name, is_ours) in [("cup", false), (&id.name[..], true)] {
        let link = format!("swarmcast://{}@a.test:1?name={name}", "ab".repeat(32));
        fs::write(folder.join("link"), link).unwrap();
        assert_eq!(store.folder_of(&id) == folder, is_ours);
    }
}

#[test]
fn a_server_that_cannot_save_goes_by_the_others_list_and_does_not_claim_to_have_it() {
    let servers = Servers::new();
    let [(_, failing), (pair, store)] = [0, 1].map(|side| servers.get(side).unwrap());
    let draft = servers.data(0).join("streams.json.new");
    fs::create_dir(&draft).unwrap();
    add(&store, "cup").unwrap();
    assert!(!pair.replicate() && !pair.replicate() && failing.read() == store.read());
    fs::remove_dir(&draft).unwrap();
    assert!(pair.replicate() && failing.saved() == store.read());
}
