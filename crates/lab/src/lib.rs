//! Scenarios, the simulator, the real-socket runner, checkers and reports.

pub mod behaviour;
pub mod check;
pub mod configs;
pub mod histogram;
pub mod job;
pub mod observation;
pub mod overrides;
mod prefetch;
pub mod report;
pub mod run;
pub mod scenario;
pub mod sim;
pub mod soak;
pub mod source;
pub mod tally;
pub mod wiretap;
pub mod world;

pub mod stand_in;
