//! A ticket is a JSON Web Token (RFC 7519), signed with Ed25519 (RFC 8037).

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::format::wire_code;
use crate::{Signature, SigningKey, StreamKey};

const HEADER: &str = r#"{"alg":"EdDSA","typ":"JWT"}"#;
/// The characters that the 64 bytes of a signature take.
const SIGNATURE_LEN: usize = 86;
/// An issuer's clock may run this far ahead of the origin's.
const LEEWAY_S: f64 = 60.0;

/// Text in the form of a ticket, which [`Self::check`] has yet to verify. Whoever has it can use
/// it, so `Debug` hides it.
#[derive(Clone, PartialEq, Eq)]
pub struct Ticket(String);

/// Some text is not in the form of a [`Ticket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedTicket {
    /// Its end is missing.
    #[error("the link is cut short, in its ticket; copy the whole link again")]
    CutShort,
    /// It has more than [`Ticket::MAX_LEN`] characters. The page knows this error by its first words.
    #[error(
        "the ticket is too long, at over {} characters; ask the broadcaster for a shorter one",
        Ticket::MAX_LEN
    )]
    TooLong,
    /// Anything else.
    #[error("the link's ticket is damaged; copy the whole link again")]
    Damaged,
}

wire_code! {
    /// What is wrong with a viewer's ticket.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
    pub enum Denial: u8, else Invalid {
        /// It has none.
        #[error("this broadcast needs a ticket; ask the broadcaster for a link that has one")]
        Missing = 0,
        /// It is damaged, forged, not good yet or for another stream.
        #[error("the ticket is not good for this broadcast; ask the broadcaster for another")]
        Invalid = 1,
        /// It has run out.
        #[error("the ticket has expired; ask the broadcaster for another")]
        Expired = 2,
        /// It has been used from too many networks.
        #[error("the ticket has been used in too many places; ask the broadcaster for another")]
        Shared = 3,
    }
}

/// The Ed25519 public key of someone who sells tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IssuerKey(pub [u8; 32]);

/// What a ticket says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claims {
    /// When it stops being good, in Unix seconds.
    pub expires_s: u64,
    /// Whom it was made for. This only serves to make one ticket differ from another.
    pub subject: Option<String>,
    /// It is for one of the broadcaster's relays, whose claims about their upload are trusted.
    pub relay: bool,
}

#[derive(Deserialize)]
struct Header {
    alg: String,
    /// Extensions that a reader must understand. We understand none, so a ticket that has any is
    /// refused.
    crit: Option<IgnoredAny>,
}

#[derive(Serialize, Deserialize)]
struct Payload {
    aud: Audience,
    exp: serde_json::Number,
    #[serde(skip_serializing)]
    nbf: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sub: Option<serde_json::Value>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    swarmcast_relay: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Audience {
    One(String),
    Several(Vec<String>),
}

impl Audience {
    fn includes(&self, stream: &StreamKey) -> bool {
        let names = match self {
            Self::One(name) => std::slice::from_ref(name),
            Self::Several(names) => names,
        };
        names.iter().any(|name| name.eq_ignore_ascii_case(&hex::encode(stream.0)))
    }
}

fn decode<T: DeserializeOwned>(part: &str) -> Option<T> {
    serde_json::from_slice(&BASE64.decode(part).ok()?).ok()
}

impl Ticket {
    /// The longest, so that it fits in one tracker message.
    pub const MAX_LEN: usize = 1_024;

    /// Makes a ticket for `stream`. It fails only if the subject is too long.
    pub fn mint(
        claims: &Claims,
        stream: &StreamKey,
        key: &SigningKey,
    ) -> Result<Self, MalformedTicket> {
        let payload = Payload {
            aud: Audience::One(hex::encode(stream.0)),
            exp: claims.expires_s.into(),
            nbf: None,
            sub: claims.subject.clone().map(Into::into),
            swarmcast_relay: claims.relay,
        };
        let payload = serde_json::to_vec(&payload).map_err(|_| MalformedTicket::Damaged)?;
        let signed = format!("{}.{}", BASE64.encode(HEADER), BASE64.encode(payload));
        let signature = key.sign(signed.as_bytes());
        format!("{signed}.{}", BASE64.encode(signature)).parse()
    }

    /// What it says, if it is good for `stream` at `unix_s`. No JSON is read until the signature
    /// has been found to be the origin's or an issuer's, and only the origin can name a relay.
    pub fn check(
        &self,
        stream: &StreamKey,
        issuers: &[IssuerKey],
        unix_s: u64,
    ) -> Result<Claims, Denial> {
        self.check_any(&[*stream], issuers, unix_s)
    }

    /// The same for a stream that is in groups, such as a competition, each with a key of its own.
    /// Any of the `own` keys counts as the stream's does.
    pub fn check_any(
        &self,
        own: &[StreamKey],
        issuers: &[IssuerKey],
        unix_s: u64,
    ) -> Result<Claims, Denial> {
        let read = || {
            let (signed, signature) = self.0.rsplit_once('.')?;
            let signature = Signature::try_from(BASE64.decode(signature).ok()?).ok()?;
            let mut keys = issuers.iter().map(|key| StreamKey(key.0)).chain(own.iter().copied());
            let signer = keys.find(|key| key.verify(signed.as_bytes(), &signature))?;
            let (header, payload) = signed.split_once('.')?;
            let (header, payload): (Header, Payload) = (decode(header)?, decode(payload)?);
            let good = matches!(header.alg.as_str(), "EdDSA" | "Ed25519")
                && header.crit.is_none()
                && own.iter().any(|key| payload.aud.includes(key))
                && payload.nbf.is_none_or(|nbf| nbf <= unix_s as f64 + LEEWAY_S)
                && (own.contains(&signer) || !payload.swarmcast_relay);
            good.then_some(Claims {
                expires_s: payload.exp.as_f64()? as u64,
                // JWT wants a string, but shops put their order numbers there as they are.
                subject: payload
                    .sub
                    .map(|it| it.as_str().map_or_else(|| it.to_string(), Into::into)),
                relay: payload.swarmcast_relay,
            })
        };
        let claims = read().ok_or(Denial::Invalid)?;
        if claims.expires_s > unix_s { Ok(claims) } else { Err(Denial::Expired) }
    }

    /// Reads the ticket of a link, whose end is easily lost in copying. One that names another
    /// algorithm may have a shorter signature, and is left for [`Self::check`] to refuse.
    pub(crate) fn from_link(text: &str) -> Result<Self, MalformedTicket> {
        let (ticket, mut parts) = (text.parse()?, text.split('.'));
        let header = parts.next().and_then(|it| BASE64.decode(it).ok()).unwrap_or_default();
        let is_ed25519 = header.windows(3).any(|it| it == b"\"Ed");
        let is_short = parts.nth(1).is_some_and(|it| it.len() < SIGNATURE_LEN);
        if is_ed25519 && is_short { Err(MalformedTicket::CutShort) } else { Ok(ticket) }
    }

    /// Whether it says that it is for relays. Nothing is verified.
    pub fn seems_for_relays(&self) -> bool {
        self.0.split('.').nth(1).and_then(decode::<Payload>).is_some_and(|it| it.swarmcast_relay)
    }

    /// The text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Ticket {
    type Err = MalformedTicket;

    fn from_str(text: &str) -> Result<Self, MalformedTicket> {
        if !text.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_.".contains(&c)) {
            return Err(MalformedTicket::Damaged);
        }
        if text.len() > Self::MAX_LEN {
            return Err(MalformedTicket::TooLong);
        }
        match text.split('.').collect::<Vec<_>>()[..] {
            [_] | [_, _] | [_, _, ""] => Err(MalformedTicket::CutShort),
            [header, claims, _] if !header.is_empty() && !claims.is_empty() => {
                Ok(Self(text.to_owned()))
            }
            _ => Err(MalformedTicket::Damaged),
        }
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Ticket(..)")
    }
}
