//! The prices that a bill is counted by.

use serde::{Deserialize, Serialize};
use swarmcast_proto::edge::PRICE_PER_MILLION_REQUESTS;

/// What delivery is charged, in any currency.
#[derive(Clone, Copy, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Prices {
    /// What a CDN would charge for a gigabyte, in any currency. The bill and the money saved are counted by it
    #[arg(long, value_name = "PRICE", default_value = "0.01", value_parser = parse_price)]
    pub price_per_gb: f64,
    /// The same for a million requests
    #[arg(long, value_name = "PRICE", default_value_t = PRICE_PER_MILLION_REQUESTS, value_parser = parse_price)]
    pub price_per_million_requests: f64,
}

pub fn parse_price(text: &str) -> Result<f64, &'static str> {
    let price = text.parse().ok().filter(|price| (0.0..1e9).contains(price));
    price.ok_or("write only a number, with a point for any decimals, such as 0.01")
}

impl Prices {
    pub fn of(self, bytes: u64, requests: u64) -> f64 {
        bytes as f64 / 1e9 * self.price_per_gb
            + requests as f64 / 1e6 * self.price_per_million_requests
    }
}
