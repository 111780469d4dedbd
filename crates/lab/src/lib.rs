//! Scenarios, the simulator, the real-socket runner, checkers and reports.

mod address_search;
pub mod attackers;
pub mod check;
pub mod configs;
#[cfg(target_os = "linux")]
mod devtools;
#[cfg(target_os = "linux")]
pub mod emulation;
pub mod histogram;
pub mod job;
pub mod metrics;
pub mod network;
#[cfg(target_os = "linux")]
mod nginx;
pub mod observation;
pub mod overrides;
mod prefetch;
#[cfg(target_os = "linux")]
mod process;
pub mod report;
pub mod rig;
pub mod scenario;
pub mod sim;
pub mod soak;
pub mod source;
#[cfg(target_os = "linux")]
pub mod storm;
#[cfg(target_os = "linux")]
pub mod tun;
pub mod wiretap;

pub mod stand_in;
