//! `swarmcast tracker-key`, and `DIR/withdrawn-trackers`, which lists the keys that are no longer good.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::TrackerKey;
use swarmcast_proto::wire::ServerName;
use swarmcast_store::durable::{self, Readers};

use crate::{link_file, text_file, ticket};

pub const EXAMPLE: &str = "\
Examples:
  swarmcast tracker-key --data match --for '*.example.org:443' > tracker-key
  swarmcast tracker-key --data match --withdraw 5f3a09c1      and the same at the standby";

const WITHDRAWN: &str = "withdrawn-trackers";
const LEARNT: &str = "withdrawn-trackers.learnt";
const READABLE: u32 = 0o644;
/// In a data folder, it is the operator's word that the other origin is lost. The origin deletes it.
pub const CARRY_ON: &str = "carry-on";
/// An origin that runs takes that word within this many tenths of a second.
const CARRY_ON_TENTHS: usize = 100;
/// Every id is a multiple of this prime, so a wrong digit or two swapped ones show.
const ID_STEP: u32 = 251;

#[derive(clap::Args)]
pub struct Args {
    /// The origin's data folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The origin's secret key [default: DIR/key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The name that a tracker with this key may be listed under; a leading * stands for anything
    #[arg(long = "for", value_name = "HOST:PORT", default_value = "*", value_parser = parse_names)]
    names: String,
    /// How long the key is good for, such as 12h or 30days
    #[arg(long, value_name = "TIME", default_value = "90days")]
    #[arg(value_parser = crate::quantity::parse_length)]
    valid: Duration,
    /// Make no key, and have the origin refuse the one with this id, which is the second word in its file
    #[arg(long, value_name = "ID", value_parser = parse_id)]
    withdraw: Option<u32>,
    /// Make no key, and have an origin that waits for the other's withdrawn keys go on with its own
    #[arg(long, conflicts_with = "withdraw")]
    carry_on: bool,
}

fn parse_names(text: &str) -> Result<String, &'static str> {
    let example = match text.strip_prefix('*') {
        Some("") => "a:1".into(),
        Some(end) => format!("a{end}"),
        None => text.to_owned(),
    };
    let problem = "write HOST:PORT, such as a.example.org:7351 or '*.example.org:7351'";
    ServerName::new(&example).map(|_| text.into()).ok_or(problem)
}

fn parse_id(text: &str) -> Result<u32, &'static str> {
    let id = u32::from_str_radix(text, 16).ok().filter(|_| text.len() == 8);
    id.ok_or("write the key's id, which is 8 hexadecimal digits")
}

pub fn run(args: &Args) -> Result<()> {
    let link = link_file::read(&args.data)?;
    ensure!(
        link.name.is_none() || link.is_of_server(),
        "{} is one stream's folder, and trackers' keys are the whole server's; name the --data folder of `swarmcast serve`",
        args.data.display()
    );
    if let Some(id) = args.withdraw {
        withdraw(&args.data, id)?;
        if !id.is_multiple_of(ID_STEP) {
            eprintln!(
                "Warning: {id:08x} is mistyped, unless release 0.5 made the key. Compare it with the second word in the key's file."
            );
        }
        return Ok(());
    }
    if args.carry_on {
        return carry_on(&args.data);
    }
    let key = ticket::stream_key(&args.data, args.key.as_deref(), &link)?;
    let id = u32::from_be_bytes(*fresh_seed()?.first_chunk().expect("a seed has 32 bytes"));
    let id = (id - id % ID_STEP).max(ID_STEP);
    let expires_s = clock::wall().saturating_add(args.valid).as_secs();
    Ok(writeln!(io::stdout(), "{}", TrackerKey::mint(&key, &args.names, id, expires_s))?)
}

fn carry_on(data: &Path) -> Result<()> {
    let path = data.join(CARRY_ON);
    fs::write(&path, "").map_err(|error| anyhow!("cannot write {}: {error}", path.display()))?;
    for _ in (0..CARRY_ON_TENTHS).take_while(|_| path.exists()) {
        std::thread::sleep(Duration::from_millis(100));
    }
    ensure!(
        fs::remove_file(&path).is_err(),
        "no origin of a pair is running on {}; for `swarmcast serve`, run: swarmcast stream carry-on",
        data.display()
    );
    Ok(())
}

pub fn withdraw(data: &Path, id: u32) -> Result<()> {
    let path = data.join(WITHDRAWN);
    let append = || {
        let mut file = OpenOptions::new().create(true).append(true).open(&path)?;
        // The server may be another user, whatever our umask. An id is no secret.
        if file.metadata()?.permissions().mode() & READABLE != READABLE {
            file.set_permissions(Permissions::from_mode(READABLE))?;
        }
        // A line that was added by hand may lack its end.
        file.write_all(format!("\n{id:08x}\n").as_bytes())?;
        file.sync_all()?;
        fs::File::open(data)?.sync_all()
    };
    append().map_err(|error| anyhow!("cannot write {}: {error}", path.display()))?;
    withdrawn(data).map(drop).context("the key is not withdrawn yet")
}

/// The ids of the keys that have been withdrawn in an origin's data folder.
pub fn withdrawn(data: &Path) -> Result<BTreeSet<u32>> {
    Ok(&ids_in(&data.join(WITHDRAWN))? | &ids_in(&data.join(LEARNT))?)
}

/// Keeps all the `ids` that an origin knows. They have a file of their own, since the other may be root's.
pub fn save_learnt(data: &Path, ids: &BTreeSet<u32>) -> io::Result<()> {
    let lines = Vec::from_iter(ids.iter().map(|id| format!("{id:08x}\n")));
    durable::replace(&data.join(LEARNT), lines.concat().as_bytes(), Readers::Anyone)
}

fn ids_in(path: &Path) -> Result<BTreeSet<u32>> {
    let text = match text_file::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text.map_err(|error| anyhow!("cannot read {}: {error}", path.display()))?,
    };
    let ids = Result::<BTreeSet<_>, _>::from_iter(text.split_whitespace().map(parse_id));
    ids.map_err(|remedy| anyhow!("{} is damaged; on each line {remedy}", path.display()))
}

/// Reads the file that a tracker's `--key` names.
pub fn read(path: &Path) -> Result<TrackerKey> {
    let name = path.display();
    let text = text_file::read(path)
        .map_err(|error| anyhow!("cannot read {name}: {error}; check --key"))?;
    ensure!(!text.is_empty(), "{name} is empty; fill it with swarmcast tracker-key");
    text.parse().map_err(|_| {
        anyhow!("{name} is not a tracker's key; make one at the origin with swarmcast tracker-key")
    })
}
