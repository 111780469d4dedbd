//! `swarmcast stream`: a client of the API of `swarmcast serve`.

use std::fmt::Write as _;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, json};
use swarmcast_node::http_client::probe::{self, Call};
use swarmcast_proto::StreamUrl;

use crate::api::{ADDRESS_FILE, TOKEN_FILE, TOKEN_VARIABLE, error_in, learned_meanwhile};
use crate::text_file;

pub const EXAMPLE: &str = "\
Examples:
  swarmcast stream add derby --title 'City v United' --tickets --competition league
  swarmcast stream ticket --competition league --valid 300days
  swarmcast stream list --server https://live.example.org
  swarmcast stream end derby";

const TIMEOUT: Duration = Duration::from_secs(30);
const STARTING_TIME: Duration = Duration::from_secs(5);
const MAX_REPLY_BYTES: usize = 256 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The data folder of a server on this machine, which has its address and its token
    #[arg(long, global = true, value_name = "DIR", default_value = "/var/lib/swarmcast-serve")]
    data: PathBuf,
    /// A server on another machine, such as https://live.example.org
    #[arg(long, global = true, value_name = "URL", value_parser = parse_server)]
    server: Option<String>,
    /// That server's token [default: $SWARMCAST_API_TOKEN]
    #[arg(long, global = true, value_name = "SECRET")]
    api_token: Option<String>,
    /// Print the API's answer as it is
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a stream, and print its page, its link and where to publish. It can be repeated, and then replaces the settings
    Add {
        /// Up to 40 of a-z, 0-9 and -. It is the path of the stream's page
        #[arg(value_parser = parse_stream)]
        name: String,
        #[command(flatten)]
        settings: Settings,
    },
    /// Print every stream's state and audience, or all about one
    List {
        /// The stream
        #[arg(value_parser = parse_stream)]
        name: Option<String>,
    },
    /// Tell viewers that a match is over, and refuse its encoders. This cannot be undone
    End {
        /// The stream
        #[arg(value_parser = parse_stream)]
        name: String,
    },
    /// End a stream, take its page away and free its name. Its recording is kept
    Remove {
        /// The stream
        #[arg(value_parser = parse_stream)]
        name: String,
        /// Delete its recording too, on both servers. For one that is removed already, give its id
        #[arg(long)]
        delete_recording: bool,
    },
    /// Print a ticket for one stream, for a competition, or for relays
    Ticket(TicketArgs),
    /// Have a server that waits for the other one go on without it. What only the other knew is unknown until it returns
    CarryOn,
}

#[derive(clap::Args, serde::Serialize)]
struct Settings {
    /// What viewers see it called [default: its name]
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    /// The mean rate of each of the encoder's renditions, such as 6Mbit,3Mbit [default: what the encoder says]
    #[arg(long, value_name = "RATES", value_delimiter = ',')]
    bitrate: Vec<String>,
    /// Have ffmpeg encode these renditions of the input, such as 720p:2Mbit,1Mbit
    #[arg(long, value_name = "RATES", value_delimiter = ',')]
    ladder: Vec<String>,
    /// Let in only viewers with a ticket
    #[arg(long)]
    tickets: bool,
    /// Tickets for this competition are good too
    #[arg(long, value_name = "NAME", requires = "tickets")]
    competition: Option<String>,
    /// Leave it off the front page
    #[arg(long = "unlisted", action = clap::ArgAction::SetFalse)]
    public: bool,
}

#[derive(clap::Args, serde::Serialize)]
struct TicketArgs {
    /// The stream
    #[arg(value_name = "NAME", required_unless_present_any = ["competition", "relay"])]
    stream: Option<String>,
    /// Make it good for every match of this competition, including those added later
    #[arg(long, value_name = "NAME", conflicts_with = "stream")]
    competition: Option<String>,
    /// How long it is good for, such as 90min, 3h or 2days [default: 24h]
    #[arg(long, value_name = "TIME")]
    valid: Option<String>,
    /// Whom it is for; anyone who sees the ticket can read this [default: a random name]
    #[arg(long, value_name = "NAME")]
    subject: Option<String>,
    /// Make it for `swarmcast relay`, for every stream unless one is named. Keep it to yourself
    #[arg(long)]
    relay: bool,
}

/// A stream's name, or its id, which is a name and a number.
fn parse_stream(text: &str) -> Result<String> {
    let id = text.split_once('.').filter(|(_, number)| number.parse::<u32>().is_ok());
    StreamUrl::parse_name(id.map_or(text, |(name, _)| name))?;
    Ok(text.into())
}

pub fn parse_server(text: &str) -> Result<String, &'static str> {
    let host = text.strip_prefix("http://").map(|it| it.trim_end_matches('/'));
    let host = host
        .map(|it| it.rsplit_once(':').map_or(it, |(host, _port)| host).trim_matches(['[', ']']));
    let is_local = |host: &str| {
        host == "localhost" || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback())
    };
    (text.starts_with("https://") || host.is_some_and(is_local))
        .then(|| text.trim_end_matches('/').into())
        .ok_or("write an https:// address, since others can read what is sent by plain HTTP")
}

pub fn run(args: &Args) -> Result<()> {
    let answer = match &args.action {
        Action::Add { name, settings } => {
            args.call("PUT", &format!("streams/{name}"), Some(json!(settings)))
        }
        Action::List { name: None } => args.call("GET", "streams", None),
        Action::List { name: Some(name) } => args.call("GET", &format!("streams/{name}"), None),
        Action::End { name } => args.call_each("POST", &args.look_up(name)?.0, "/end"),
        Action::Remove { name, delete_recording: false } => {
            args.call_each("DELETE", &args.look_up(name)?.0, "")
        }
        Action::Remove { name, delete_recording: true } => {
            let (ids, is_alone) = args.look_up(name)?;
            ensure!(
                ids.len() == 1,
                "more than one stream is called {name}; give one of the ids {}",
                ids.join(", ")
            );
            if is_alone && ids[0] != *name {
                args.call_each("DELETE", &ids, "")?;
                bail!(
                    "{name} is removed, but its recording is kept: the other server does not answer, and may have given that name to another match; to delete it, run: swarmcast stream remove {} --delete-recording",
                    ids[0]
                );
            }
            args.call_each("DELETE", &ids, "?recording=delete")
        }
        Action::Ticket(ticket) => args.call("POST", "tickets", Some(json!(ticket))),
        Action::CarryOn => args.call("POST", "carry-on", None),
    }?;
    let text = match (&args.action, answer["streams"].as_array()) {
        _ if args.json => format!("{answer:#}\n"),
        (_, Some(streams)) => table(streams),
        (Action::Remove { name, .. }, _) => match answer["recording"].as_str() {
            Some(folder) => format!("{name} is removed. Its recording is kept in {folder}\n"),
            None => {
                let id = answer["id"].as_str().unwrap_or(name);
                format!("{name} is removed, and its recording is being deleted. Its id was {id}\n")
            }
        },
        _ => details(&answer),
    };
    io::stdout().write_all(text.as_bytes())?;
    answer["warning"].as_str().inspect(|warning| eprintln!("Warning: {warning}"));
    Ok(())
}

impl Args {
    /// The ids of the streams that are listed under `name`, so that a request which is held up can
    /// reach no other. With none it is the name, by which the server deletes nothing.
    /// It also says whether the server could not ask the other one.
    fn look_up(&self, name: &str) -> Result<(Vec<String>, bool)> {
        let all = self.call("GET", "streams", None)?;
        let streams = all["streams"].as_array().into_iter().flatten();
        let streams = streams.filter(|it| it["name"] == name);
        let new_ids = all["added_meanwhile"].as_array().cloned().unwrap_or_default();
        if let Some(new) = streams.clone().find(|it| new_ids.contains(&it["id"])) {
            bail!(learned_meanwhile(name, &text(&new["id"])));
        }
        let ids = Vec::from_iter(streams.map(|it| text(&it["id"])));
        Ok((if ids.is_empty() { vec![name.into()] } else { ids }, all["on_standby"] == false))
    }

    /// Returns the last answer.
    fn call_each(&self, method: &str, ids: &[String], ending: &str) -> Result<Value> {
        ids.iter().try_fold(Value::Null, |_, id| {
            self.call(method, &format!("streams/{id}{ending}"), None)
        })
    }

    /// A service manager says that a server has started before that has opened its port.
    fn await_start(&self) {
        let answers = || {
            let address = fs::read_to_string(self.data.join(ADDRESS_FILE));
            address
                .and_then(|it| probe::get(&format!("{}/api/streams", it.trim())))
                .is_ok_and(|it| it.status != 503)
        };
        let began = Instant::now();
        while self.server.is_none()
            && fs::read_dir(&self.data).is_ok()
            && began.elapsed() < STARTING_TIME
            && !answers()
        {
            thread::sleep(Duration::from_millis(100));
        }
    }

    fn call(&self, method: &str, path: &str, body: Option<Value>) -> Result<Value> {
        self.await_start();
        let read = |name| {
            let path = self.data.join(name);
            text_file::read(&path).map_err(|error| match error.kind() {
                io::ErrorKind::PermissionDenied => anyhow!("cannot read {}: {error}; try sudo", path.display()),
                _ => anyhow!("cannot read {}: {error}; name the server's folder with --data, or give --server", path.display()),
            })
        };
        let (server, token) = match (self.server.clone(), self.api_token.clone()) {
            (Some(server), token) => {
                let token = token.or(env::var(TOKEN_VARIABLE).ok());
                (
                    server,
                    token.with_context(|| {
                        format!("--server needs its token; set ${TOKEN_VARIABLE}")
                    })?,
                )
            }
            (None, token) => (read(ADDRESS_FILE)?, token.map_or_else(|| read(TOKEN_FILE), Ok)?),
        };
        let reply = probe::send(Call {
            method,
            url: &format!("{server}/api/{path}"),
            authorization: Some(&format!("Bearer {}", token.trim())),
            body: body.map(|it| it.to_string().into()).unwrap_or_default(),
            timeout: TIMEOUT,
            max_reply_bytes: MAX_REPLY_BYTES,
        });
        let reply = reply.map_err(|error| {
            let is_change = method != "GET" && path.starts_with("streams/");
            let doubt = if is_change { ", so the change may or may not be made" } else { "" };
            anyhow!(
                "no answer from {server}: {error}{doubt}; see that `swarmcast serve` runs, and try again"
            )
        })?;
        ensure!(reply.status < 300, "{}", error_in(reply.status, &reply.body));
        let Ok(answer) = serde_json::from_slice(&reply.body) else {
            bail!("{server} is not `swarmcast serve`")
        };
        Ok(answer)
    }
}

fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), String::from)
}

fn table(streams: &[Value]) -> String {
    const COLUMNS: [&str; 5] = ["name", "state", "viewers", "encoders", "title"];
    let rows = streams.iter().map(|stream| COLUMNS.map(|column| text(&stream[column])));
    let rows = Vec::from_iter([COLUMNS.map(str::to_uppercase)].into_iter().chain(rows));
    let width = rows.iter().map(|[name, ..]| name.len()).max().unwrap_or(0);
    rows.iter().fold(String::new(), |mut table, [name, state, viewers, encoders, title]| {
        let _ = writeln!(table, "{name:width$}  {state:11}  {viewers:>7}  {encoders:>8}  {title}");
        table
    })
}

fn details(answer: &Value) -> String {
    let mut lines = Vec::from_iter(
        ["title", "id", "state", "ticket", "page", "link", "hls"]
            .map(|key| (key.to_owned(), &answer[key])),
    );
    for input in
        answer["inputs"].as_array().into_iter().flatten().filter(|_| answer["state"] != "over")
    {
        for (label, urls) in [("publish", input), ("backup encoder", &input["backup"])] {
            lines.extend([
                (label.into(), &urls["main"]),
                ("  and to standby".into(), &urls["standby"]),
            ]);
        }
    }
    let summary = answer["summary"].as_object().filter(|it| !it["began"].is_null());
    lines.extend(summary.into_iter().flatten().map(|(key, value)| (key.replace('_', " "), value)));
    lines.extend(
        answer["warnings"].as_array().into_iter().flatten().map(|it| ("warning".into(), it)),
    );
    lines.iter().filter(|(_, value)| !value.is_null()).fold(
        String::new(),
        |mut all, (label, value)| {
            let _ = writeln!(all, "{label:16}  {}", text(value));
            all
        },
    )
}
