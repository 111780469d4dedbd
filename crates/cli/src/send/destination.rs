//! `--to`: an origin's address for encoders, with its key.

use std::str::FromStr;
use std::{env, fmt};

use anyhow::{Context, Error, Result, bail, ensure};

/// Other users can read a command line, but not this.
const KEY_VARIABLE: &str = "SWARMCAST_INPUT_KEY";
const USUAL_PORT: u16 = 1935;
const FORM: &str = "write --to as rtmps://HOST:PORT/live/KEY";
/// No origin's is longer, even a backup encoder's.
const MAX_KEY_BYTES: usize = 256;

/// It is shown without its key.
#[derive(Clone, PartialEq, Eq)]
pub struct Destination {
    pub is_tls: bool,
    /// With no brackets.
    pub host: String,
    pub port: u16,
    pub key: String,
}

impl FromStr for Destination {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (is_tls, rest) = match text.split_once("://").context(FORM)? {
            ("rtmps", rest) => (true, rest),
            ("rtmp", rest) => (false, rest),
            _ => bail!("only rtmps:// and rtmp:// can send again what an origin lacks; {FORM}"),
        };
        let (authority, path) = rest.split_once('/').unwrap_or((rest, ""));
        let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok().filter(|&it| it > 0)),
            None => (authority, Some(USUAL_PORT)),
        };
        let port = port.with_context(|| format!("the port is not from 1 to 65535; {FORM}"))?;
        let host = host.trim_matches(['[', ']']);
        let is_name = host.chars().all(|it| it.is_ascii_alphanumeric() || "-._:".contains(it));
        ensure!(is_name && !host.is_empty(), "the host is no name or IP address; {FORM}");
        let key = match path.trim_end_matches('/').split_once('/') {
            Some((_, key)) => key.to_owned(),
            None => env::var(KEY_VARIABLE).unwrap_or_default(),
        };
        ensure!(!key.is_empty(), "the stream key is missing; {FORM}, or set {KEY_VARIABLE}");
        ensure!(key.len() <= MAX_KEY_BYTES, "the stream key is too long; {FORM}");
        Ok(Self { is_tls, host: host.into(), port, key })
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port, .. } = self;
        if host.contains(':') {
            write!(out, "[{host}]:{port}")
        } else {
            write!(out, "{host}:{port}")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_read_with_or_without_its_port_and_never_shown_with_its_key() {
        let read = |text: &str| match text.parse::<Destination>() {
            Ok(it) => format!("{it} {} {}", it.is_tls, it.key),
            Err(error) => error.to_string(),
        };
        assert_eq!(read("rtmps://a.example/live/secret"), "a.example:1935 true secret");
        assert_eq!(read("rtmp://[::1]/live/secret"), "[::1]:1935 false secret");
        assert_eq!(read("rtmp://[::1]:19/live/secret/"), "[::1]:19 false secret");
        for bad in
            ["a/live/secret", "srt://a?secret", "rtmp://a:0/live/secret", "rtmp:///live/secret"]
        {
            assert!(read(bad).contains(FORM) && !read(bad).contains("secret"), "{bad}");
        }
    }
}
