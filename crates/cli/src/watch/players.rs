//! Everywhere that a viewer's video goes: `--output`, HTTP, `--player`, and the record of it.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use swarmcast_client::Builder;
use swarmcast_media::Format;
use swarmcast_node::clock;
use swarmcast_node::player::{self, Access, HttpServer, PlayerCommand, Queue};
use swarmcast_proto::{Rendition, TimeDelta};

use super::events::{Events, Tally};
use super::launch::{self, Launched};
use super::mp4_recording::Mp4Recording;
use crate::signals::Stop;
use crate::{address, output};

const USUAL_HTTP_PORT: u16 = 7380;
/// At the end, a file or the reader of events gets this much longer than players do.
const RECORDS_GRACE: TimeDelta = TimeDelta::secs(3);

#[derive(clap::Args)]
#[group(id = "players")]
pub struct Args {
    /// Also write the stream here; - is standard output
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// What to write of a stream that is carried as CMAF. An encrypted one is always MP4, and MPEG-TS
    /// is never changed [default: ts, or mp4 for a FILE.mp4]
    #[arg(long)]
    format: Option<output::FormatChoice>,
    /// Write a line of JSON here for each generation played or skipped; - is standard output
    #[arg(long, value_name = "FILE")]
    events: Option<PathBuf>,
    /// Where players can fetch the stream [default: 127.0.0.1:7380, or any free port]
    #[arg(long, value_name = "IP:PORT", value_parser = address::parse)]
    http: Option<SocketAddr>,
    /// Let phones and televisions on the home network fetch the stream too
    #[arg(long, conflicts_with = "http")]
    lan: bool,
    /// Let the pages of this site, such as https://example.org, read the stream; repeat it for more
    #[arg(long = "allow-origin", value_name = "SITE", value_parser = parse_origin)]
    allowed_origins: Vec<String>,
    /// Open the stream in a media player, and leave when that is closed
    #[arg(long, value_name = "NAME", num_args = 0..=1, default_missing_value = "any")]
    player: Option<launch::Choice>,
}

impl Args {
    /// Has a client serve as these ask, in place of [`Players`].
    pub fn serve_by(&self, builder: Builder) -> Builder {
        let builder = self.allowed_origins.iter().fold(builder, Builder::allow_origin);
        self.http.into_iter().fold(builder, Builder::serve)
    }
}

pub struct Players {
    output: Queue,
    output_thread: JoinHandle<io::Result<()>>,
    /// The output is a file, and no player.
    is_recording: bool,
    http: HttpServer,
    http_address: SocketAddr,
    launched: Option<Launched>,
    events: Arc<Events>,
    events_thread: Option<JoinHandle<io::Result<()>>>,
}

impl Players {
    pub fn start(args: &Args) -> Result<Self> {
        ensure_apart(args)?;
        let listener = listen(args)?;
        let http_address = listener.local_addr()?;
        // With no `--output`, generations are still played, so that they are reported alike.
        let path = args.output.as_deref().unwrap_or(output::NOWHERE.as_ref());
        let (mut sink, format) = (output::open(path)?, output::format(args.format, path));
        // Now that the output exists, another name for it can be told.
        ensure_apart(args)?;
        let is_recording = sink.metadata().is_ok_and(|it| it.is_file());
        let file =
            args.events.as_deref().map(|path| output::create(path, "--events")).transpose()?;
        let (events, events_thread) = Events::start(file);
        let events = Arc::new(events);

        player::cut_off_late_writes()?;
        let (for_output, for_http) = (events.clone(), events.clone());
        let (output, writer) = player::queue();
        // `--format mp4` asks for the chunks as they were signed.
        let mp4 = (is_recording && format == Format::Mp4 && args.format.is_none())
            .then(|| path.to_owned());
        let output_thread = thread::spawn(move || {
            let report = |outcome| for_output.record(&outcome, None);
            let Some(path) = mp4 else { return writer.run(format, &mut sink, report) };
            let mut recording = Mp4Recording::new(&path, sink);
            writer.run(format, &mut recording, report).and_then(|()| recording.finish())
        });
        let admits: fn(IpAddr) -> bool = if args.lan { address::is_private } else { |_| true };
        let access = Access { admits, origins: args.allowed_origins.clone() };
        let http = HttpServer::start(listener, access, move |peer, missed| {
            for_http.record(&missed, Some(peer));
        });
        // By way of loopback, since this host's other address may not be a private one.
        let mut nearest = http_address;
        if nearest.ip().is_unspecified() {
            nearest.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let url = format!("http://{nearest}/stream.ts");
        let launched = args.player.map(|choice| Launched::start(choice, &url)).transpose()?;
        Ok(Self {
            output,
            output_thread,
            is_recording,
            http,
            http_address,
            launched,
            events,
            events_thread,
        })
    }

    /// Where to point a player.
    pub fn directions(&self) -> String {
        let site = format!("http://{}", address::reachable(self.http_address));
        let hls = if self.http_address.ip().is_loopback() {
            "HLS is beside it at /stream.m3u8, and --lan lets a phone or TV in.".into()
        } else {
            format!("On a phone or TV, open {site}/stream.m3u8")
        };
        format!("Open {site}/stream.ts in ffplay, mpv or VLC. {hls}")
    }

    /// Never blocks.
    pub fn push(&mut self, command: PlayerCommand) {
        self.http.push(&command);
        self.launched.iter_mut().for_each(|player| player.push(&command));
        self.output.push(command);
    }

    /// Whether `--output` can still be written, and `--player` has not been closed.
    pub fn is_open(&mut self) -> bool {
        !self.output_thread.is_finished() && self.launched.as_mut().is_none_or(Launched::is_running)
    }

    /// Returns the one that an HLS player has chosen, if any.
    pub fn offer_renditions(&self, renditions: &[Rendition]) -> Option<u8> {
        self.http.offer_renditions(renditions)
    }

    /// What `--player` adds to the delay.
    pub fn buffer_level(&self) -> Duration {
        self.launched.as_ref().map_or(Duration::ZERO, Launched::buffer_level)
    }

    /// See [`HttpServer::extra_lag`].
    pub fn extra_lag(&self) -> Duration {
        self.http.extra_lag()
    }

    pub fn tally(&self) -> Tally {
        self.events.tally()
    }

    /// Gives players up to `grace` to take what is queued. A signal cuts the wait short.
    /// Fails if a recording or the events are left incomplete.
    pub fn finish(mut self, grace: TimeDelta, stop: &Stop) -> Result<Tally> {
        drop(self.output);
        self.http.close();
        self.launched.iter_mut().for_each(Launched::end_video);
        let (give_up, already_asked) = (clock::now() + grace, stop.is_asked());
        while (!self.output_thread.is_finished()
            || self.http.is_busy()
            || self.launched.as_mut().is_some_and(Launched::is_running))
            && clock::now() < give_up
            && stop.is_asked() == already_asked
        {
            thread::sleep(Duration::from_millis(10));
        }
        let patience = if self.is_recording { RECORDS_GRACE } else { TimeDelta::ZERO };
        let output = outcome_of(self.output_thread, patience);
        let unwritten = self.events.close();
        let events = self.events_thread.map_or(Some(Ok(())), |it| outcome_of(it, RECORDS_GRACE));
        self.launched.as_mut().map_or(Ok(()), Launched::check)?;
        match (output, events) {
            (Some(Err(error)), _) => {
                bail!("cannot write the stream: {error}; free some space, or change --output")
            }
            (None, _) if self.is_recording => {
                bail!("the end of the stream was not written, as the disk for --output has stalled")
            }
            (_, Some(Err(error))) => {
                bail!("cannot write the events: {error}; free some space, or change --events")
            }
            (_, Some(Ok(()))) if unwritten == 0 => Ok(self.events.tally()),
            _ => bail!(
                "some events were not written, as whatever takes --events has stalled; \
                 the video was not held up ({})",
                self.events.tally()
            ),
        }
    }
}

fn ensure_apart(args: &Args) -> Result<()> {
    let both = args.events.as_ref().zip(args.output.as_ref());
    ensure!(
        !both.is_some_and(|(events, video)| output::is_same_place(events, video)),
        "--events and --output name the same place, which would spoil the video; change one"
    );
    Ok(())
}

/// How a writing thread has ended, unless it still runs after `patience`.
fn outcome_of(writer: JoinHandle<io::Result<()>>, patience: TimeDelta) -> Option<io::Result<()>> {
    let give_up = clock::now() + patience;
    while !writer.is_finished() && clock::now() < give_up {
        thread::sleep(Duration::from_millis(1));
    }
    writer.is_finished().then(|| match writer.join() {
        // A broken pipe is only its reader being closed.
        Ok(Err(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        Ok(outcome) => outcome,
        Err(panic) => std::panic::resume_unwind(panic),
    })
}

/// Browsers name a page's origin by its scheme, host and port alone.
fn parse_origin(text: &str) -> Result<String, &'static str> {
    let origin = text.trim_end_matches('/');
    match origin.split_once("://") {
        Some((_, host)) if !host.contains(['/', '*']) => Ok(origin.into()),
        _ => Err("write the site with no path, such as https://example.org"),
    }
}

fn listen(args: &Args) -> Result<TcpListener> {
    let (asked, ip) =
        (args.http, if args.lan { Ipv4Addr::UNSPECIFIED } else { Ipv4Addr::LOCALHOST });
    let address = asked.unwrap_or((ip, USUAL_HTTP_PORT).into());
    TcpListener::bind(address)
        .or_else(|error| asked.map_or_else(|| TcpListener::bind((address.ip(), 0)), |_| Err(error)))
        .map_err(|error| address::cannot_listen(address, "--http", &error))
}
