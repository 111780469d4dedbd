//! `--input`: where the video comes from, and the secret that an encoder must show.

use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Result, anyhow, bail, ensure};
use swarmcast_node::{Egress, WebRtc, fresh_seed};
use swarmcast_proto::{MAX_RENDITIONS, Rate, StreamKey, TimeDelta};
use swarmcast_server::gateway::Tls;
use swarmcast_server::{
    Ingest, IngestBuilder, IngestTimestamper, Inlets, KeyedProtocol, LateEncoder, Protocol,
    Renditions, Rung, SrtCipher, UsedHandshakes,
};
use swarmcast_store::log::input::InputTap;
use url::Url;

use super::resumed_wait;
use crate::quantity::parse_rate;
use crate::status::Status;
use crate::{MAX_DELAY, address};

const KEY_FILE: &str = "input-key";
/// Other users can read a command line, but not this.
const KEY_VARIABLE: &str = "SWARMCAST_INPUT_KEY";
const SCHEDULE_FILE: &str = "schedule";
const HANDSHAKES_FILE: &str = "srt-handshakes";
/// Ends a standby's SRT passphrase. If the two origins had the same, a handshake that was recorded on
/// its way to one would be good at the other.
const STANDBY_SUFFIX: &str = "-standby";
/// What SRT allows of a passphrase, with room for that suffix.
const KEY_LENGTHS: std::ops::RangeInclusive<usize> = 10..=64;
const HEIGHTS: std::ops::RangeInclusive<u16> = 90..=2160;

#[derive(clap::Args)]
#[group(id = "source")]
pub struct Args {
    /// The video: rtmps://IP:PORT, or srt://, rtmp:// or udp://, to listen for an encoder; a file
    /// to play in real time; or MPEG-TS or fragmented MP4 from a named pipe, or - for standard input.
    /// Repeat it for more renditions. Or the https:// address of a live HLS playlist, to share its
    /// segments among the hls.js players on your site
    #[arg(long, value_name = "SOURCE", default_value = "-", value_parser = parse_source)]
    input: Vec<Source>,
    /// Have ffmpeg encode these renditions of the input, such as 720p:2Mbit,1Mbit,500kbit
    #[arg(long, value_name = "RATES", value_parser = parse_rung, value_delimiter = ',')]
    #[arg(num_args = 0..=1, default_missing_values = ["2Mbit", "1Mbit", "500kbit"])]
    ladder: Vec<Rung>,
    /// Subtitles in WebVTT, such as fr=match.vtt. From a named pipe, each cue is shown as it comes.
    /// Repeat it for more languages
    #[arg(long, value_name = "LANGUAGE=FILE", value_parser = parse_subtitles)]
    subtitles: Vec<(String, PathBuf)>,
    /// The mean rate that the encoder is set to, sound included, by which upload is counted. Give
    /// one for each rendition, in order [default: what the encoder says, or else what is measured]
    #[arg(long, value_name = "RATES", value_parser = parse_rate, value_delimiter = ',')]
    pub bitrate: Vec<Rate>,
    /// How many seconds each of several live inputs is behind the promptest, such as 0,1.5, or 0 if one
    /// encoder makes them all [default: offer each only once its sound or its pictures show that]
    #[arg(long, value_name = "SECONDS", value_parser = parse_delay, value_delimiter = ',')]
    input_delay: Vec<TimeDelta>,
    /// The SRT passphrase or RTMP stream key. A standby's SRT passphrase is this followed by
    /// "-standby" [default: $SWARMCAST_INPUT_KEY, or else a random one, kept in DIR/input-key]
    #[arg(long, value_name = "SECRET")]
    input_key: Option<String>,
    /// Say that anyone may watch the HLS input. Without this it needs --require-tickets, since
    /// the link gives its segments to anyone, whatever your CDN checks
    #[arg(long)]
    public_input: bool,
    /// Take udp:// only from this address; repeat it for more [default: from anyone]
    #[arg(long, value_name = "IP")]
    input_from: Vec<IpAddr>,
    /// End the broadcast once the encoder or HLS stream has been away this long. If the input of one of
    /// a pair ends, the other origin must have been silent for as long [default: wait for them]
    #[arg(long, value_name = "SECONDS")]
    pub end_after: Option<u32>,
    #[command(flatten)]
    pub encoders: EncoderArgs,
}

/// The flags for encoders that are the same for one stream as for many.
#[derive(clap::Args)]
pub struct EncoderArgs {
    /// Carry MPEG-TS as CMAF and not byte for byte, so that browsers get its captions, cues and languages
    #[arg(long)]
    pub repackage: bool,
    /// Take SRT only with AES-GCM, which makes the video harder to alter on its way. The encoder needs
    /// libsrt 1.5.4 or later, built with AES-GCM
    #[arg(long)]
    srt_gcm: bool,
    /// Let rtmp:// or udp:// listen beyond loopback. Whoever is on an RTMP encoder's path can read
    /// its key, and UDP has none, so either can get a stranger's video signed
    #[arg(long)]
    trust_input_network: bool,
    /// Keep an encoder on air that stays too far behind to be played, even if another could take over
    #[arg(long)]
    keep_late_encoder: bool,
    /// Hang up on an encoder that stays too far behind to be played, even if no other has its video.
    /// Viewers have a picture again once it reconnects, but its backlog is never recorded
    #[arg(long)]
    drop_late_encoder: bool,
    /// The most that one encoder can be behind another, be it a backup or the other origin's. A change
    /// of encoder skips that much, unless the lag can be measured. A takeover skips more, up to 30,
    /// unless their video bears this out [default: 8]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u8).range(..=30))]
    pub max_feed_lag: Option<u8>,
}

impl EncoderArgs {
    /// Refuses `inputs` that these flags do not suit, or do not make safe.
    pub fn check(&self, inputs: &[Source]) -> Result<()> {
        let has_srt = inputs.iter().any(|source| matches!(source, Source::Encoder(Scheme::Srt, _)));
        ensure!(has_srt || !self.srt_gcm, "--srt-gcm is for srt://; check --input");
        ensure!(
            !(self.keep_late_encoder && self.drop_late_encoder),
            "give only one of --keep-late-encoder and --drop-late-encoder"
        );
        let is_safe =
            |scheme| self.trust_input_network || !inputs.iter().any(|it| it.is_exposed(scheme));
        ensure!(
            is_safe(Scheme::Rtmp),
            "rtmp:// beyond loopback would show the stream key to anyone on the encoder's path; \
         use rtmps://, or add --trust-input-network if no stranger can be on that path"
        );
        ensure!(
            is_safe(Scheme::Udp),
            "udp:// beyond loopback would sign video from anyone who forges the encoder's address; \
         use srt://, or add --trust-input-network if no stranger can get a datagram to that port"
        );
        Ok(())
    }

    pub fn configure(&self, ingest: &mut IngestBuilder, max_delay: TimeDelta) {
        ingest.set_repackage(self.repackage);
        let late = match (self.keep_late_encoder, self.drop_late_encoder) {
            (true, _) => LateEncoder::Kept,
            (_, true) => LateEncoder::Dropped,
            _ => LateEncoder::Replaced,
        };
        ingest.set_max_delay(max_delay, late);
        if let Some(seconds) = self.max_feed_lag {
            ingest.set_max_feed_lag(TimeDelta::secs(seconds.into()));
        }
    }

    /// Where an encoder with this `key` publishes, for a listener `at` this `HOST:PORT`.
    pub fn publish_url(&self, scheme: Scheme, at: &str, key: &str, is_standby: bool) -> String {
        match scheme {
            Scheme::Srt => {
                // Without `linger`, libsrt discards what it has yet to send when the encoder ends.
                let mode = if self.srt_gcm { "&cryptomode=2" } else { "" };
                format!("srt://{at}?passphrase={key}{}&linger=2{mode}", srt_suffix(is_standby))
            }
            Scheme::Rtmp => format!("rtmp://{at}/live/{key}"),
            Scheme::Rtmps => format!("rtmps://{at}/live/{key}"),
            Scheme::Udp => format!("udp://{at}?pkt_size=1316"),
        }
    }
}

impl Args {
    /// Whether every input is an encoder that calls us.
    pub fn only_listens(&self) -> bool {
        self.input.iter().all(|source| matches!(source, Source::Encoder(..)))
    }

    fn end_after(&self) -> Option<Duration> {
        self.end_after.map(|seconds| Duration::from_secs(seconds.into()))
    }

    /// What the key's file in `data` now holds, if that is where encoders' key comes from.
    pub fn stored_key(&self, data: &Path) -> Option<String> {
        let is_stored = self.input_key.is_none() && env::var_os(KEY_VARIABLE).is_none();
        let has_encoder = self.input.iter().any(|it| matches!(it, Source::Encoder(..)));
        (is_stored && has_encoder).then(|| crate::text_file::read(data.join(KEY_FILE)).ok())?
    }

    /// Its `--ladder`, to compare with the other origin's.
    pub fn describe_ladder(&self) -> String {
        format!("{:?}", self.ladder)
    }

    /// Whether the broadcast is for the hls.js loader, and not for our own players.
    pub fn follows_hls(&self) -> bool {
        self.input.iter().any(|source| matches!(source, Source::Hls(_)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    Path(PathBuf),
    Encoder(Scheme, SocketAddr),
    Hls(Url),
}

impl Source {
    /// Whether another machine can send to it by `scheme`. A private address is no safer than a
    /// public one, since a cloud's NAT passes the internet's datagrams on to it.
    fn is_exposed(&self, scheme: Scheme) -> bool {
        matches!(self, Self::Encoder(by, at) if *by == scheme && !at.ip().to_canonical().is_loopback())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scheme {
    Srt,
    Rtmp,
    Rtmps,
    Udp,
}

impl Scheme {
    /// What encoders know a listener as that is `bound` here.
    pub fn public_address(self, bound: SocketAddr, advertised: Option<&str>) -> String {
        // A port on one address is named by that, unless the name must be the certificate's.
        match advertised.filter(|_| bound.ip().is_unspecified() || self == Self::Rtmps) {
            Some(host) => format!("{host}:{}", bound.port()),
            None => address::reachable(bound).to_string(),
        }
    }
}

fn parse_delay(text: &str) -> Result<TimeDelta, &'static str> {
    let seconds = text.trim().parse::<f64>().ok().filter(|it| (0.0..=8.0).contains(it));
    seconds.map(TimeDelta::from_secs_f64).ok_or("give 0 to 8 seconds for each input, such as 0,1.5")
}

pub fn parse_source(text: &str) -> Result<Source, &'static str> {
    let Some((scheme, rest)) = text.split_once("://") else { return Ok(Source::Path(text.into())) };
    let scheme = match scheme {
        "srt" => Scheme::Srt,
        "rtmp" => Scheme::Rtmp,
        "rtmps" => Scheme::Rtmps,
        "udp" => Scheme::Udp,
        "http" | "https" => return text.parse().map(Source::Hls).map_err(|_| "it is not a URL"),
        _ => {
            return Err(
                "listen with rtmps://, srt://, rtmp:// or udp://, or pipe MPEG-TS in from ffmpeg",
            );
        }
    };
    if rest.split(['?', '&']).any(|it| matches!(it, "mode=caller" | "mode=rendezvous")) {
        return Err("the origin only listens, and cannot call an encoder; pipe the feed in with: \
            ffmpeg -i URL -map 0 -c copy -f mpegts -");
    }
    // Encoders are told to publish to /live, so that may be written here too.
    let address = rest.trim_end_matches('/').trim_end_matches("/live").parse();
    address.map(|address| Source::Encoder(scheme, address)).map_err(|_| {
        "write only where to listen, such as srt://0.0.0.0:9000, and set a key with --input-key; \
         to call another machine, pipe its feed in from ffmpeg"
    })
}

fn parse_subtitles(text: &str) -> Result<(String, PathBuf), &'static str> {
    let is_tag = |tag: &str| {
        (2..=35).contains(&tag.len()) && tag.chars().all(|c| c.is_ascii_alphanumeric() || c == '-')
    };
    let parts = text.split_once('=').filter(|(language, _)| is_tag(language));
    parts
        .map(|(language, path)| (language.into(), path.into()))
        .ok_or("write a language and a file, as in fr=match.vtt")
}

pub fn parse_rung(text: &str) -> Result<Rung, String> {
    let (height, rate) = text.split_once(':').map_or((None, text), |(it, rate)| (Some(it), rate));
    let mut rung = Rung::at(parse_rate(rate).map_err(|error| error.to_string())?);
    if let Some(height) = height {
        let height = height.trim_end_matches('p').parse().ok().filter(|it| HEIGHTS.contains(it));
        rung.height = height.ok_or("write a height from 90p to 2160p, as in 720p:2Mbit")?;
    }
    (rung.rate >= Rung::MIN_RATE).then_some(rung).ok_or("each needs 150kbit or more".into())
}

/// Begins to watch standard input. The sooner this is done, the likelier that it is still empty.
pub fn watch_stdin() -> IngestTimestamper {
    IngestTimestamper::inherited(io::stdin(), MAX_DELAY)
}

/// What the inputs need of the rest of the origin.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub data: &'a Path,
    pub stream: StreamKey,
    pub is_standby: bool,
    pub needs_tickets: bool,
    pub max_delay: TimeDelta,
    /// The host that encoders are sent to.
    pub advertised: Option<&'a str>,
    /// The certificate for that host, which RTMPS shares with the gateway.
    pub tls: Option<&'a Tls>,
}

/// The inputs of an origin that has just started.
pub struct Started {
    pub ingest: Ingest,
    /// If an encoder can begin another broadcast once this one is over.
    pub inlets: Option<Inlets>,
    /// Where they listen for TCP.
    pub listeners: Vec<SocketAddr>,
}

/// What one broadcast's inputs have in common.
fn builder(
    args: &Args,
    Context { data, stream, needs_tickets, max_delay, .. }: Context,
    tap: InputTap,
    socket: &mut WebRtc,
) -> Result<IngestBuilder> {
    let mut ingest = Ingest::builder(renditions(args, needs_tickets)?, socket.beneath().waker())?;
    ingest.save_through(tap);
    let schedule = data.join(SCHEDULE_FILE);
    let files = Vec::from_iter(args.input.iter().filter_map(|source| match source {
        Source::Path(path) => path.metadata().ok(),
        _ => None,
    }));
    ingest.keep_schedule(&schedule, &files).map_err(|error| {
        anyhow!("cannot use {}: {error}; delete it to play from the beginning", schedule.display())
    })?;
    args.encoders.configure(&mut ingest, max_delay);
    ingest.declare_delays(args.input_delay.clone());
    let patience = args.end_after().and_then(|it| resumed_wait::patience(data, &stream, it));
    ingest.set_first_patience(patience);
    Ok(ingest)
}

/// The inputs of the next broadcast, from the `inlets` of the last.
pub fn reopen(
    args: &Args,
    context: Context,
    inlets: &Inlets,
    tap: InputTap,
    socket: &mut WebRtc,
) -> Result<Ingest> {
    let mut ingest = builder(args, context, tap, socket)?;
    ingest.reopen(inlets, args.end_after());
    Ok(ingest.build())
}

/// Opens the inputs, and tells the operator how an encoder can reach each. If the broadcast
/// `is_over`, encoders wait for the next.
pub fn start(
    args: &Args,
    (context, is_over): (Context, bool),
    stdin: IngestTimestamper,
    tap: InputTap,
    socket: &mut WebRtc,
    status: &Status,
) -> Result<Started> {
    let Context { data, is_standby, advertised, tls, .. } = context;
    let mut ingest = builder(args, context, tap, socket)?;
    if is_over {
        ingest.stay_closed();
    }
    for (language, path) in &args.subtitles {
        let added = ingest.add_subtitles(language, path);
        added.map_err(|error| {
            anyhow!("cannot use {}: {error}; check --subtitles", path.display())
        })?;
    }
    let (mut stdin, mut listeners) = (Some(stdin), Vec::new());
    let mut protocols = Protocols::new(&args.encoders, data, is_standby, tls);
    let end_after = args.end_after();
    // Opening a named pipe waits for its writer, which may open several in any order.
    let pipes: Vec<_> =
        args.input.clone().into_iter().map(|it| thread::spawn(|| open_pipe(it))).collect();
    for (source, pipe) in args.input.iter().zip(pipes) {
        match (source, pipe.join().expect("it does not panic")?) {
            (Source::Path(path), Some((input, timestamper))) => {
                ingest
                    .read(input, stdin.take_if(|_| path.as_os_str() == "-").unwrap_or(timestamper));
            }
            (Source::Path(path), None) => ingest.play(path)?,
            (Source::Hls(url), _) => ingest.follow(url.clone(), end_after, socket.egress().clone()),
            (&Source::Encoder(scheme, address), _) => {
                let protocol = match (scheme, &args.input_key) {
                    (Scheme::Udp, None) => {
                        Protocol::Udp(args.input_from.iter().map(IpAddr::to_canonical).collect())
                    }
                    _ => {
                        let protocol = protocols.keyed(scheme, socket.egress())?;
                        Protocol::Keyed(obtain_key(args, data)?, protocol)
                    }
                };
                let bound = ingest.listen(protocol, address, end_after)?;
                listeners.extend(matches!(scheme, Scheme::Rtmp | Scheme::Rtmps).then_some(bound));
                status.note(directions(
                    args,
                    (data, is_standby),
                    scheme,
                    &scheme.public_address(bound, advertised),
                ));
            }
        }
    }
    Ok(Started { inlets: ingest.inlets(), ingest: ingest.build(), listeners })
}

fn renditions(args: &Args, needs_tickets: bool) -> Result<Renditions> {
    if args.follows_hls() {
        ensure!(
            args.input.len() == 1
                && args.ladder.is_empty()
                && args.input_key.is_none()
                && args.input_from.is_empty(),
            "an HLS playlist brings its own renditions; give --input once, and no other option for the input"
        );
        ensure!(
            needs_tickets || args.public_input,
            "the link would give this HLS stream to anyone, whatever your CDN checks; \
             add --require-tickets, or --public-input if anyone may watch"
        );
        return Ok(Renditions::Tracks);
    }
    ensure!(!args.public_input, "--public-input is for an HLS playlist; check --input");
    let has_encoder = args.input.iter().any(|source| matches!(source, Source::Encoder(..)));
    ensure!(
        has_encoder || args.input_key.is_none(),
        "--input-key is for an encoder; check --input"
    );
    let has_udp = args.input.iter().any(|source| matches!(source, Source::Encoder(Scheme::Udp, _)));
    ensure!(has_udp || args.input_from.is_empty(), "--input-from is for udp://; check --input");
    args.encoders.check(&args.input)?;
    ensure!(
        args.input_delay.len() <= args.input.len(),
        "--input-delay has more values than there are inputs; check --input"
    );
    ensure!(
        args.input.len().max(args.ladder.len()) <= MAX_RENDITIONS,
        "there can be {MAX_RENDITIONS} renditions at most; check --input and --ladder"
    );
    let paths: Vec<_> = args.input.iter().filter(|it| matches!(it, Source::Path(_))).collect();
    let is_repeated = |n| paths[..n].contains(&paths[n]);
    ensure!(!(0..paths.len()).any(is_repeated), "an input is named twice; check --input");
    Ok(match (args.input.len(), args.ladder.len()) {
        (1, 0) => Renditions::Tracks,
        (_, 0) => Renditions::Inputs,
        (1, _) => Renditions::Ladder(args.ladder.clone()),
        _ => bail!("--ladder makes its renditions from one input; give --input once"),
    })
}

/// Sets up the protocols in which an encoder shows a key.
pub struct Protocols<'a> {
    args: &'a EncoderArgs,
    data: &'a Path,
    is_standby: bool,
    tls: Option<&'a Tls>,
    /// Opened for the first SRT input.
    used_handshakes: Option<UsedHandshakes>,
}

impl<'a> Protocols<'a> {
    pub fn new(
        args: &'a EncoderArgs,
        data: &'a Path,
        is_standby: bool,
        tls: Option<&'a Tls>,
    ) -> Self {
        Self { args, data, is_standby, tls, used_handshakes: None }
    }

    pub fn keyed(&mut self, scheme: Scheme, egress: &Egress) -> Result<KeyedProtocol> {
        Ok(match scheme {
            Scheme::Srt => {
                let cipher = if self.args.srt_gcm { SrtCipher::Gcm } else { SrtCipher::Ctr };
                KeyedProtocol::Srt(
                    srt_suffix(self.is_standby),
                    cipher,
                    self.used_handshakes()?,
                    egress.clone(),
                )
            }
            Scheme::Rtmp => KeyedProtocol::Rtmp(None, egress.clone()),
            Scheme::Rtmps => {
                ensure!(
                    self.tls.is_some(),
                    "rtmps:// needs a certificate; add --domain or --tls-cert"
                );
                KeyedProtocol::Rtmp(self.tls.cloned(), egress.clone())
            }
            Scheme::Udp => bail!("UDP cannot check --input-key; use srt:// instead"),
        })
    }

    fn used_handshakes(&mut self) -> Result<UsedHandshakes> {
        let path = self.data.join(HANDSHAKES_FILE);
        let used = self.used_handshakes.take().map_or_else(|| UsedHandshakes::open(&path), Ok);
        let used = used.map_err(|error| {
            anyhow!("cannot use {}: {error}; check its permissions", path.display())
        })?;
        Ok(self.used_handshakes.insert(used).clone())
    }
}

fn srt_suffix(is_standby: bool) -> &'static str {
    if is_standby { STANDBY_SUFFIX } else { "" }
}

/// Tells the operator how an encoder reaches the listener `at` this `HOST:PORT`.
fn directions(args: &Args, (data, is_standby): (&Path, bool), scheme: Scheme, at: &str) -> String {
    let url = args.encoders.publish_url(scheme, at, "KEY", is_standby);
    let terms = match scheme {
        Scheme::Udp if args.input_from.is_empty() => "as anyone who reaches it can".into(),
        Scheme::Udp => "from an --input-from address".into(),
        _ if args.input_key.is_some() => "where KEY is your --input-key".into(),
        _ if env::var_os(KEY_VARIABLE).is_some() => format!("where KEY is in ${KEY_VARIABLE}"),
        _ => format!("where KEY is in {}", data.join(KEY_FILE).display()),
    };
    let advice = (scheme == Scheme::Rtmps)
        .then_some(" (give ffmpeg -tls_verify 1, or it trusts any server)");
    format!("Publish to {url} {terms}{}", advice.unwrap_or_default())
}

/// `None` unless it is standard input or a named pipe.
fn open_pipe(source: Source) -> Result<Option<(File, IngestTimestamper)>> {
    let Source::Path(path) = source else { return Ok(None) };
    let input = match path.to_str() {
        Some("-") => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        _ if path.is_file() => return Ok(None),
        _ => File::open(&path),
    };
    let input =
        input.map_err(|error| anyhow!("cannot open {}: {error}; check --input", path.display()))?;
    ensure!(!input.is_terminal(), "the input is a terminal; pipe MPEG-TS in, as --help shows");
    let timestamper = IngestTimestamper::inherited(&input, MAX_DELAY);
    Ok(Some((input, timestamper)))
}

/// There is always a key: an open port would let anyone broadcast under the origin's signature.
fn obtain_key(args: &Args, data: &Path) -> Result<String> {
    let path = data.join(KEY_FILE);
    let inherited = env::var_os(KEY_VARIABLE).map(|it| it.to_string_lossy().into_owned());
    let key = args.input_key.clone().or(inherited).map_or_else(|| stored_key(&path), Ok).map_err(
        |error| anyhow!("cannot use {}: {error}; check its permissions", path.display()),
    )?;
    let fits_a_url = key.chars().all(|c| c.is_ascii_alphanumeric() || "-._~".contains(c));
    ensure!(
        KEY_LENGTHS.contains(&key.len()) && fits_a_url,
        "the input key must be 10 to 64 letters, digits and -._~; check --input-key, ${KEY_VARIABLE} or {}",
        path.display()
    );
    Ok(key)
}

fn stored_key(path: &Path) -> io::Result<String> {
    match crate::text_file::read(path) {
        Ok(text) if !text.is_empty() => return Ok(text),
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
