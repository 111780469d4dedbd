//! Replaces each match's estimates for the edge with what the edge's logs have. See journal 4250.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use swarmcast_proto::Instant;
use swarmcast_proto::edge::Usage;

use super::edge_log::{self, Request};
use super::summary::Summary;

/// The edge may be asked this many seconds before an origin's first reading, by the edge's clock.
const LEAD_S: u64 = 5;
/// It goes on answering from its cache for this many after the origin has last sent anything.
const TRAIL_S: u64 = 60;
/// The estimate is seldom so far out that whole logs would have less than this share of it.
const LEAST_OF_ESTIMATE: f64 = 0.75;
/// The characters in a stream's id. One that release 0.5 added has none.
const ID_LEN: usize = 8;

#[derive(clap::Args)]
#[group(id = "edge_log_args")]
pub struct Args {
    /// nginx's swarmcast.log, for the edge's true bytes and requests. Name all edges' files, rotated or gzipped too
    #[arg(long = "edge-log", value_name = "FILE")]
    pub files: Vec<PathBuf>,
    /// Count the edge's logs from this time, such as 2027-01-09T15:00:00Z [default: the start of the bill]
    #[arg(long, value_name = "TIME", requires = "files", value_parser = parse_time)]
    since: Option<u64>,
    /// Count them up to this time [default: the end of the bill]
    #[arg(long, value_name = "TIME", requires = "files", value_parser = parse_time)]
    until: Option<u64>,
}

fn parse_time(text: &str) -> Result<u64, &'static str> {
    let since_1970 = swarmcast_store::recording::parse_date(text).map(|it| it - Instant::ZERO);
    since_1970.map(|it| it.as_secs_f64() as u64).ok_or("write a time such as 2027-01-09T15:00:00Z")
}

#[derive(Default)]
pub struct Match {
    pub summary: Summary,
    /// Its stream's, under `serve`: its name, a hyphen and its id.
    pub path: Option<String>,
}

impl Match {
    /// One edge's log can have many matches. Only a path with an id is never another's, so for any other
    /// the time decides. A bill of release 0.6 or before has no such dates, and takes them all.
    fn has(&self, request: &Request<'_>, args: &Args) -> bool {
        let Summary { began, first_ran, last_sent, .. } = self.summary;
        let first = first_ran.filter(|&it| began.is_none_or(|began| it <= began));
        let is_in_time = self.summary != Summary::default()
            && (args.since.is_some() || first.is_none_or(|it| it <= request.unix_s + LEAD_S))
            && (args.until.is_some()
                || last_sent.is_none_or(|it| request.unix_s <= it.saturating_add(TRAIL_S)));
        let Some(path) = &self.path else { return is_in_time };
        let name = path.rsplit_once('-').filter(|(_, id)| id.len() == ID_LEN).map(|it| it.0);
        request.site == path || (name == Some(request.site) && is_in_time)
    }
}

/// What was found in the logs, besides the matches' figures.
#[derive(Clone, Copy, Default)]
pub struct Logged {
    /// The times of the first and last request that were counted.
    span: Option<(u64, u64)>,
    /// What is of other matches or times.
    pub left_out: Usage,
    pub damaged_lines: u64,
}

impl Logged {
    pub fn period(&self) -> String {
        let date = |it| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(it));
        self.span.map_or("which has none of this bill".into(), |(first, last)| {
            format!("from {} to {}", date(first), date(last))
        })
    }
}

impl Args {
    /// Returns `None` if no log was named. The bill of a whole server also has what is no one match's.
    pub fn apply(
        &self,
        more_files: Vec<PathBuf>,
        matches: &mut Vec<Match>,
        is_whole_server: bool,
    ) -> Result<Option<Logged>> {
        if self.files.is_empty() {
            return Ok(None);
        }
        let the_rest = is_whole_server.then_some(matches.len());
        // The same edge may have served another server before this one, or since.
        let whole = matches.iter().map(|it| it.summary).fold(Summary::default(), Summary::plus);
        let whole = Match { summary: whole, path: None };
        matches.extend(the_rest.map(|_| Match::default()));
        let (mut used, mut logged) = (vec![Usage::default(); matches.len()], Logged::default());
        let chosen = self.since.unwrap_or(0)..self.until.unwrap_or(u64::MAX);
        logged.damaged_lines =
            edge_log::read(&[self.files.clone(), more_files].concat(), |request| {
                let owner = matches.iter().position(|it| it.has(&request, self));
                let owner = owner.or(the_rest.filter(|_| whole.has(&request, self)));
                let (at, usage) = (request.unix_s, Usage { bytes: request.bytes, requests: 1 });
                match owner.filter(|_| chosen.contains(&at)) {
                    Some(nth) => {
                        let (first, last) = logged.span.unwrap_or((at, at));
                        (used[nth], logged.span) =
                            (used[nth] + usage, Some((first.min(at), last.max(at))));
                    }
                    None => logged.left_out = logged.left_out + usage,
                }
            })?;
        let estimate = matches.iter().fold(0.0, |sum, it| sum + it.summary.edge_bytes as f64);
        let found = used.iter().fold(0.0, |sum, it| sum + it.bytes as f64);
        if found < LEAST_OF_ESTIMATE * estimate && self.since.or(self.until).is_none() {
            tracing::warn!(
                "The logs have only {:.0}% of the estimated bytes. Is a rotated file or another edge's missing, or is there a CDN in front?",
                100.0 * found / estimate
            );
        }
        for (Match { summary, .. }, usage) in matches.iter_mut().zip(used) {
            (summary.edge_bytes, summary.edge_requests) = (usage.bytes, usage.requests);
        }
        if let Usage { bytes, requests: requests @ 1.. } = logged.left_out {
            tracing::warn!(
                "This leaves out {requests} logged requests, of {bytes} bytes, which are of other matches or times. --since and --until choose the times."
            );
        }
        if let lines @ 1.. = logged.damaged_lines {
            tracing::warn!("{lines} lines of the logs are cut short, or are not of requests.");
        }
        Ok(Some(logged))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 1_800_000_000;

    fn ran(path: Option<&str>, from_s: u64) -> Match {
        let mut summary = Summary::default();
        (summary.first_ran, summary.last_sent) = (Some(NOON + from_s), Some(NOON + from_s + 100));
        summary.edge_bytes = 999;
        Match { summary, path: path.map(String::from) }
    }

    /// Each match's bytes, and then those left out.
    fn billed(mut matches: Vec<Match>, is_whole_server: bool, since: Option<u64>) -> Vec<u64> {
        let lines = [
            (0, 1, "cup-aaaaaaaa"),
            (50, 2, "cup"),
            (60, 4, "derby-b"),
            (70, 8, ""),
            (900, 16, "cup"),
            (950, 32, "cup-aaaaaaaa"),
        ];
        let lines =
            lines.map(|(at, bytes, site)| format!("{}.000 200 {bytes} HIT /{site}/x\n", NOON + at));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, lines.concat()).unwrap();
        let args = Args { files: vec![file.path().into()], since, until: None };
        let logged = args.apply(Vec::new(), &mut matches, is_whole_server).unwrap().unwrap();
        matches.iter().map(|it| it.summary.edge_bytes).chain([logged.left_out.bytes]).collect()
    }

    #[test]
    fn a_stream_has_its_own_path_and_its_name_while_it_ran() {
        assert_eq!(billed(vec![ran(Some("cup-aaaaaaaa"), 0)], false, None), [35, 28]);
        let namesakes = vec![ran(Some("cup-aaaaaaaa"), 0), ran(Some("cup-cccccccc"), 900)];
        assert_eq!(billed(namesakes, true, None), [35, 16, 12, 0]);
    }

    #[test]
    fn a_servers_bill_leaves_out_what_its_edge_served_before_and_after_it() {
        let derby = |from_s| vec![ran(Some("derby-dddddddd"), from_s)];
        assert_eq!(billed(derby(900), true, None), [0, 48, 15]);
        assert_eq!(billed(derby(0), true, None), [0, 15, 48]);
        assert_eq!(billed(derby(900), true, Some(NOON + 60)), [0, 60, 3]);
    }

    #[test]
    fn an_origins_bill_has_its_own_time_unless_another_is_chosen() {
        assert_eq!(billed(vec![ran(None, 0)], false, None), [15, 48]);
        assert_eq!(billed(vec![ran(None, 900)], false, None), [48, 15]);
        assert_eq!(billed(vec![ran(None, 900)], false, Some(NOON + 60)), [60, 3]);
    }
}
