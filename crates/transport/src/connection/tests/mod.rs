//! Whole nodes with real cryptography, on a small network in virtual time.

mod cap;
mod connecting;
mod established;
mod floods;
mod format;
mod punching;
mod strangers;
mod world;
