//! Joins as an HLS player does, and then tries each step again without the ticket.

use std::time::{Duration, Instant};

use swarmcast_node::http_client::probe::{self, Call, Reply};
use swarmcast_proto::StreamUrl;
use swarmcast_proto::edge::{HLS_MASTER, HLS_PLAYLIST};

use super::finding::{Check, Finding};

const SET_UP: &str =
    "Start the encoder, give every origin --hls, and install the newest edge-nginx.conf.";
const OBEY: &str =
    "Have the cache obey the origin's Cache-Control under /hls/, and keep each whole path apart.";

/// A live playlist must change within one and a half times its target duration, which is 10 s at most.
const LONGEST_STILL: Duration = Duration::from_secs(15);
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// What is wrong, and what to do about it.
type Fault = (String, &'static str);

pub fn check(link: &StreamUrl, edge: &str) -> Finding {
    let (check, master) = (Check("edge", "players"), format!("{edge}{HLS_MASTER}"));
    match walk(link, edge, &master) {
        Ok(()) if link.paid && link.ticket.is_none() => {
            check.skip(format!("{master} asks for a ticket; check a link that has one"))
        }
        Ok(()) if link.paid => check.ok(format!("{master} plays with a ticket, and not without")),
        Ok(()) => check.ok(format!("{master} plays")),
        Err((problem, remedy)) if problem.contains("503 full") => check.warn(problem, remedy),
        Err((problem, remedy)) => check.fail(problem, remedy),
    }
}

fn walk(link: &StreamUrl, edge: &str, master: &str) -> Result<(), Fault> {
    let ticket = link.ticket.as_ref().filter(|_| link.paid).map(|it| it.as_str());
    if link.paid && ticket.is_none() {
        return refuses("the master playlist", master);
    }
    let joining = ticket.map_or(master.into(), |it| format!("{master}?ticket={it}"));
    let playlist = last_address(fetch("the master playlist", &joining)?)?;
    let (listed, listed_at) = fetch("a rendition's playlist", &playlist)?;
    let segment = last_address((listed.clone(), listed_at))?;
    fetch("a segment", &segment)?;
    if let Some(ticket) = ticket {
        let name = segment.rsplit('/').next().unwrap_or_default();
        refuses("the master playlist", master)?;
        refuses("the low-latency playlist", &format!("{edge}{HLS_PLAYLIST}"))?;
        refuses("a rendition's playlist", &playlist.replace(&format!(".{ticket}"), ""))?;
        refuses("a segment", &segment.replace(&format!(".{ticket}"), ""))?;
        refuses("a segment", &resolve(master, &format!("{:020}/{name}", 0)))?;
    }
    match get(&joining) {
        Ok(again)
            if again
                .header("location")
                .split_once('/')
                .is_some_and(|it| playlist.contains(it.0)) =>
        {
            Err((format!("the edge keeps {master}, so many players count as one"), OBEY))
        }
        _ => advances(&playlist, &listed),
    }
}

/// A cache that no origin serves may go on answering 200, with the last playlist that it had.
fn advances(url: &str, first: &[u8]) -> Result<(), Fault> {
    if first.trim_ascii_end().ends_with(b"#EXT-X-ENDLIST") {
        return Ok(());
    }
    let began = Instant::now();
    while began.elapsed() < LONGEST_STILL {
        std::thread::sleep(RELOAD_INTERVAL);
        if fetch("a rendition's playlist", url)?.0 != first {
            return Ok(());
        }
    }
    let seconds = LONGEST_STILL.as_secs();
    Err((format!("the edge's live playlist has had no new segment for {seconds} s"), SET_UP))
}

fn get(url: &str) -> std::io::Result<Reply> {
    let (timeout, max_reply_bytes) = (Duration::from_secs(20), 64 << 20);
    probe::send(Call {
        method: "GET",
        url,
        authorization: None,
        body: Vec::new(),
        timeout,
        max_reply_bytes,
    })
}

/// The body, and the address that it came from. No fault names that, since it holds secrets.
fn fetch(what: &str, url: &str) -> Result<(Vec<u8>, String), Fault> {
    let ask =
        |url: &str| get(url).map_err(|error| (format!("no answer for {what}: {error}"), SET_UP));
    let (mut reply, mut url) = (ask(url)?, url.to_owned());
    if reply.status == 302 {
        url = resolve(&url, reply.header("location"));
        reply = ask(&url)?;
    }
    if reply.status == 200 {
        return Ok((reply.body, url));
    }
    let words = String::from_utf8_lossy(&reply.body);
    let words = words.lines().next().filter(|_| reply.header("content-type") == "text/plain");
    let words = String::from_iter(
        words.unwrap_or_default().chars().filter(|it| !it.is_control()).take(120),
    );
    let remedy = match words.split(':').next() {
        Some("ticket-missing") => "Have the cache pass the query `ticket` on to the origin.",
        Some("ticket-invalid" | "ticket-expired" | "ticket-shared") => {
            "Make another with swarmcast ticket."
        }
        Some("full") => "Raise --edge-budget, and have the cache send the origin X-Forwarded-For.",
        _ => SET_UP,
    };
    Err((format!("the edge answers {} {words} for {what}", reply.status), remedy))
}

fn refuses(what: &str, url: &str) -> Result<(), Fault> {
    match get(url) {
        Ok(reply) if reply.status < 400 => {
            Err((format!("the edge gives {what} to someone with no ticket"), OBEY))
        }
        Ok(_) => Ok(()),
        Err(error) => Err((format!("no answer for {what}: {error}"), SET_UP)),
    }
}

fn last_address((playlist, url): (Vec<u8>, String)) -> Result<String, Fault> {
    let text = String::from_utf8_lossy(&playlist);
    let last =
        text.lines().rfind(|it| !it.starts_with('#')).filter(|_| text.starts_with("#EXTM3U"));
    Ok(resolve(
        &url,
        last.ok_or(("the edge gives something that is no playlist".to_owned(), SET_UP))?,
    ))
}

/// The origin's addresses are all relative.
fn resolve(base: &str, relative: &str) -> String {
    let parent = |url| str::rsplit_once(url, '/').unwrap_or_default().0;
    match relative.strip_prefix("../") {
        Some(rest) => resolve(parent(base), rest),
        None => format!("{}/{relative}", parent(base)),
    }
}
