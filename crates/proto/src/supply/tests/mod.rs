//! A parent, as its children see it.

mod arrears;
mod hush;
mod leases;
mod pacing;
mod pulls;
mod pushes;
mod shop;
