//! Answers a request for a segment, or for any other file, by the steps that the loader gives.

use std::io::{self, Read};
use std::ops::Range;
use std::thread;
use std::time::Duration;

use swarmcast_loader::{LoadId, Loader, RangeFailure, Step, Timing};
use swarmcast_media::objects::Object;
use swarmcast_proto::{Instant, TimeDelta};
use ureq::http::header;
use url::Url;

use super::cdn::PATIENCE;
use super::reply::Reply;
use super::shared::{Shared, State};
use crate::clock;
use crate::player::request::{Method, Request};
use crate::upstream::{FetchError, Patience, read_body};

/// The player hears nothing meanwhile, and must not give up before the whole can be tried.
const RANGE_PATIENCE: Patience = Patience::InAll(Duration::from_secs(3));
const CHUNK_BYTES: usize = 32 << 10;
/// Pacing stops when the player has only this much in hand.
const PACING_RESERVE: TimeDelta = TimeDelta::secs(1);

/// The whole of what the player asked for, as the CDN sent it.
struct Passed {
    len: usize,
    timing: Timing,
    copy: Option<Vec<u8>>,
}

/// Cancels a load, however its thread leaves it.
struct Cancelling<'a>(&'a Shared, LoadId);

impl Drop for Cancelling<'_> {
    fn drop(&mut self) {
        self.0.state.lock().loader.cancel(self.1);
    }
}

/// Its `Range`, unless that asks for everything, as ffmpeg's do.
fn range_header(request: &Request) -> Option<&str> {
    let header =
        request.passed_on.iter().find(|(name, value)| *name == "range" && value != "bytes=0-");
    header.map(|(_, value)| &**value)
}

fn parse_range(header: &str) -> Option<Range<u64>> {
    let (first, last) = header.strip_prefix("bytes=")?.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?)
}

pub fn serve(shared: &Shared, mut reply: Reply, url: &Url) -> io::Result<()> {
    let begin = |State { loader, listings, playheads }: &mut State, now| {
        let range =
            range_header(reply.request).map_or(Some(None), |it| parse_range(it).map(Some))?;
        let (wanted, place) =
            listings.find(url, range.clone()).filter(|_| reply.request.method == Method::Get)?;
        let has_choice = listings.bandwidths().len() > 1;
        let needed_at = playheads.needed_at(now, &place);
        Some((loader.begin(now, wanted)?, place, range, needed_at, has_choice))
    };
    let begun = begin(&mut shared.state.lock(), clock::now());
    let Some((id, place, range, needed_at, has_choice)) = begun else {
        let passed = pass_on(shared, reply, url, false)?;
        shared.state.lock().loader.on_other_media(passed.map_or(0, |it| it.len as u64));
        return Ok(());
    };
    let _cancelling = Cancelling(shared, id);
    let needed_at = if reply.request.user_agent.cannot_wait { clock::now() } else { needed_at };
    let poll = || shared.state.lock().loader.poll(clock::now(), id, needed_at - clock::now());
    let status = if range.is_some() { 206 } else { 200 };
    let mut step = poll();
    loop {
        reply.keep_alive(status)?;
        step = match step {
            Step::Wait => {
                thread::sleep(clock::until(clock::now() + Loader::POLL_INTERVAL));
                poll()
            }
            Step::FetchRange(rest) => {
                let answer = fetch_range(shared, reply.request, url, &rest);
                let answer =
                    answer.as_ref().map(|(bytes, timing)| (&bytes[..], *timing)).map_err(|it| *it);
                shared.state.lock().loader.on_range(clock::now(), id, answer)
            }
            Step::FetchWhole { is_evidence } => {
                let Some(Passed { len, timing, copy }) = pass_on(shared, reply, url, is_evidence)?
                else {
                    return Ok(());
                };
                let (mut state, now) = (shared.state.lock(), clock::now());
                state.loader.on_whole(now, id, (len, timing), copy);
                state.playheads.on_delivered(now, place);
                return Ok(());
            }
            Step::Deliver(bytes, timing) => {
                // A player that has a choice of quality must not think that its line is as fast as loopback.
                let pacing = timing.transfer.min(needed_at - PACING_RESERVE - clock::now());
                let pacing = if has_choice { pacing.max(TimeDelta::ZERO) } else { TimeDelta::ZERO };
                // It asks for the next as soon as it has the last byte.
                shared.state.lock().playheads.on_delivered(clock::now() + pacing, place);
                let part = range
                    .map(|it| format!("Content-Range: bytes {}-{}/*\r\n", it.start, it.end - 1));
                reply.begin(
                    status,
                    &format!("{}Content-Length: {}\r\n", part.unwrap_or_default(), bytes.len()),
                )?;
                return write_over(&mut reply, &bytes, pacing);
            }
        };
    }
}

fn write_over(reply: &mut Reply, bytes: &[u8], span: TimeDelta) -> io::Result<()> {
    let (began, chunks) = (clock::now(), bytes.chunks(CHUNK_BYTES));
    let pause = span / chunks.len().max(1) as i64;
    for (nth, chunk) in (1..).zip(chunks) {
        thread::sleep(clock::until(began + pause * nth));
        reply.write(chunk)?;
    }
    Ok(())
}

fn timing(began: Instant, answered: Instant) -> Timing {
    Timing { latency: answered - began, transfer: clock::now() - answered }
}

fn fetch_range(
    shared: &Shared,
    request: &Request,
    url: &Url,
    range: &Range<u64>,
) -> Result<(Vec<u8>, Timing), RangeFailure> {
    let explain = |error| match error {
        FetchError::Timeout => RangeFailure::Timeout,
        FetchError::TooLarge => RangeFailure::Ignored,
        _ => RangeFailure::Status(0),
    };
    let (began, header) = (clock::now(), format!("bytes={}-{}", range.start, range.end - 1));
    let response = shared.cdn.file(url, Some(&header), request, RANGE_PATIENCE).map_err(explain)?;
    let answered = clock::now();
    match response.status().as_u16() {
        206 => Ok((
            read_body(response, range.end - range.start).map_err(explain)?,
            timing(began, answered),
        )),
        200 => Err(RangeFailure::Ignored),
        status => Err(RangeFailure::Status(status)),
    }
}

/// Gives the player the CDN's answer as it comes. `None` if that is a refusal.
fn pass_on(
    shared: &Shared,
    mut reply: Reply,
    url: &Url,
    keeps_copy: bool,
) -> io::Result<Option<Passed>> {
    let began = clock::now();
    let response = match shared.cdn.file(url, range_header(reply.request), reply.request, PATIENCE)
    {
        Ok(response) if response.status().is_success() => response,
        Ok(response) => return reply.fail(response.status().as_u16()).map(|()| None),
        Err(error) => return reply.fail_for(&error).map(|()| None),
    };
    let answered = clock::now();
    let line =
        |name| Some(format!("{name}: {}\r\n", response.headers().get(&name)?.to_str().ok()?));
    let mut headers = String::from_iter(
        [header::CONTENT_TYPE, header::CONTENT_RANGE].into_iter().filter_map(line),
    );
    // With no length, only chunks tell a body that was cut short from a whole one.
    let length = response.body().content_length();
    let is_chunked = length.is_none() && reply.request.knows_chunks;
    headers.extend(length.map(|it| format!("Content-Length: {it}\r\n")));
    headers.extend(is_chunked.then_some("Transfer-Encoding: chunked\r\n"));
    reply.begin(response.status().as_u16(), &headers)?;

    let (mut body, mut chunk) = (response.into_body().into_reader(), vec![0; CHUNK_BYTES]);
    let (mut len, mut copy) = (0usize, keeps_copy.then(Vec::new));
    loop {
        let read = body.read(&mut chunk)?;
        let bytes = &chunk[..read];
        match is_chunked {
            true => reply.write(&[format!("{read:x}\r\n").as_bytes(), bytes, b"\r\n"].concat())?,
            false => reply.write(bytes)?,
        }
        if read == 0 {
            return Ok(Some(Passed { len, timing: timing(began, answered), copy }));
        }
        len = len.saturating_add(read);
        copy.take_if(|_| len > Object::MAX_BYTES);
        copy.iter_mut().for_each(|it| it.extend(bytes));
    }
}
