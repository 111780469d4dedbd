//! Writes a broadcast to standard output: `cargo run --example record -- LINK | ffplay -`.

use std::io::{Write, stdout};

use swarmcast_client::{Client, Error};

fn main() -> Result<(), Error> {
    Client::builder(std::env::args().nth(1).unwrap_or_default())
        .on_state(|state| eprintln!("{state:?}"))
        .on_video(|bytes| stdout().write_all(bytes))
        .start()?
        .wait()
}
