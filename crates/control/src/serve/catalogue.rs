//! Every stream that the API has made. See journals 1231 and 1400.
//!
//! Two copies merge to the same result in any order, and nothing in a record ever goes back. So two
//! servers need no leader, and an old copy cannot undo an end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use swarmcast_proto::StreamUrl;

use super::edits::{Author, Edits};
use super::keys::ServerSecret;
use super::settings::Settings;
use crate::bill::Parts;
use crate::bill::summary::Summary;

/// No two streams have the same. Its `number` counts those that have been added under one name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct StreamId {
    /// What its link, its video's paths and its encoders' addresses call it.
    pub name: String,
    pub number: u32,
}

impl StreamId {
    /// What the API calls it, to tell it from any other of its name.
    pub fn in_full(&self) -> String {
        format!("{}.{}", self.name, self.number)
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.number {
            1 => write!(f, "{}", self.name),
            number => write!(f, "{}.{number}", self.name),
        }
    }
}

impl From<StreamId> for String {
    fn from(id: StreamId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for StreamId {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let (name, number) = text.split_once('.').unwrap_or((&text, "1"));
        Ok(Self { name: StreamUrl::parse_name(name)?, number: number.parse()? })
    }
}

/// It only ever moves on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    #[default]
    Open,
    Over,
    Removed,
    /// And its recording is to be deleted.
    Deleted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub stage: Stage,
    /// The name that it was added under, if its id has a random ending. Release 0.5 gave few ids one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub alias: Option<String>,
    /// Every server agreed that its name was free, so its page and its folder need no random ending.
    #[serde(default, skip_serializing_if = "is_default")]
    pub owns_name: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub edits: Edits,
    /// The values that requests to a lone server gave, and that it had already.
    #[serde(default, skip_serializing_if = "is_default")]
    pub restated: Edits,
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Settings,
    /// What the first server and the standby counted under release 0.5.
    #[serde(default, skip_serializing_if = "is_default")]
    pub summaries: [Summary; 2],
    #[serde(default, skip_serializing_if = "is_default")]
    pub parts: Parts,
    /// One is set by each server that has deleted its recording. Whatever is there after both has been restored.
    #[serde(default, skip_serializing_if = "is_default")]
    pub deleted_by: [bool; 2],
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Record {
    /// The name that it was added under.
    pub fn name<'a>(&'a self, id: &'a StreamId) -> &'a str {
        self.alias.as_ref().unwrap_or(&id.name)
    }

    /// What its page, its figures and the log call it.
    pub fn label<'a>(&'a self, id: &'a StreamId) -> &'a str {
        if self.owns_name { self.name(id) } else { &id.name }
    }

    pub fn title<'a>(&'a self, id: &'a StreamId) -> &'a str {
        self.settings.title.as_deref().unwrap_or(self.name(id))
    }

    /// Of several streams with one name, the name stands for the one in which this is greatest.
    pub fn precedence(&self, id: &StreamId) -> impl Ord + use<> {
        (Reverse(self.stage.min(Stage::Removed)), self.summary().has_begun(), id.number)
    }

    pub fn set(&mut self, settings: Settings, author: Author) {
        self.edits.note(&mut self.restated, [&self.settings, &settings], author);
        self.settings = settings;
    }

    /// Of a removed stream, only that fact and its name are kept.
    pub fn advance(&mut self, stage: Stage) {
        self.stage = self.stage.max(stage);
        if self.stage >= Stage::Removed {
            let Self { stage, alias, owns_name, deleted_by, .. } = std::mem::take(self);
            *self = Self { stage, alias, owns_name, deleted_by, ..Self::default() };
        }
    }

    /// Each field that the servers were given different values of while apart, with the one that does not hold.
    pub fn conflicts(&self) -> impl Iterator<Item = (&str, &str)> {
        self.edits.conflicts(&self.restated)
    }

    pub fn summary(&self) -> Summary {
        self.bill().total()
    }

    pub fn bill(&self) -> Parts {
        let mut parts = self.parts.clone();
        (0..2).for_each(|side| parts.add_old(self.summaries[side], side));
        parts
    }

    fn merge(&mut self, other: Self) -> serde_json::Result<()> {
        self.edits.merge(other.edits);
        self.restated.merge(other.restated);
        self.owns_name |= other.owns_name;
        self.deleted_by = [0, 1].map(|nth| self.deleted_by[nth] || other.deleted_by[nth]);
        self.settings = self.edits.applied_to((&self.settings).max(&other.settings))?;
        self.summaries = [0, 1].map(|nth| self.summaries[nth].latest(other.summaries[nth]));
        self.parts.merge(&other.parts, Summary::latest);
        self.alias = self.alias.take().max(other.alias);
        self.advance(other.stage);
        Ok(())
    }
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalogue {
    /// `None` on a new disk, until the other server has been asked for it.
    pub secret: Option<ServerSecret>,
    pub streams: BTreeMap<StreamId, Record>,
    /// The ids of trackers' keys that are no longer good. It only grows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub withdrawn: BTreeSet<u32>,
}

impl Catalogue {
    /// The last stream whose id has this `name`, which may have been removed.
    pub fn last_named(&self, name: &str) -> Option<(&StreamId, &Record)> {
        let id = |number| StreamId { name: name.into(), number };
        self.streams.range(id(0)..=id(u32::MAX)).next_back()
    }

    /// Every stream that has had this `name` or has it as its id, ending with the one that it stands for.
    pub fn called(&self, name: &str) -> Vec<(&StreamId, &Record)> {
        let is_called = |(id, record): &(&StreamId, &Record)| {
            id.name == name
                || record.name(id) == name
                || (name.contains('.') && id.in_full() == name)
        };
        let mut streams = Vec::from_iter(self.streams.iter().filter(is_called));
        streams.sort_by_key(|(id, record)| record.precedence(id));
        streams
    }

    /// Of those, the ones that have not been removed. There are two only if each server added one.
    pub fn listed_as(&self, name: &str) -> Vec<StreamId> {
        let listed = self.called(name).into_iter().filter(|(_, it)| it.stage < Stage::Removed);
        listed.map(|(id, _)| id.clone()).collect()
    }

    /// Those that have not been removed.
    pub fn listed(&self) -> impl Iterator<Item = (&StreamId, &Record)> {
        self.streams.iter().filter(|(_, record)| record.stage < Stage::Removed)
    }

    pub fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.secret.zip(other.secret).is_none_or(|(ours, theirs)| ours == theirs),
            "its streams have other keys; give one of the two an empty --data folder"
        );
        self.secret = self.secret.or(other.secret);
        self.withdrawn.extend(other.withdrawn);
        for (id, theirs) in other.streams {
            match self.streams.get_mut(&id) {
                Some(ours) if *ours == theirs => {}
                Some(ours) => ours.merge(theirs)?,
                None => _ = self.streams.insert(id, theirs),
            }
        }
        Ok(())
    }

    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("its keys are text")
    }

    pub fn digest(&self) -> String {
        blake3::hash(&self.to_json()).to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(stage: Stage, unix_ms: u64, title: &str, tickets: bool) -> Catalogue {
        let settings = Settings { title: Some(title.into()), tickets, ..Settings::default() };
        let mut record = Record::default();
        record.set(settings, Author { side: usize::from(title == "y"), unix_ms, is_alone: false });
        record.advance(stage);
        Catalogue {
            streams: [(StreamId { name: "a".into(), number: 1 }, record)].into(),
            ..Catalogue::default()
        }
    }

    fn merged(copies: &[&Catalogue]) -> Record {
        let mut all = Catalogue::default();
        copies
            .iter()
            .for_each(|it| all.merge(serde_json::from_slice(&it.to_json()).unwrap()).unwrap());
        all.last_named("a").unwrap().1.clone()
    }

    #[test]
    fn copies_merge_alike_in_any_order_and_none_undoes_an_end_or_makes_a_match_free() {
        let mut copies = Vec::new();
        for stage in [Stage::Open, Stage::Over, Stage::Removed, Stage::Deleted] {
            for (unix_ms, title, tickets) in
                [(0, "x", false), (0, "y", false), (5, "w", false), (0, "w", true)]
            {
                copies.push(with(stage, unix_ms, title, tickets));
            }
        }
        for (a, b) in copies.iter().flat_map(|a| copies.iter().map(move |b| (a, b))) {
            let (alone, both) = (merged(&[a]), merged(&[a, b]));
            assert!(both.stage >= alone.stage);
            assert!(
                both.settings.tickets >= alone.settings.tickets || both.stage >= Stage::Removed
            );
            copies.iter().for_each(|c| assert_eq!(merged(&[a, b, c]), merged(&[c, b, a, b])));
        }
    }

    #[test]
    fn edits_made_apart_are_both_kept_and_a_slow_clock_cannot_undo_a_later_one() {
        let titled = |title: &str| Settings { title: Some(title.into()), ..Settings::default() };
        let mut a = Record::default();
        a.set(titled("first"), Author { side: 0, unix_ms: 10, is_alone: false });
        let mut b = a.clone();
        a.set(
            Settings { public: false, ..titled("a") },
            Author { side: 0, unix_ms: 20, is_alone: false },
        );
        b.set(titled("b"), Author { side: 1, unix_ms: 30, is_alone: false });
        a.merge(b.clone()).unwrap();
        assert_eq!(a.settings, Settings { public: false, ..titled("b") });
        assert_eq!(Vec::from_iter(a.conflicts()), [("title", "\"a\"")]);

        a.set(titled("last"), Author { side: 0, unix_ms: 5, is_alone: false });
        b.merge(a).unwrap();
        assert_eq!((b.conflicts().count(), b.settings), (0, titled("last")));
    }

    #[test]
    fn an_old_conflict_does_not_let_a_lone_server_undo_a_field_that_it_left_alone() {
        let set = |record: &mut Record, side, unix_ms, title: &str, public| {
            let settings = Settings { title: Some(title.into()), public, ..Settings::default() };
            record.set(settings, Author { side, unix_ms, is_alone: true });
        };
        let [mut a, mut b]: [Record; 2] = Default::default();
        set(&mut a, 0, 1, "a", true);
        set(&mut b, 1, 2, "b", true);
        a.merge(b).unwrap();
        let mut b = a.clone();
        set(&mut a, 0, 3, "new", true);
        set(&mut b, 1, 4, "b", false);
        a.merge(b).unwrap();
        assert_eq!((a.settings.title.as_deref(), a.settings.public), (Some("new"), false));
    }

    /// Both servers have the title "old" when they part. Each of `requests` is a side, a title, and `public`.
    fn after_parting(requests: &[(usize, &str, bool)]) -> (String, Vec<String>) {
        let settings = |title: &str, public| Settings {
            title: Some(title.into()),
            public,
            ..Settings::default()
        };
        let mut record = Record::default();
        record.set(settings("old", true), Author { side: 0, unix_ms: 1, is_alone: false });
        let mut copies = [record.clone(), record];
        for (&(side, title, public), unix_ms) in requests.iter().zip(10..) {
            copies[side].set(settings(title, public), Author { side, unix_ms, is_alone: true });
        }
        let [mut both, other] = copies;
        both.merge(other).unwrap();
        let warnings = both.conflicts().filter(|(field, _)| *field == "title");
        let warnings = warnings.map(|(_, value)| value.trim_matches('"').into()).collect();
        both.set(both.settings.clone(), Author { side: 0, unix_ms: 0, is_alone: false });
        assert_eq!(both.conflicts().count(), 0, "adding it again settles them");
        (both.settings.title.unwrap(), warnings)
    }

    #[test]
    fn no_value_that_was_confirmed_apart_gives_way_in_silence() {
        for (requests, holds, gives_way) in [
            (&[(0, "new", true), (1, "old", true)][..], "old", "new"),
            (&[(0, "new", true), (1, "old", false)], "new", "old"),
            (&[(0, "new", true), (1, "old", false), (1, "old", false)], "new", "old"),
            (&[(1, "a", true), (0, "b", true), (0, "c", true)], "c", "a"),
        ] {
            assert_eq!(after_parting(requests), (holds.into(), vec![gives_way.into()]));
        }
    }
}
