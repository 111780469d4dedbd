//! `swarmcast report`.

use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::{Bill, FILE, Prices, parse_price};
use crate::origin::summary::Summary;

pub const EXAMPLE: &str = "\
Examples:
  swarmcast report match
  swarmcast report match standby-match --price-per-gb 0.005";

#[derive(clap::Args)]
pub struct Args {
    /// The --data folder of an origin or of `serve`, or one stream's folder in that. Add a copy of the standby's, if that has broadcast too
    #[arg(value_name = "DIR", required = true)]
    folders: Vec<PathBuf>,
    /// The price of a gigabyte, in any currency [default: the origin's]
    #[arg(long, value_name = "PRICE", value_parser = parse_price)]
    price_per_gb: Option<f64>,
    /// The price of a million requests [default: the origin's]
    #[arg(long, value_name = "PRICE", value_parser = parse_price)]
    price_per_million_requests: Option<f64>,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let mut bills = Vec::new();
    for folder in &args.folders {
        let found = Bill::all_in(folder)?;
        ensure!(
            !found.is_empty(),
            "{} has no {FILE}; name the --data folder of a server that has been on air",
            folder.display()
        );
        bills.extend(found);
    }
    let summary = bills.iter().map(|it| it.summary).fold(Summary::default(), Summary::plus);
    let prices = Prices {
        price_per_gb: args.price_per_gb.unwrap_or(bills[0].prices.price_per_gb),
        price_per_million_requests: args
            .price_per_million_requests
            .unwrap_or(bills[0].prices.price_per_million_requests),
    };
    crate::print(
        if args.json { json(&summary, prices) } else { table(&summary, prices) }.as_bytes(),
    )
}

fn json(summary: &Summary, prices: Prices) -> String {
    let figures = summary
        .figures(prices)
        .map(|it| (it.name.trim_end_matches("_total").trim_start_matches("bill_"), it.value));
    format!("{:#}\n", serde_json::Value::from_iter(figures))
}

fn table(summary: &Summary, prices: Prices) -> String {
    let gigabytes = |bytes: u64| format!("{:.3} GB", bytes as f64 / 1e9);
    let percent = |share: Option<f64>| share.map_or("-".into(), |it| format!("{:.1}%", 100.0 * it));
    let Prices { price_per_gb: per_gb, price_per_million_requests: per_million } = prices;
    let cost = summary.cost(prices);
    let rows = [
        ("Viewer-hours", format!("{:.2}", summary.viewer_hours())),
        ("Played", gigabytes(summary.played_bytes)),
        ("From viewers", gigabytes(summary.saved_bytes())),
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
