//! `swarmcast report`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::{Bill, FILE, Parts, Prices, parse_price};
use crate::origin::summary::Summary;
use crate::serve;

pub const EXAMPLE: &str = "\
Examples:
  swarmcast report match
  swarmcast report match standby-match --price-per-gb 0.005";

#[derive(clap::Args)]
pub struct Args {
    /// The --data folder of an origin or of `serve`, or one stream's folder in that. Add a copy of the standby's, if that has broadcast too
    #[arg(value_name = "DIR", required = true)]
    folders: Vec<PathBuf>,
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
    let found = args.folders.iter().map(|it| Bill::all_in(it)).collect::<Result<Vec<_>>>()?;
    let has_any = found.iter().any(|it| !it.is_empty());
    for (folder, own) in args.folders.iter().zip(&found) {
        // One of a pair may have bills only in its list.
        ensure!(
            !own.is_empty() || (has_any && !serve::bills_in(folder)?.is_empty()),
            "{} has no {FILE}; name the --data folder of a server that has been on air",
            folder.display()
        );
    }
    let bills = Vec::from_iter(found.into_iter().flatten());
    let matches = match args.folders.len() {
        1 => bills.iter().map(|(_, it)| it.summary).collect(),
        _ => join(&bills, &args.folders)?,
    };
    let last = bills.iter().map(|(_, it)| it).max_by_key(|it| it.summary.last_on_air);
    let last = last.expect("each folder has a bill").prices;
    let prices = Prices {
        price_per_gb: args.price_per_gb.unwrap_or(last.price_per_gb),
        price_per_million_requests: args
            .price_per_million_requests
            .unwrap_or(last.price_per_million_requests),
    };
    crate::print(
        if args.json { json(&matches, prices) } else { table(&matches, prices) }.as_bytes(),
    )
}

/// The total of each match in the `bills` of several `folders`. A part counts once, however many have it.
fn join(bills: &[(Vec<u8>, Bill)], folders: &[PathBuf]) -> Result<Vec<Summary>> {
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
    let total = |(parts, undivided): (Parts, Vec<Summary>)| {
        let unlisted =
            |it: Summary| parts.find_old(&it, 0).map_or(it, |id| it.beyond(parts.get(id)));
        undivided.into_iter().map(unlisted).fold(parts.total(), Summary::plus)
    };
    Ok(matches.into_values().map(total).collect())
}

fn json(matches: &[Summary], prices: Prices) -> String {
    let figures = Summary::figures_of_all(matches, prices)
        .map(|it| (it.name.trim_end_matches("_total").trim_start_matches("bill_"), it.value));
    format!("{:#}\n", serde_json::Value::from_iter(figures))
}

fn table(matches: &[Summary], prices: Prices) -> String {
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
    rows.map(|(name, value)| format!("{name:<22}{value}\n")).concat()
}
