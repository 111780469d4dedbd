//! `/status`: the little that anyone may know of how a server stands, for `swarmcast check`, and for
//! pages that wait for a broadcast to begin again.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use hyper::body::Bytes;
use hyper::{StatusCode, header};
use parking_lot::Mutex;
use swarmcast_proto::StreamUrl;
use swarmcast_proto::wire::TrackerList;

use super::Response;
use super::refusal::NEVER_KEEP;
use super::tracker_list::ServedList;
use crate::monitor::{Reading, Warning};

/// Enough of the stream key for a page to recognise its own broadcast, and too little to make a link from.
const STREAM_BYTES: usize = 4;

/// The latest status. Clones share it.
#[derive(Clone, Default)]
pub struct PublicStatus {
    body: Arc<Mutex<Option<serde_json::Value>>>,
    /// It is the whole server's, so a [sibling](Self::sibling) only reads it.
    lacks_kernel_limit: Arc<AtomicBool>,
    is_sibling: bool,
    /// The codes of the warnings in force: the whole server's, and then a sibling's own.
    warnings: [Arc<Mutex<Vec<&'static str>>>; 2],
    candidates: Arc<Mutex<Vec<SocketAddr>>>,
    stream: String,
    is_over: Arc<AtomicBool>,
    title: Arc<Mutex<Option<String>>>,
    is_paid: Arc<AtomicBool>,
    offers_rewind: Arc<AtomicBool>,
    /// It has been ready at some time, so a lack of input now is an interruption.
    has_begun: Arc<AtomicBool>,
    stands_by: Arc<AtomicBool>,
    probes: Arc<AtomicU64>,
    pub(super) trackers: ServedList,
    /// The origin was started with `--hls`.
    pub serves_hls: bool,
    /// The origin was started with `--standby-for`.
    pub is_standby: bool,
}

impl PublicStatus {
    pub(super) const PATH: &str = "/status";
    /// The code of a warning that the status also has as a flag, for releases up to 0.7.
    pub const NO_KERNEL_LIMIT: &str = "no_kernel_limit";

    /// For a server of the broadcast with this `link`.
    pub fn of(link: &StreamUrl) -> Self {
        let stream = hex::encode(&link.stream.0[..STREAM_BYTES]);
        Self { stream, is_paid: Arc::new(link.paid.into()), ..Self::default() }
    }

    /// For another stream on the same server.
    pub fn sibling(&self, link: &StreamUrl) -> Self {
        Self {
            lacks_kernel_limit: self.lacks_kernel_limit.clone(),
            is_sibling: true,
            warnings: [self.warnings[0].clone(), Arc::default()],
            candidates: self.candidates.clone(),
            is_standby: self.is_standby,
            ..Self::of(link)
        }
    }

    /// Gives the next status a `title`, and says whether the stream `has_begun` in some earlier run,
    /// and whether it `is_over` for good.
    pub fn describe(&self, title: &str, has_begun: bool, is_over: bool) {
        self.is_over.store(is_over, Ordering::Relaxed);
        *self.title.lock() = Some(title.into());
        self.has_begun.fetch_or(has_begun, Ordering::Relaxed);
    }

    /// The addresses that browsers are given.
    pub fn candidates(&self) -> Vec<SocketAddr> {
        self.candidates.lock().clone()
    }

    /// Takes the state from `reading`, and whether the other origin is heard if there is one.
    pub fn set(&self, reading: &Reading, hears_partner: bool) {
        self.has_begun.fetch_or(reading.ready, Ordering::Relaxed);
        if !self.is_sibling {
            let lacks_it = reading.warnings.iter().any(|it| it.code == Self::NO_KERNEL_LIMIT);
            self.lacks_kernel_limit.store(lacks_it, Ordering::Relaxed);
        }
        let input_lag = reading.figures.iter().find(|it| it.name == "input_lag_seconds");
        let status = serde_json::json!({
            "state": if self.is_over.load(Ordering::Relaxed) { "over" } else { reading.state },
            "input_lag_seconds": input_lag.and_then(|it| it.value),
            "stream": self.stream,
            "title": *self.title.lock(),
            "paid": self.is_paid.load(Ordering::Relaxed),
            "ready": reading.ready,
            "has_begun": self.has_begun.load(Ordering::Relaxed),
            "hears_partner": hears_partner,
            "hls": self.serves_hls,
            "rewind": self.offers_rewind.load(Ordering::Relaxed),
            "candidates": *self.candidates.lock(),
            "version": env!("CARGO_PKG_VERSION"),
        });
        *self.body.lock() = Some(status);
    }

    /// These are the warnings in force. Only their codes are made public.
    pub fn set_warnings(&self, warnings: &[Warning]) {
        *self.warnings[usize::from(self.is_sibling)].lock() =
            warnings.iter().map(|it| it.code).collect();
    }

    /// Has the next status say that the stream is over.
    pub fn note_end(&self) {
        self.is_over.store(true, Ordering::Relaxed);
    }

    /// Takes that back, since another broadcast begins.
    pub fn note_beginning(&self) {
        self.is_over.store(false, Ordering::Relaxed);
    }

    pub(super) fn offer_rewind(&self) {
        self.offers_rewind.store(true, Ordering::Relaxed);
    }

    /// Whether a tracker now asks for passes, which the next status will say.
    pub fn set_paid(&self, is_paid: bool) {
        self.is_paid.store(is_paid, Ordering::Relaxed);
    }

    /// The list that newcomers are to find trackers by, unless this is an origin that `stands_by`.
    pub fn set_trackers(&self, list: Option<&TrackerList>, stands_by: bool) {
        self.trackers.set(list);
        self.stands_by.store(stands_by, Ordering::Relaxed);
    }

    /// Whether the other origin is the one that broadcasts.
    pub(super) fn stands_by(&self) -> bool {
        self.stands_by.load(Ordering::Relaxed)
    }

    pub(super) fn is_over(&self) -> bool {
        self.is_over.load(Ordering::Relaxed)
    }

    pub(super) fn get_trackers(&self) -> Result<Response, StatusCode> {
        self.trackers.get(self.stands_by())
    }

    /// The addresses that browsers are given, which the next status will have.
    pub fn set_candidates(&self, candidates: &[SocketAddr]) {
        *self.candidates.lock() = candidates.into();
    }

    /// Tells `swarmcast check` whom it has reached through an edge, and whether that edge showed
    /// the right key. No two answers are alike, which shows a cache that keeps errors.
    pub(super) fn answer_probe(
        &self,
        status: StatusCode,
        edge_key: Option<bool>,
    ) -> Result<Response, StatusCode> {
        let role = if self.is_standby { "standby" } else { "origin" };
        let serial = self.probes.fetch_add(1, Ordering::Relaxed);
        let body = serde_json::json!({
            "stream": self.stream,
            "role": role,
            "edge_key": edge_key,
            "serial": serial,
        });
        json(status, body.to_string().into())
    }

    pub(super) fn get(&self) -> Result<Response, StatusCode> {
        let mut body = self.body.lock().clone().ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        body[Self::NO_KERNEL_LIMIT] = self.lacks_kernel_limit.load(Ordering::Relaxed).into();
        body["warnings"] = self.warnings.iter().flat_map(|it| it.lock().clone()).collect();
        json(StatusCode::OK, body.to_string().into())
    }
}

fn json(status: StatusCode, body: Bytes) -> Result<Response, StatusCode> {
    hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, "application/json")
        .header(header::CACHE_CONTROL, NEVER_KEEP)
        .body(body.into())
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}
