//! `--input`: where the video comes from, and the secret that an encoder must show.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::task::Waker;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use swarmcast_node::{Ingest, IngestTimestamper, Protocol, fresh_seed};

use crate::status::Status;
use crate::{MAX_DELAY, address};

const KEY_FILE: &str = "input-key";
/// What SRT allows of a passphrase.
const KEY_LENGTHS: std::ops::RangeInclusive<usize> = 10..=64;

#[derive(clap::Args)]
#[group(id = "source")]
pub struct Args {
    /// The video: srt://IP:PORT, rtmp://IP:PORT or udp://IP:PORT to listen for an encoder; a file
    /// to play in real time; or MPEG-TS from a named pipe, or - for standard input
    #[arg(long, value_name = "SOURCE", default_value = "-", value_parser = parse_source)]
    input: Source,
    /// The SRT passphrase or RTMP stream key [default: a random one, kept in DIR/input-key]
    #[arg(long, value_name = "SECRET")]
    input_key: Option<String>,
    /// End the broadcast once the encoder has been away this long [default: wait for it]
    #[arg(long, value_name = "SECONDS")]
    end_after: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Source {
    Path(PathBuf),
    Encoder(Scheme, SocketAddr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scheme {
    Srt,
    Rtmp,
    Udp,
}

fn parse_source(text: &str) -> Result<Source, &'static str> {
    let Some((scheme, rest)) = text.split_once("://") else { return Ok(Source::Path(text.into())) };
    let scheme = match scheme {
        "srt" => Scheme::Srt,
        "rtmp" => Scheme::Rtmp,
        "udp" => Scheme::Udp,
        _ => return Err("listen with srt://, rtmp:// or udp://, or pipe MPEG-TS in from ffmpeg"),
    };
    // Encoders are told to publish to /live, so that may be written here too.
    let address = rest.trim_end_matches('/').trim_end_matches("/live").parse();
    address.map(|address| Source::Encoder(scheme, address)).map_err(|_| {
        "write only where to listen, such as srt://0.0.0.0:9000, and set a key with --input-key"
    })
}

/// Begins to watch standard input. The sooner this is done, the likelier that it is still empty.
pub fn watch_stdin() -> IngestTimestamper {
    IngestTimestamper::inherited(io::stdin(), MAX_DELAY)
}

/// Opens the input, and tells the operator how an encoder can reach it: by the `advertised` host,
/// unless the input listens on one address only.
pub fn start(
    args: &Args,
    data: &Path,
    advertised: Option<&str>,
    stdin: IngestTimestamper,
    waker: Waker,
    status: &Status,
) -> Result<Ingest> {
    let (scheme, address) = match args.input {
        Source::Encoder(scheme, address) => (scheme, address),
        Source::Path(ref path) => {
            let idle = args.input_key.is_none() && args.end_after.is_none();
            ensure!(idle, "--input-key and --end-after are for an encoder; check --input");
            return open(path, stdin, waker);
        }
    };
    let protocol = match scheme {
        Scheme::Srt => Protocol::Srt(obtain_key(args, data)?),
        Scheme::Rtmp => Protocol::Rtmp(obtain_key(args, data)?),
        Scheme::Udp => {
            ensure!(args.input_key.is_none(), "UDP cannot check --input-key; use srt:// instead");
            Protocol::Udp
        }
    };
    let end_after = args.end_after.map(|seconds| Duration::from_secs(seconds.into()));
    let (ingest, bound) = Ingest::listen(protocol, address, end_after, waker)?;
    let to = match advertised.filter(|_| bound.ip().is_unspecified()) {
        Some(host) => format!("{host}:{}", bound.port()),
        None => address::reachable(bound).to_string(),
    };
    let key = match args.input_key {
        Some(_) => "KEY is your --input-key".into(),
        None => format!("KEY is in {}", data.join(KEY_FILE).display()),
    };
    status.note(match scheme {
        Scheme::Srt => format!("Publish to srt://{to}?passphrase=KEY where {key}"),
        Scheme::Rtmp => format!("Publish to rtmp://{to}/live/KEY where {key}"),
        Scheme::Udp => format!("Publish to udp://{to}?pkt_size=1316 as anyone who reaches it can"),
    });
    Ok(ingest)
}

fn open(path: &Path, stdin: IngestTimestamper, waker: Waker) -> Result<Ingest> {
    let input = match path.to_str() {
        Some("-") => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        _ if path.is_file() => return Ok(Ingest::play(path, waker)?),
        _ => File::open(path),
    };
    let input =
        input.map_err(|error| anyhow!("cannot open {}: {error}; check --input", path.display()))?;
    ensure!(!input.is_terminal(), "the input is a terminal; pipe MPEG-TS in, as --help shows");
    let timestamper =
        if path == "-" { stdin } else { IngestTimestamper::inherited(&input, MAX_DELAY) };
    Ok(Ingest::start(input, timestamper, waker))
}

/// There is always a key: an open port would let anyone broadcast under the origin's signature.
fn obtain_key(args: &Args, data: &Path) -> Result<String> {
    let path = data.join(KEY_FILE);
    let key = args.input_key.clone().map_or_else(|| stored_key(&path), Ok).map_err(|error| {
        anyhow!("cannot use {}: {error}; check its permissions", path.display())
    })?;
    let fits_a_url = key.chars().all(|c| c.is_ascii_alphanumeric() || "-._~".contains(c));
    ensure!(
        KEY_LENGTHS.contains(&key.len()) && fits_a_url,
        "the input key must be 10 to 64 letters, digits and -._~; check --input-key or {}",
        path.display()
    );
    Ok(key)
}

fn stored_key(path: &Path) -> io::Result<String> {
    match fs::read_to_string(path) {
        Ok(text) if !text.trim().is_empty() => return Ok(text.trim().into()),
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let key = hex::encode(&fresh_seed()?[..16]);
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(format!("{key}\n").as_bytes())?;
    file.sync_all()?;
    Ok(key)
}
