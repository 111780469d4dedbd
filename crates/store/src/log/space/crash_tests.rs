//! Crashes retention before each of its deletions and syncs, and after the last. See journal 2603.
//!
//! It changes only names. So the names that real folders have at each step, and those that they had
//! when they were last synced, give every state that a crash can leave.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use super::tests::{Data, Source, edit};
use crate::log::DEFAULT_RETENTION_BYTES;
use crate::log::crash_states::{WATCH, Watch, before_step, names_in};

/// Has `data` retain `limit` bytes, and calls `check` in each state that a crash could leave.
fn each_crash(data: &Data, limit: u64, check: impl Fn()) {
    let folders = ["log", "input"].map(|it| data.folder.path().join(it));
    let files = folders.iter().flat_map(|it| names_in(it));
    let contents = BTreeMap::from_iter(files.map(|it| (it.clone(), fs::read(it).unwrap())));
    let durable = folders.clone().map(|it| (it.clone(), names_in(&it)));
    WATCH.set(Some(Watch { folders: durable, outcomes: BTreeSet::new() }));
    data.retain(limit, None);
    before_step(None);
    let (outcomes, retained) = (WATCH.take().unwrap().outcomes, data.read().pictures());
    assert!(outcomes.len() > 5);
    let ends = data.folder.path().join("log.ends");
    let noted = fs::read(&ends).unwrap();
    for names in outcomes {
        folders.iter().flat_map(|it| names_in(it)).for_each(|it| fs::remove_file(it).unwrap());
        for name in &names {
            // Notes are empty.
            fs::write(name, contents.get(name).map_or(&[][..], Vec::as_slice)).unwrap();
        }
        fs::write(&ends, &noted).unwrap();
        assert!(data.read().pictures().is_superset(&retained), "{names:?}");
        check();
    }
}

#[test]
fn the_newest_confirmed_record_survives_a_crash_while_retention_deletes() {
    // The second is less than one segment.
    for limit in [600_000, 1] {
        let mut data = Data::new();
        for source in [Source::File, Source::Encoder, Source::File, Source::Encoder] {
            data.record(source, 10);
        }
        let epoch = data.open(limit).last_epoch();
        each_crash(&data, limit, || {
            let held = data.read();
            assert_eq!((held.log.last(), held.flaws), (Some(&40), 0), "{held:?}");
            assert_eq!(data.open(limit).last_epoch(), epoch);
            data.retain(limit, None);
            assert!(data.bytes() <= limit.max(200_000) && data.read().flaws == 0);
        });
    }
}

#[test]
fn so_does_the_newest_intact_record_though_damage_follows_it() {
    let mut data = Data::new();
    data.record(Source::File, 30);
    data.log_files().iter().rev().take(3).for_each(|it| edit(it, |bytes| bytes.fill(0)));
    let newest = data.read().log.pop();
    each_crash(&data, 1, || {
        assert_eq!(data.read().log.pop(), newest);
        assert!(data.open(DEFAULT_RETENTION_BYTES).last_epoch().is_some());
    });
}
