//! A server's list of its running streams, by which one tracker or relay carries them all. See journal 1234.
//!
//! It is sealed with the key in the server's own link, which no viewer is given. So it needs no
//! certificate, and gives away no unlisted stream.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use swarmcast_node::http_client::probe::{self, Call, Reply};
use swarmcast_node::{Egress, clock, fresh_seed};
use swarmcast_proto::StreamKey;
use swarmcast_store::Seal;

pub const PATH: &str = "/api/directory";
const TIMEOUT: Duration = Duration::from_secs(3);
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// A call's HTTP head and its bare TCP segments, about.
const CALL_OVERHEAD_BYTES: usize = 600;

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub link: String,
    /// What people call it, if that is not the name in its link.
    pub label: Option<String>,
    pub is_live: bool,
    /// Those who are watching or waiting.
    pub audience: f64,
}

/// Keeps two streams from having one label in the figures.
pub struct Labels<'a> {
    shared: BTreeSet<&'a str>,
}

impl<'a> Labels<'a> {
    pub fn among(all: impl Iterator<Item = &'a str>) -> Self {
        let mut seen = BTreeSet::new();
        Self { shared: all.filter(|it| !seen.insert(*it)).collect() }
    }

    pub fn choose(&self, label: &str, name_in_link: &str) -> String {
        if self.shared.contains(label) { name_in_link } else { label }.into()
    }
}

pub struct Directory {
    seal: Seal,
    /// It spares the server answering strangers, and proves nothing more.
    authorization: String,
}

impl Directory {
    pub fn of(server: &StreamKey) -> Self {
        let derive = |context| blake3::derive_key(context, &server.0);
        Self {
            seal: Seal(derive("swarmcast directory seal")),
            authorization: format!(
                "Directory {}",
                hex::encode(derive("swarmcast directory caller"))
            ),
        }
    }

    pub fn admits(&self, authorization: &str) -> bool {
        blake3::hash(authorization.as_bytes()) == blake3::hash(self.authorization.as_bytes())
    }

    /// The reply to a request that holds this `nonce`.
    pub fn answer(&self, nonce: &[u8], entries: &[Entry]) -> Result<Vec<u8>> {
        Ok(self.seal.close(serde_json::to_vec(entries)?, nonce)?)
    }

    /// Asks the `server` at this `HOST:PORT`.
    pub fn fetch(&self, server: &str) -> Result<Vec<Entry>> {
        let nonce = fresh_seed()?;
        let reply = post_sealed((server, PATH), &self.authorization, &nonce, TIMEOUT)?;
        Ok(serde_json::from_slice(
            &self.seal.open(&reply, &nonce).context("its answer is not genuine")?,
        )?)
    }
}

/// Carries a sealed call to the other server, with an `Authorization` and a timeout, and returns its answer.
pub type Line = Box<dyn Fn(&str, &[u8], Duration) -> Result<Vec<u8>> + Send + Sync>;

/// The line to a `path` of the server at this `HOST:PORT`.
pub fn line_to((server, path): (String, &'static str), egress: Egress) -> Line {
    Box::new(move |authorization, request, timeout| {
        let (nowhere, bytes) = ((Ipv4Addr::UNSPECIFIED, 0), request.len() + CALL_OVERHEAD_BYTES);
        egress.charge_datagram(clock::now(), nowhere.into(), bytes);
        post_sealed((&server, path), authorization, request, timeout)
    })
}

/// Calls another of the broadcaster's servers. What is sealed need not wait for a certificate, so
/// TLS is used only if a proxy insists on it.
fn post_sealed(
    (server, path): (&str, &str),
    authorization: &str,
    body: &[u8],
    timeout: Duration,
) -> Result<Vec<u8>> {
    let send = |server: &str| {
        probe::send(Call {
            method: "POST",
            url: &format!("{server}{path}"),
            authorization: Some(authorization),
            body: body.into(),
            timeout,
            max_reply_bytes: MAX_MESSAGE_BYTES,
        })
    };
    let (plain, usual) = (format!("http://{server}"), probe::origin_url(server));
    let Reply { status, body, .. } = match send(&plain) {
        Ok(reply) if reply.status != 200 && plain != usual => send(&usual).unwrap_or(reply),
        reply => reply?,
    };
    ensure!(status == 200, "{}", crate::api::error_in(status, &body));
    Ok(body)
}
