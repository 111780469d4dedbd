//! `swarmcast ticket`, and the origin's options for paid streams.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::pkcs8::DecodePublicKey;
use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::{Claims, IssuerKey, SigningKey, StreamUrl, Ticket, TicketPolicy};
use swarmcast_store::key_file;

use crate::{link_file, text_file};

pub const EXAMPLE: &str = "\
Examples:
  swarmcast ticket --data match --valid 3h              a link for one viewer of a paid stream
  swarmcast ticket --data match --valid 2days --relay   a link for all of your relays";

pub const USUAL_VALIDITY: &str = "24h";

#[derive(clap::Args)]
pub struct Args {
    /// The origin's data folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The origin's secret key [default: DIR/key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// How long the ticket is good for, such as 90min, 3h or 2days
    #[arg(long, value_name = "TIME", default_value = USUAL_VALIDITY)]
    #[arg(value_parser = crate::quantity::parse_length)]
    valid: Duration,
    /// Whom it is for; anyone who sees the ticket can read this [default: a random name]
    #[arg(long, value_name = "NAME")]
    subject: Option<String>,
    /// Make it for `swarmcast relay`, and keep it to yourself: its holder's word is believed
    #[arg(long)]
    relay: bool,
}

/// Who may watch.
#[derive(clap::Args)]
pub struct PolicyArgs {
    /// Give data and addresses only to viewers with a ticket; see `swarmcast ticket`
    #[arg(long)]
    pub require_tickets: bool,
    /// Also accept tickets signed by the Ed25519 public key in this PEM file; repeat it for more
    #[arg(long = "ticket-issuer", value_name = "FILE", requires = "require_tickets")]
    ticket_issuers: Vec<PathBuf>,
}

impl PolicyArgs {
    pub fn load(&self) -> Result<TicketPolicy> {
        let issuers = self.ticket_issuers.iter().map(|path| read_issuer(path));
        Ok(TicketPolicy {
            required: self.require_tickets,
            issuers: issuers.collect::<Result<_>>()?,
            groups: Vec::new(),
        })
    }
}

pub fn read_issuer(path: &Path) -> Result<IssuerKey> {
    let name = path.display();
    let text = text_file::read(path)
        .map_err(|error| anyhow!("cannot read {name}: {error}; check --ticket-issuer"))?;
    let key = VerifyingKey::from_public_key_pem(&text).map_err(|_| {
        anyhow!("{name} is not an Ed25519 public key; make it with: openssl pkey -in KEY -pubout")
    })?;
    Ok(IssuerKey(key.to_bytes()))
}

/// A ticket for whatever `key` stands for.
pub fn mint(
    key: &SigningKey,
    valid: Duration,
    subject: Option<String>,
    relay: bool,
) -> Result<Ticket> {
    let claims = Claims {
        expires_s: clock::wall().saturating_add(valid).as_secs(),
        subject: Some(subject.unwrap_or(hex::encode(&fresh_seed()?[..8]))),
        relay,
    };
    Ticket::mint(&claims, &key.stream(), key)
        .map_err(|_| anyhow!("the ticket would be too long; choose a shorter --subject"))
}

/// The secret key of the stream with this `link`, from the file `named` or else from the `data` folder.
pub fn stream_key(data: &Path, named: Option<&Path>, link: &StreamUrl) -> Result<SigningKey> {
    let path = named.map_or_else(|| data.join("key"), Path::to_owned);
    key_file::load(&path)?.filter(|key| key.stream() == link.stream).ok_or_else(|| {
        anyhow!("this stream's key is not at {}; name it with --key", path.display())
    })
}

pub fn run(args: &Args) -> Result<()> {
    let link = link_file::read(&args.data)?;
    let key = stream_key(&args.data, args.key.as_deref(), &link)?;
    ensure!(
        link.paid || args.relay,
        "this stream is free to watch; start the origin with --require-tickets, or add --relay"
    );
    ensure!(
        !link.is_of_server() || args.relay,
        "a whole server's link is a secret, and no viewer can play it; use swarmcast stream ticket, or add --relay"
    );
    let ticket = mint(&key, args.valid, args.subject.clone(), args.relay)?;
    Ok(writeln!(io::stdout(), "{}", StreamUrl { ticket: Some(ticket), ..link })?)
}
