//! What the shipped programs cost, over loopback. Linux only.
//!
//! `cargo bench --bench cost -- [packed] [origin] [tracker] [browsers] [relay]`, after `cargo build --release`.
//! `scripts/footprint.sh` measures a viewer that has a process to itself.

mod browser_joins;
mod origin;
mod packed;
mod relay;
mod rtp_link;
mod server;
mod tracker;

type Fallible<T = ()> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// The number in an environment variable.
fn setting(name: &str, default: u32) -> u32 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}

fn main() -> Fallible {
    let chosen: Vec<_> = std::env::args().skip(1).filter(|word| !word.starts_with('-')).collect();
    let is_chosen = |name| chosen.is_empty() || chosen.iter().any(|word| word == name);
    if is_chosen("packed") {
        packed::measure()?;
    }
    if is_chosen("origin") {
        origin::measure()?;
    }
    if is_chosen("tracker") {
        tracker::measure()?;
    }
    if is_chosen("browsers") {
        browser_joins::measure()?;
    }
    if is_chosen("relay") {
        relay::measure()?;
    }
    Ok(())
}
