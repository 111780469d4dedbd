//! Whole nodes with real cryptography, on a small network in virtual time.

mod cap;
mod dialling;
mod established;
mod floods;
mod format;
mod punching;
mod strangers;
mod world;
