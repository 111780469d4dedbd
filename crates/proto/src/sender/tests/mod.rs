//! A parent, as its children see it.

mod correlated_failure;
mod leases;
mod overdue;
mod pacing;
mod pulls;
mod pushes;
mod rig;
