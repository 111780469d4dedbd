//! One second in the life of a server. The dashboard, the metrics and the log all show these.

use serde::ser::Serializer;
use swarmcast_proto::diagnostics::DropCounters;

use super::Screens;
use super::figure::{Figure, by_name};

/// How a server stands.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct Reading {
    /// In a word or a few, such as `live`.
    pub state: &'static str,
    /// It is doing its job, and not waiting for something.
    pub ready: bool,
    /// Its job is to wait until the other origin fails, so it has no stream to serve.
    #[serde(skip)]
    pub is_standing_by: bool,
    /// What its operator should know.
    pub warnings: Vec<Warning>,
    /// In JSON, each is a member under its name.
    #[serde(flatten, serialize_with = "by_name")]
    pub figures: Vec<Figure>,
    /// The figures of each rendition, in the order of their numbers, if there are several.
    #[serde(serialize_with = "each_by_name", skip_serializing_if = "Vec::is_empty")]
    pub renditions: Vec<Vec<Figure>>,
    /// What people see, in detail. Only the latest reading keeps it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub screens: Option<Screens>,
    /// If the server has many streams: each of them. Only the latest reading keeps these.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub streams: Option<Vec<StreamReading>>,
    /// What it has dropped so far. In JSON, each count is under a name such as `child.timed_out`.
    #[serde(serialize_with = "by_reason")]
    pub drops: DropCounters,
}

/// How one of a server's streams stands.
#[derive(Clone, Debug, serde::Serialize)]
pub struct StreamReading {
    /// As in its link, so it needs no escaping.
    pub name: String,
    /// Any text.
    pub title: String,
    /// As the API gives it.
    pub state: &'static str,
    /// What it has come to so far, as the API gives it.
    pub summary: serde_json::Value,
    /// As in its reading. While it has none, these two are of its old video.
    pub viewers: f64,
    /// See [`Self::viewers`].
    pub egress_bytes_per_second: f64,
    /// `None` while it is idle, and once it is over.
    pub reading: Option<Reading>,
}

impl Reading {
    /// The value of the figure with this `name`, if it is known.
    pub fn figure(&self, name: &str) -> Option<f64> {
        self.figures.iter().find(|it| it.name == name)?.value
    }
}

/// Something wrong, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Warning {
    /// For programs. It stays the same while the trouble lasts.
    pub code: &'static str,
    /// For people.
    pub text: String,
}

fn each_by_name<S: Serializer>(lists: &[Vec<Figure>], serializer: S) -> Result<S::Ok, S::Error> {
    #[derive(serde::Serialize)]
    struct Named<'a>(#[serde(serialize_with = "by_name")] &'a [Figure]);
    serializer.collect_seq(lists.iter().map(|figures| Named(figures)))
}

fn by_reason<S: Serializer>(drops: &DropCounters, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(drops.iter().map(|(what, why, count)| (format!("{what}.{why}"), count)))
}
