//! Every stream that the API has made. See journal 1231.
//!
//! Two copies merge to the same result in any order, and nothing in a record ever goes back. So two
//! servers need no leader, and an old copy cannot undo an end.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use swarmcast_proto::StreamUrl;

use super::keys::ServerSecret;
use super::settings::Settings;
use crate::origin::summary::Summary;

/// A name may be used again once its stream is removed, by one with the next `number`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct StreamId {
    pub name: String,
    pub number: u32,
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
    /// A random number for each time that it was made: servers that could not hear each other may each
    /// have used its id. Once it is deleted, these are the ones that the deletion named. See journal 1285.
    #[serde(default, skip_serializing_if = "is_default")]
    pub creations: BTreeSet<u64>,
    /// How often its settings have changed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revision: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Settings,
    /// What the first server has counted, and what the standby has.
    #[serde(default, skip_serializing_if = "is_default")]
    pub summaries: [Summary; 2],
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Record {
    /// Of a removed stream, only that fact and its creations are kept.
    pub fn advance(&mut self, stage: Stage) {
        self.stage = self.stage.max(stage);
        if self.stage >= Stage::Removed {
            let creations = std::mem::take(&mut self.creations);
            *self = Self { stage: self.stage, creations, ..Self::default() };
        }
    }

    pub fn summary(&self) -> Summary {
        self.summaries[0].plus(self.summaries[1])
    }

    fn merge(&mut self, other: Self) {
        // Servers that could not hear each other may each have made it. Then it is paid if either said so.
        let rank = |it: &Self| (it.settings.tickets, it.revision, it.settings.clone());
        (_, self.revision, self.settings) = rank(self).max(rank(&other));
        self.summaries = [0, 1].map(|nth| self.summaries[nth].latest(other.summaries[nth]));
        match [self.stage, other.stage].map(|it| it == Stage::Deleted) {
            [true, false] => {}
            [false, true] => self.creations = other.creations,
            _ => self.creations.extend(other.creations),
        }
        self.advance(other.stage);
    }
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalogue {
    /// `None` on a new disk, until the other server has been asked for it.
    pub secret: Option<ServerSecret>,
    pub streams: BTreeMap<StreamId, Record>,
}

impl Catalogue {
    /// The last stream to have this `name`, which may have been removed.
    pub fn last_named(&self, name: &str) -> Option<(&StreamId, &Record)> {
        let id = |number| StreamId { name: name.into(), number };
        self.streams.range(id(0)..=id(u32::MAX)).next_back()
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
        other.streams.into_iter().for_each(|(id, record)| {
            self.streams.entry(id).and_modify(|it| it.merge(record.clone())).or_insert(record);
        });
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

    fn with(stage: Stage, revision: u64, title: &str, tickets: bool) -> Catalogue {
        let settings = Settings { title: Some(title.into()), tickets, ..Settings::default() };
        let mut record = Record {
            revision,
            settings,
            creations: [title.as_bytes()[0].into()].into(),
            ..Record::default()
        };
        record.advance(stage);
        Catalogue {
            secret: None,
            streams: [(StreamId { name: "a".into(), number: 1 }, record)].into(),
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
            for (revision, title, tickets) in
                [(0, "x", false), (0, "y", false), (5, "w", false), (0, "w", true)]
            {
                copies.push(with(stage, revision, title, tickets));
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
    fn a_deletion_names_only_the_creations_that_were_known_to_it() {
        let [deleted, x, y] = [(Stage::Deleted, "x"), (Stage::Open, "x"), (Stage::Open, "y")]
            .map(|(stage, title)| with(stage, 0, title, false));
        assert_eq!(merged(&[&y, &deleted]).creations, merged(&[&x]).creations);
        assert_eq!(merged(&[&y, &x]).creations.len(), 2);
    }
}
