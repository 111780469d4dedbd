//! `swarmcast send`: takes one encoder's stream, and feeds it to one origin or two. See journal 4651.
//!
//! ```text
//! encoder → Feed, which keeps 30 s → one Uplink for each origin, on a thread of its own
//! ```

mod connection;
mod destination;
mod encoder;
mod feed;
mod uplink;

use std::io::{self, IsTerminal};
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};

use self::destination::Destination;
use self::encoder::Outlets;
use self::uplink::Uplink;
use crate::log;
use crate::signals::Stop;
use crate::status::Status;

pub const EXAMPLE: &str = "\
Examples:
  swarmcast send --to rtmps://live.example.org/live/KEY --to rtmps://standby.example.org/live/KEY
  ffmpeg -re -i match.mp4 -c copy -f flv - | swarmcast send --input - --to rtmps://live.example.org/live/KEY";

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// An origin's address for encoders, such as rtmps://live.example.org/live/KEY. Repeat it for the
    /// standby. If it ends at /live, the key is $SWARMCAST_INPUT_KEY
    #[arg(long, value_name = "ADDRESS", required = true)]
    to: Vec<String>,
    /// Where to listen for the encoder, or - for FLV, MPEG-TS or fragmented MP4 on standard input
    #[arg(long, value_name = "SOURCE", default_value = "rtmp://127.0.0.1:1935")]
    #[arg(value_parser = parse_input)]
    input: Input,
    /// The stream key that the encoder must show. Listening beyond loopback needs one [default: any]
    #[arg(long, value_name = "SECRET")]
    encoder_key: Option<String>,
    #[command(flatten)]
    log: log::Args,
}

#[derive(Clone, Copy)]
enum Input {
    Rtmp(SocketAddr),
    Pipe,
}

fn parse_input(text: &str) -> Result<Input, &'static str> {
    if text == "-" {
        return Ok(Input::Pipe);
    }
    let address = text.strip_prefix("rtmp://").map(|it| it.trim_end_matches('/'));
    let address = address.and_then(|it| it.trim_end_matches("/live").parse().ok());
    address
        .map(Input::Rtmp)
        .ok_or("write where to listen, as in rtmp://127.0.0.1:1935, or - for a pipe")
}

pub fn run(args: &Args) -> Result<()> {
    // They are parsed here, since clap would repeat a bad one, with its key.
    let origins = args.to.iter().map(|it| it.parse()).collect::<Result<Vec<Destination>>>()?;
    ensure!(origins.len() <= 2, "a broadcast has one origin or two, so give --to once or twice");
    ensure!(origins.get(1) != origins.first(), "both of --to name the same origin");
    let (status, stop) = (Status::start_as(args.log.log_format), Stop::on_signals()?);
    let listener = open(args)?;
    let checks = origins.iter().cloned().map(|it| thread::spawn(move || uplink::check(&it)));
    let accepted = Vec::from_iter(checks).into_iter().map(join).collect::<Result<Vec<_>>>()?;

    let start = |(origin, has_accepted)| {
        let (outlet, feeds) = mpsc::channel();
        (outlet, thread::spawn(move || Uplink::new(origin, has_accepted).run(&feeds)))
    };
    let (outlets, uplinks): (Vec<_>, Vec<_>) = origins.into_iter().zip(accepted).map(start).unzip();
    let outlets = Outlets::new(outlets);
    let reader = match (listener, outlets.clone(), args.encoder_key.clone()) {
        (Some(listener), outlets, key) => {
            let shown = if key.is_some() { "your --encoder-key" } else { "any stream key" };
            status.note(format!("Publish to rtmp://{}/live with {shown}.", listener.local_addr()?));
            thread::spawn(move || encoder::listen(&listener, key.as_deref(), &outlets))
        }
        (None, outlets, _) => thread::spawn(move || encoder::read_pipe(io::stdin(), &outlets)),
    };
    while !stop.is_asked() && !reader.is_finished() && !uplinks.iter().any(JoinHandle::is_finished)
    {
        thread::sleep(POLL_INTERVAL);
    }
    outlets.close();
    if reader.is_finished() {
        join(reader)?;
    }
    Vec::from_iter(uplinks.into_iter().map(join)).into_iter().collect()
}

fn join<T>(thread: JoinHandle<Result<T>>) -> Result<T> {
    thread.join().expect("it does not panic")
}

/// `None` for a pipe.
fn open(args: &Args) -> Result<Option<TcpListener>> {
    match args.input {
        Input::Pipe if io::stdin().is_terminal() => bail!("--input - needs a pipe from an encoder"),
        Input::Pipe => Ok(None),
        Input::Rtmp(address) => {
            ensure!(
                address.ip().to_canonical().is_loopback() || args.encoder_key.is_some(),
                "anyone who can reach {address} could broadcast; listen on 127.0.0.1, or add --encoder-key"
            );
            let listener = TcpListener::bind(address);
            listener
                .map(Some)
                .map_err(|it| anyhow!("cannot listen on {address}: {it}; change --input"))
        }
    }
}
