//! What people see, from the origin's sample of them: figures, breakdowns and histograms.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use swarmcast_proto::wire::{Nat, ScreenReport, Viewing};
use swarmcast_proto::{Respondent, Sample, Start};

use super::figure::{Figure, by_name};

const FIRST_PICTURE_BUCKETS: [f64; 10] = [0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0, 8.0, 12.0, 20.0];
const AGE_BUCKETS: [f64; 9] = [0.5, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 8.0, 15.0];
const RENDITIONS: [&str; 8] = ["0", "1", "2", "3", "4", "5", "6", "7"];

type Label = (&'static str, &'static str);
type Labels = Vec<Label>;
type Seconds = Family<Labels, Counter<f64, AtomicU64>>;

fn labels(report: &ScreenReport) -> Labels {
    let nat = match report.nat {
        Nat::Open => "open",
        Nat::Cone => "cone",
        Nat::Symmetric => "symmetric",
        Nat::Blocked => "blocked",
    };
    vec![
        ("client", if report.is_browser { "browser" } else { "native" }),
        ("nat", nat),
        ("path", report.path.into()),
        ("rendition", RENDITIONS[usize::from(report.rendition)]),
    ]
}

fn wants_picture(it: &Respondent) -> bool {
    it.is_present && it.report.viewing != Viewing::Paused
}

fn is_watching(it: &Respondent) -> bool {
    // What a viewer reported before it left is still being counted.
    (wants_picture(it) || it.frozen > 0.0) && it.report.first_picture.is_some()
}

/// The age of its picture, in seconds, if that is moving. One that has stopped counts as frozen, and may have been removed.
fn picture_age(it: &Respondent) -> Option<f64> {
    let age = ScreenReport::UNIT * i64::from(it.report.picture_age);
    (is_watching(it) && it.report.viewing == Viewing::Playing).then(|| age.as_secs_f64())
}

/// Running totals since the origin started. Clones share them.
#[derive(Clone, Debug)]
pub struct ScreenTotals {
    viewing: Seconds,
    watched: Seconds,
    frozen: Seconds,
    failed_starts: Family<Labels, Counter>,
    first_picture: Family<Labels, Histogram>,
    picture_age: Family<Labels, Histogram>,
}

impl Default for ScreenTotals {
    fn default() -> Self {
        Self {
            viewing: Family::default(),
            watched: Family::default(),
            frozen: Family::default(),
            failed_starts: Family::default(),
            first_picture: Family::new_with_constructor(|| Histogram::new(FIRST_PICTURE_BUCKETS)),
            picture_age: Family::new_with_constructor(|| Histogram::new(AGE_BUCKETS)),
        }
    }
}

impl ScreenTotals {
    /// Adds the latest sample, and describes it.
    pub fn add(&self, sample: &Sample) -> Screens {
        let seconds = sample.interval.as_secs_f64();
        let (mut groups, mut states) = (BTreeMap::<Label, Vec<_>>::new(), BTreeMap::new());
        let all = &sample.respondents[..];
        let with = |it: &Respondent, state: Viewing| {
            [&labels(&it.report)[..], &[("state", state.into())]].concat()
        };
        let (present, mut shares) = (Respondent::votes(all, |it| it.is_present), BTreeMap::new());
        let prefixes: f64 = present.iter().map(|(_, vote)| vote).sum();
        for (it, vote) in present {
            *shares.entry(it.report.viewing.into()).or_default() += vote / prefixes;
            self.viewing.get_or_create(&with(it, it.report.viewing)).inc_by(seconds * vote);
            *states.entry(it.report.viewing.into()).or_default() += 1;
        }
        let mut observed = None;
        for (it, vote) in Respondent::votes(all, is_watching) {
            let labels = labels(&it.report);
            self.watched.get_or_create(&labels).inc_by(seconds * vote);
            self.frozen.get_or_create(&labels).inc_by(seconds * vote * it.frozen);
            // A histogram takes no weights, so one viewer speaks for its prefix.
            if let Some(age) = picture_age(it)
                && observed.replace(it.prefix) != Some(it.prefix)
            {
                self.picture_age.get_or_create(&labels).observe(age);
            }
        }
        for it in all {
            let labels = labels(&it.report);
            match it.start.filter(|_| it.is_new_start) {
                Some(Start::Shown(wait)) => {
                    self.first_picture.get_or_create(&labels).observe(wait.as_secs_f64());
                }
                Some(Start::Failed(why)) => {
                    _ = self.failed_starts.get_or_create(&with(it, why)).inc()
                }
                None => {}
            }
            labels.into_iter().for_each(|label| groups.entry(label).or_default().push(*it));
        }
        let group = |((by, value), members): (Label, Vec<_>)| Group {
            by,
            value,
            figures: ScreenFigures::of(&members).list(),
        };
        Screens {
            groups: groups.into_iter().map(group).collect(),
            states,
            shares,
            totals: self.clone(),
        }
    }

    pub(super) fn register(self, registry: &mut Registry) {
        let help = "Time that sampled viewers have spent in each state";
        registry.register("viewing_seconds", help, self.viewing);
        registry.register("watched_seconds", "Their time since a first picture", self.watched);
        registry.register("frozen_seconds", "The part of that with a frozen picture", self.frozen);
        let help = "Their starts that gave no picture, by the state that they ended in";
        registry.register("failed_starts", help, self.failed_starts);
        registry.register("first_picture_seconds", "Their waits for a picture", self.first_picture);
        let help = "How old their moving pictures are, once a second";
        registry.register("picture_age_seconds", help, self.picture_age);
    }
}

/// The sample in detail.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Screens {
    groups: Vec<Group>,
    /// How many are in each state.
    states: BTreeMap<&'static str, usize>,
    /// Their share of the votes.
    shares: BTreeMap<&'static str, f64>,
    #[serde(skip)]
    pub(super) totals: ScreenTotals,
}

/// Those whose label `by` has this `value`.
#[derive(Clone, Debug, serde::Serialize)]
struct Group {
    by: &'static str,
    value: &'static str,
    #[serde(flatten, serialize_with = "by_name")]
    figures: Vec<Figure>,
}

/// How some respondents are doing. Each prefix has one vote in each figure.
pub struct ScreenFigures {
    /// How many are present.
    pub sampled: usize,
    /// How many starts are known, and the share of them that failed.
    pub starts: (usize, Option<f64>),
    /// The share of watching that is frozen.
    pub frozen: Option<f64>,
    playing: Option<f64>,
    changed_ports: Option<f64>,
    first_pictures: Distribution,
    ages: Distribution,
}

impl ScreenFigures {
    /// Sums up `respondents`.
    pub fn of(respondents: &[Respondent]) -> Self {
        let mean = |about: fn(&Respondent) -> bool, read: fn(&Respondent) -> f64| {
            let votes = Respondent::votes(respondents, about);
            let total: f64 = votes.iter().map(|(_, vote)| vote).sum();
            let sum: f64 = votes.iter().map(|(it, vote)| read(it) * vote).sum();
            (total > 0.0).then(|| sum / total)
        };
        let has_failed = |it: &Respondent| matches!(it.start, Some(Start::Failed(_))).into();
        let starts = respondents.iter().filter(|it| it.start.is_some()).count();
        Self {
            sampled: respondents.iter().filter(|it| it.is_present).count(),
            starts: (starts, mean(|it| it.start.is_some(), has_failed)),
            frozen: mean(is_watching, |it| it.frozen),
            playing: mean(wants_picture, |it| (it.report.viewing == Viewing::Playing).into()),
            changed_ports: mean(
                |it| it.is_present && it.report.changes_ports.is_some(),
                |it| (it.report.changes_ports == Some(true)).into(),
            ),
            first_pictures: Distribution::of(respondents, |it| match it.start? {
                Start::Shown(wait) => Some(wait.as_secs_f64()),
                Start::Failed(_) => None,
            }),
            ages: Distribution::of(respondents, picture_age),
        }
    }

    /// As the dashboard and the metrics name them.
    pub fn list(&self) -> Vec<Figure> {
        let (waits, ages) = (&self.first_pictures, &self.ages);
        [
            ("sampled_viewers", "Viewers in the sample", Some(self.sampled as f64)),
            ("sampled_starts", "Starts in the sample", Some(self.starts.0 as f64)),
            ("playing_ratio", "Those with a moving picture, of all who want one", self.playing),
            ("frozen_ratio", "Time with a frozen picture, of time spent watching", self.frozen),
            ("failed_start_ratio", "Starts that gave no picture", self.starts.1),
            ("first_picture_median_seconds", "The median wait for one", waits.quantile(0.5)),
            ("first_picture_p95_seconds", "The wait of the slowest 5%", waits.quantile(0.95)),
            (
                "picture_age_median_seconds",
                "The age of the median moving picture",
                ages.quantile(0.5),
            ),
            ("picture_age_p95_seconds", "The age of the oldest 5%", ages.quantile(0.95)),
            ("changed_ports_ratio", "Browsers whose NAT changes ports", self.changed_ports),
        ]
        .map(|(name, help, value)| Figure { name, help, value })
        .into()
    }
}

/// Times in seconds, sorted, each with its vote.
struct Distribution(Vec<(f64, f64)>);

impl Distribution {
    fn of(respondents: &[Respondent], read: fn(&Respondent) -> Option<f64>) -> Self {
        let votes = Respondent::votes(respondents, |it| read(it).is_some()).into_iter();
        let mut values: Vec<_> = votes.filter_map(|(it, vote)| Some((read(it)?, vote))).collect();
        values.sort_by(|a, b| a.0.total_cmp(&b.0));
        Self(values)
    }

    fn quantile(&self, share: f64) -> Option<f64> {
        let mut left = share * self.0.iter().map(|(_, vote)| vote).sum::<f64>();
        let reached = self.0.iter().find(|(_, vote)| {
            left -= vote;
            left <= 0.0
        });
        reached.map(|&(value, _)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_picture_that_has_stopped_is_frozen_and_has_no_age() {
        let respondent = |prefix, viewing, picture_age, frozen| Respondent {
            prefix,
            report: ScreenReport {
                viewing,
                first_picture: Some(10),
                picture_age,
                ..Default::default()
            },
            is_present: true,
            frozen,
            start: None,
            is_new_start: false,
        };
        let (stopped, late) =
            (respondent(1, Viewing::NoData, 200, 1.0), respondent(2, Viewing::Playing, 90, 0.0));
        let figures = ScreenFigures::of(&[stopped, late]);
        assert_eq!((figures.frozen, figures.ages.quantile(0.95)), (Some(0.5), Some(9.0)));
    }
}
