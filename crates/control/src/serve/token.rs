//! The API's token, and the files by which `swarmcast stream` finds a server on its own machine.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use swarmcast_node::fresh_seed;
use swarmcast_store::durable::{self, Readers};

use crate::api::{ADDRESS_FILE, TOKEN_FILE, TOKEN_VARIABLE};
use crate::origin::ServerArgs;
use crate::text_file;

/// Whoever overhears two servers can try tokens at leisure, so one must be too long to guess.
const SHORTEST: usize = 32;

pub fn obtain(given: Option<&str>, args: &ServerArgs) -> Result<String> {
    let path = args.data.join(TOKEN_FILE);
    let given = given.map(String::from).or(env::var(TOKEN_VARIABLE).ok());
    ensure!(
        given.is_some() || args.standby.other().is_none(),
        "two servers know each other by the API's token, so give both the same --api-token; try: openssl rand -hex 16"
    );
    let stored = match text_file::read(&path) {
        // A new token in its place would shut out everyone who has the old one.
        Err(error) if given.is_none() && error.kind() != ErrorKind::NotFound => {
            bail!("cannot read {}: {error}; fix it, or delete it for a new token", path.display())
        }
        text => text.ok(),
    };
    // A secret that was made from a file has that file's last newline.
    let given = given.map(|it| it.trim().to_owned());
    let token = given.or(stored.clone()).unwrap_or(hex::encode(&fresh_seed()?[..SHORTEST / 2]));
    ensure!(
        token.len() >= SHORTEST && token.bytes().all(|it| it.is_ascii_graphic()),
        "--api-token, or else {}, needs {SHORTEST} or more ASCII characters, and no spaces; try: openssl rand -hex 16",
        path.display()
    );
    if stored.as_ref() != Some(&token) {
        durable::replace(&path, format!("{token}\n").as_bytes(), Readers::Owner)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(token)
}

pub fn note_address(data: &Path, mut bound: SocketAddr) -> Result<()> {
    if bound.ip().is_unspecified() {
        bound.set_ip(IpAddr::V4(Ipv4Addr::LOCALHOST));
    }
    let (path, line) = (data.join(ADDRESS_FILE), format!("http://{bound}\n"));
    if fs::read_to_string(&path).is_ok_and(|it| it == line) {
        return Ok(());
    }
    durable::replace(&path, line.as_bytes(), Readers::Owner)
        .with_context(|| format!("cannot write {}", path.display()))
}
