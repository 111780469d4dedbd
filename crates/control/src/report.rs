//! `swarmcast report`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::bill::logged::{self, Logged, Match};
use crate::bill::summary::Summary;
use crate::bill::{Bill, FILE, Parts, Prices, parse_price};
use crate::{log, serve};

pub const EXAMPLE: &str = "\
Examples:
  swarmcast report match
  swarmcast report match --edge-log /var/log/nginx/swarmcast.log*
  swarmcast report match standby-match --price-per-gb 0.005";

#[derive(clap::Args)]
pub struct Args {
    /// The --data folder of an origin or of `serve`, or one stream's folder in that. Either of a pair has both servers' parts. Add a copy of the other's if they have been apart
    #[arg(value_name = "DIR", required = true)]
    folders: Vec<PathBuf>,
    #[command(flatten)]
    logs: logged::Args,
    /// The price of a gigabyte, in any currency [default: that of the last match]
    #[arg(long, value_name = "PRICE", value_parser = parse_price)]
    price_per_gb: Option<f64>,
    /// The price of a million requests [default: that of the last match]
    #[arg(long, value_name = "PRICE", value_parser = parse_price)]
    price_per_million_requests: Option<f64>,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> Result<()> {
    log::subscribe(log::Format::Text, |line| _ = writeln!(io::stderr(), "{line}"));
    // The shell puts all but the first file of a pattern among the folders.
    let is_log = |it: &PathBuf| !args.logs.files.is_empty() && it.exists() && !it.is_dir();
    let (more_logs, folders): (Vec<_>, Vec<_>) = args.folders.iter().cloned().partition(is_log);
    ensure!(!folders.is_empty(), "name the --data folder as well as the edge's logs");
    let found = folders.iter().map(|it| Bill::all_in(it)).collect::<Result<Vec<_>>>()?;
    let listed = folders.iter().map(|it| serve::bills_in(it)).collect::<Result<Vec<_>>>()?;
    let has_any = found.iter().any(|it| !it.is_empty())
        || listed.iter().flatten().any(|(_, bill)| bill.total().is_used());
    for ((folder, own), listed) in folders.iter().zip(&found).zip(&listed) {
        // One of a pair may have bills only in its list.
        ensure!(
            !own.is_empty() || (has_any && !listed.is_empty()),
            "{} has no {FILE}; name the --data folder of a server that has been on air",
            folder.display()
        );
    }
    let bills = Vec::from_iter(found.into_iter().flatten());
    let mut matches = join(&bills, &folders)?;
    let is_whole_server = folders.iter().any(|it| it.join("streams").is_dir());
    let logged = args.logs.apply(more_logs, &mut matches, is_whole_server)?;
    let matches = Vec::from_iter(matches.into_iter().map(|it| it.summary));
    let last = bills.iter().map(|(_, it)| it).max_by_key(|it| it.summary.last_on_air);
    let last = last.map(|it| it.prices).unwrap_or_default();
    let prices = Prices {
        price_per_gb: args.price_per_gb.unwrap_or(last.price_per_gb),
        price_per_million_requests: args
            .price_per_million_requests
            .unwrap_or(last.price_per_million_requests),
    };
    let write = if args.json { json } else { table };
    Ok(io::stdout().write_all(write(&matches, prices, logged).as_bytes())?)
}

/// The total of each match in the `bills` of these `folders`. A part counts once, however many have it.
fn join(bills: &[(Vec<u8>, Bill)], folders: &[PathBuf]) -> Result<Vec<Match>> {
    let mut matches = BTreeMap::<_, (Parts, Vec<Summary>)>::new();
    for (key, bill) in bills {
        let (parts, undivided) = matches.entry(key.clone()).or_default();
        match &bill.parts {
            Some(more) => parts.merge(more, Summary::newer),
            None => undivided.push(bill.summary),
        }
    }
    // The list of a pair has the bills that a lost disk had.
    for folder in folders {
        for (key, listed) in serve::bills_in(folder)? {
            matches.entry(key.0.to_vec()).or_default().0.merge(&listed, Summary::newer);
        }
    }
    let totals = |(key, (parts, undivided)): (Vec<u8>, (Parts, Vec<Summary>))| {
        let copies = bills.iter().filter(|it| it.0 == key).filter_map(|it| it.1.parts.as_ref());
        let earlier = earlier_parts(&parts, copies);
        if let bytes @ 1.. = parts.bytes_in_doubt() {
            tracing::warn!(
                "This may count {bytes} bytes of a replay twice, if its server went back from release 0.6 to 0.5. The bill does not say."
            );
        }
        let unlisted = |it: Summary| {
            let listed = |all: &Parts| Some(all.get(all.find_old(&it, 0)?));
            listed(&parts).or(listed(&earlier)).map_or(it, |listed| it.beyond(listed))
        };
        let path = bills.iter().filter(|it| it.0 == key).find_map(|it| it.1.path.clone());
        [undivided.into_iter().map(unlisted).fold(parts.total(), Summary::plus), earlier.total()]
            .map(|summary| Match { summary, path: path.clone() })
    };
    Ok(matches.into_iter().flat_map(totals).collect())
}

/// What is in those `copies` that were kept from before the `present` bill began again. See journal 3803.
fn earlier_parts<'a>(present: &Parts, copies: impl Iterator<Item = &'a Parts>) -> Parts {
    let (mut kept, mut all) = (Parts::default(), Parts::default());
    for (deleted, is_whole) in copies.map(|it| present.deleted_from(it)) {
        all.merge(&deleted, Summary::newer);
        if is_whole {
            kept.merge(&deleted, Summary::newer);
        }
    }
    if kept != all {
        tracing::warn!(
            "This leaves out figures that one folder has, since another origin's bill has begun again without them. Name that folder by itself to see them."
        );
    }
    kept
}

fn json(matches: &[Summary], prices: Prices, logged: Option<Logged>) -> String {
    let figures = Summary::figures_of_all(matches, prices)
        .map(|it| (it.name.trim_end_matches("_total").trim_start_matches("bill_"), it.value));
    let mut all = serde_json::Value::from_iter(figures);
    all["edge_is_estimate"] = logged.is_none().into();
    if let Some(Logged { damaged_lines, left_out, .. }) = logged {
        all["edge_log_damaged_lines"] = damaged_lines.into();
        all["edge_log_bytes_left_out"] = left_out.bytes.into();
    }
    format!("{all:#}\n")
}

fn table(matches: &[Summary], prices: Prices, logged: Option<Logged>) -> String {
    let summary = matches.iter().copied().fold(Summary::default(), Summary::plus);
    let gigabytes = |bytes: u64| format!("{:.3} GB", bytes as f64 / 1e9);
    let percent = |share: Option<f64>| share.map_or("-".into(), |it| format!("{:.1}%", 100.0 * it));
    let Prices { price_per_gb: per_gb, price_per_million_requests: per_million } = prices;
    let cost = summary.cost(prices);
    let rows = [
        ("Viewer-hours", format!("{:.2}", summary.viewer_hours())),
        ("Played", gigabytes(summary.played_bytes)),
        ("From viewers", gigabytes(matches.iter().map(Summary::saved_bytes).sum())),
        ("From the origin", gigabytes(summary.sent_bytes)),
        ("From relays", gigabytes(summary.relay_bytes)),
        ("From the edge", gigabytes(summary.edge_bytes)),
        ("Requests to the edge", summary.edge_requests.to_string()),
        ("Offload", percent(summary.delivery().offload())),
        ("Offload at the peak", percent(summary.peak.offload())),
        ("Cost", format!("{cost:.2}, at {per_gb} a GB and {per_million} a million requests")),
        ("Cost with no swarm", format!("{:.2}", summary.cost_without_swarm(prices))),
    ];
    let edge = match logged {
        Some(it) => format!("The edge's figures are those of its log, {}.", it.period()),
        None => {
            "The edge's figures, and so the cost, are estimates: give --edge-log for the true ones."
                .into()
        }
    };
    let rows = rows.map(|(name, value)| format!("{name:<22}{value}\n")).concat();
    format!("{rows}\n{edge}\nViewer-hours, what was played and what relays sent are estimates.\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bill of a first origin that was begun again after `before`, and then sent so many `bytes`.
    fn begun_again(before: &Parts, bytes: u64) -> Parts {
        let (mut parts, mut summary) = (before.clone(), Summary::default());
        parts.clear(0, &before.receipt(0, &Default::default()));
        summary.sent_bytes = bytes;
        parts.set(parts.draw_id(0, bytes), summary);
        parts
    }

    fn sent(copies: &[&Parts]) -> u64 {
        let bill = |&it: &&Parts| (Vec::new(), Bill::of(it.clone(), None, Prices::default()));
        let bills = Vec::from_iter(copies.iter().map(bill));
        join(&bills, &[]).unwrap().iter().map(|it| it.summary.sent_bytes).sum()
    }

    #[test]
    fn copies_from_before_a_bill_began_again_count_once() {
        let first = begun_again(&Parts::default(), 1);
        let second = begun_again(&first, 10);
        let third = begun_again(&second, 100);
        assert_eq!(sent(&[&third, &first, &second, &first]), 111);
    }

    #[test]
    fn a_week_of_release_0_5_counts_once_beside_a_later_copy() {
        let (mut summary, mut second) = (Summary::default(), Parts::default());
        (summary.began, summary.sent_bytes) = (Some(1), 5);
        second.add_old(summary, 0);
        let third = begun_again(&second, 100);
        let bill = |parts| (Vec::new(), Bill { summary, parts, ..Bill::default() });
        let matches = join(&[None, Some(second), Some(third)].map(bill), &[]).unwrap();
        assert_eq!(matches.iter().map(|it| it.summary.sent_bytes).sum::<u64>(), 105);
    }

    #[test]
    fn a_standby_that_missed_the_deletion_does_not_undo_it() {
        let (first, mut own) = (begun_again(&Parts::default(), 1), Summary::default());
        let mut standby = first.clone();
        own.sent_bytes = 10;
        standby.set(standby.draw_id(1, 5), own);
        assert_eq!(sent(&[&begun_again(&first, 100), &standby]), 110);
    }
}
