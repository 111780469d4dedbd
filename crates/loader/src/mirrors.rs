//! The hosts that a site says have the same video at the same path. See journals 1041 and 1049.

use std::fmt;
use std::str::FromStr;

/// What every mirror is called in a name. No origin is spelled so.
const ANY_MIRROR: &str = "mirror";

/// A scheme and a host, such as `https://cdn.example.org`. The host may begin with `*.`, for all its subdomains.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mirror {
    scheme: &'static str,
    /// With its port, unless that is the scheme's own.
    host: String,
}

/// The text is no [`Mirror`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BadMirror;

impl fmt::Display for BadMirror {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        to.write_str("write a mirror as https://cdn.example.org, in ASCII and with no path")
    }
}

impl std::error::Error for BadMirror {}

impl FromStr for Mirror {
    type Err = BadMirror;

    /// A path is refused, since dropping it would vouch for more than was meant.
    fn from_str(text: &str) -> Result<Self, BadMirror> {
        let text = text.trim_ascii().to_ascii_lowercase();
        let (scheme, usual_port) =
            if text.starts_with("http:") { ("http://", ":80") } else { ("https://", ":443") };
        let host = text.strip_prefix(scheme).ok_or(BadMirror)?;
        let host = host.strip_suffix('/').unwrap_or(host);
        let host = host.strip_suffix(usual_port).unwrap_or(host);
        let name = host.strip_prefix("*.").unwrap_or(host);
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
        if name.is_empty() || !name.bytes().all(is_plain) {
            return Err(BadMirror);
        }
        Ok(Self { scheme, host: host.into() })
    }
}

impl Mirror {
    fn matches(&self, origin: &str) -> bool {
        origin.strip_prefix(self.scheme).is_some_and(|host| match self.host.strip_prefix('*') {
            Some(suffix) => host.ends_with(suffix),
            None => host == self.host,
        })
    }
}

/// What `origin` is called in the names by which objects are found. All `mirrors` have one name.
pub(crate) fn host_of<'a>(origin: &'a str, mirrors: &[Mirror]) -> &'a str {
    if mirrors.iter().any(|it| it.matches(origin)) { ANY_MIRROR } else { origin }
}
