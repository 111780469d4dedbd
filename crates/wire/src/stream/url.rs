//! The one line that a viewer needs: `swarmcast://KEY@ORIGIN,TRACKER,...?name=NAME&paid&tls&pin=HASH&standby=HOST:PORT&edge=URL&edge2=URL&ticket=TICKET`.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use crate::{Epoch, MalformedTicket, StreamKey, Ticket};

const SCHEME: &str = "swarmcast://";
const MAX_TRACKERS: usize = 32;
const MAX_NAME_LEN: usize = 40;
/// A server's own paths start with these.
const RESERVED_NAMES: [&str; 6] = ["api", "edge", "hls", "signal", "status", "trackers"];

/// Names a stream and says where to ask for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamUrl {
    /// The key that signs everything a viewer will play.
    pub stream: StreamKey,
    /// What its servers call it, if they carry several streams on one port.
    pub name: Option<String>,
    /// The origin, as `host:port`.
    pub origin: String,
    /// The origin that takes over if that one is lost.
    pub standby: Option<String>,
    /// Trackers besides the origin's own, each as `host:port`.
    pub trackers: Vec<String>,
    /// The stream needs tickets. Separate trackers go by this until they hear from the origin.
    pub paid: bool,
    /// An app's HTTP to the origins goes over TLS, whatever their ports.
    pub tls: bool,
    /// An app fetches video from the origins over TLS, and knows them by this hash of their public key.
    pub pin: Option<[u8; 16]>,
    /// An HTTP cache in front of the origin. An object's path is appended to it.
    pub edge: Option<String>,
    /// Another, which viewers turn to when that one is late or fails. It counts only beside an `edge`.
    pub second_edge: Option<String>,
    /// The ticket of whoever the link was made for.
    pub ticket: Option<Ticket>,
}

/// Why some text is not a [`StreamUrl`]. Each message is one line that says how to mend it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamUrlError {
    /// It does not have the outline of a link.
    #[error("a watch link looks like swarmcast://KEY@HOST:PORT; copy the broadcaster's whole line")]
    Outline,
    /// The key is damaged.
    #[error("the link's key must be 64 hexadecimal digits; copy the link again")]
    Key,
    /// Its pin is damaged.
    #[error("the link's pin must be 32 hexadecimal digits; copy the link again")]
    Pin,
    /// This address is damaged.
    #[error("{0:?} in the link is not HOST:PORT, such as example.org:7000 or [2001:db8::1]:7000")]
    Address(String),
    /// It lists more trackers than a viewer will ask.
    #[error("the link lists more than {MAX_TRACKERS} trackers; remove some")]
    TooManyTrackers,
    /// Its edge is damaged.
    #[error(
        "{0:?} is not an edge's URL, such as https://cdn.example.org or http://192.0.2.1:8080/live"
    )]
    Edge(String),
    /// Its name is damaged.
    #[error(
        "{0:?} cannot name a stream; write up to {MAX_NAME_LEN} of a-z, 0-9 and -, not starting with -, and none of {RESERVED_NAMES:?}"
    )]
    Name(String),
    /// Its ticket is damaged.
    #[error(transparent)]
    Ticket(#[from] MalformedTicket),
}

impl fmt::Display for StreamUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}@{}", hex::encode(self.stream.0), self.origin)?;
        self.trackers.iter().try_for_each(|tracker| write!(f, ",{tracker}"))?;
        let standby = self.standby.iter().map(|standby| format!("standby={standby}"));
        let edge = self.edge.iter().map(|edge| format!("edge={edge}"));
        let ticket = self.ticket.iter().map(|ticket| format!("ticket={}", ticket.as_str()));
        let options = (self.name.iter().map(|name| format!("name={name}")))
            .chain(self.paid.then(|| "paid".to_owned()))
            .chain(self.tls.then(|| "tls".to_owned()))
            .chain(self.pin.map(|pin| format!("pin={}", hex::encode(pin))))
            .chain(standby)
            .chain(edge)
            .chain(self.second_edge.iter().map(|edge| format!("edge2={edge}")))
            .chain(ticket);
        let separators = std::iter::once('?').chain(std::iter::repeat('&'));
        separators.zip(options).try_for_each(|(separator, option)| write!(f, "{separator}{option}"))
    }
}

/// A link's key, and all that follows it.
fn split_key(text: &str) -> Result<(StreamKey, &str), StreamUrlError> {
    let (key, rest) = (text.trim().strip_prefix(SCHEME))
        .and_then(|rest| rest.split_once('@'))
        .ok_or(StreamUrlError::Outline)?;
    Ok((StreamKey(hex::FromHex::from_hex(key).map_err(|_| StreamUrlError::Key)?), rest))
}

impl FromStr for StreamUrl {
    type Err = StreamUrlError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (stream, addresses) = split_key(text)?;
        let (addresses, options) = addresses.split_once('?').unwrap_or((addresses, ""));
        let mut addresses = addresses.split(',').map(host_and_port);
        let origin = addresses.next().ok_or(StreamUrlError::Outline)??;
        let trackers = addresses.collect::<Result<Vec<_>, _>>()?;
        if trackers.len() > MAX_TRACKERS {
            return Err(StreamUrlError::TooManyTrackers);
        }
        let mut url = Self {
            stream,
            name: None,
            origin,
            standby: None,
            trackers,
            paid: false,
            tls: false,
            pin: None,
            edge: None,
            second_edge: None,
            ticket: None,
        };
        for option in options.split_terminator('&') {
            match option.split_once('=') {
                Some(("ticket", ticket)) => url.ticket = Some(Ticket::from_link(ticket)?),
                Some(("name", name @ Self::EVERY_STREAM)) => url.name = Some(name.into()),
                Some(("name", name)) => url.name = Some(Self::parse_name(name)?),
                Some(("standby", address)) => url.standby = Some(host_and_port(address)?),
                Some(("edge", edge)) => url.edge = Some(Self::parse_edge(edge)?),
                Some(("edge2", edge)) => url.second_edge = Some(Self::parse_edge(edge)?),
                Some(("pin", pin)) => {
                    url.pin = Some(hex::FromHex::from_hex(pin).map_err(|_| StreamUrlError::Pin)?)
                }
                None if option == "paid" => url.paid = true,
                None if option == "tls" => url.tls = true,
                // An option from a later version, which this one can do without.
                _ => {}
            }
        }
        Ok(url)
    }
}

impl StreamUrl {
    /// The name in a server's own link, which is for its trackers and relays.
    pub const EVERY_STREAM: &str = "*";

    /// Whether it stands for [every stream](Self::EVERY_STREAM) of a server.
    pub fn is_of_server(&self) -> bool {
        self.name.as_deref() == Some(Self::EVERY_STREAM)
    }

    /// The key in a link, whose other parts are not checked.
    pub fn key_of(text: &str) -> Option<StreamKey> {
        split_key(text).ok().map(|(key, _)| key)
    }

    /// The same for its ticket, if it has one that is well formed.
    pub fn ticket_of(text: &str) -> Option<Ticket> {
        let options = text.trim().split(['?', '&']);
        Ticket::from_link(options.filter_map(|it| it.strip_prefix("ticket=")).next_back()?).ok()
    }

    /// The address of the origin that made `epoch`: the first, or the standby.
    pub fn origin_of(&self, epoch: Epoch) -> &str {
        self.standby.as_ref().filter(|_| epoch.is_standby()).unwrap_or(&self.origin)
    }

    /// Its edges, in the order in which a viewer tries them.
    pub fn edges(&self) -> impl Iterator<Item = &String> {
        self.edge.iter().flat_map(|first| std::iter::once(first).chain(&self.second_edge))
    }

    /// What the path of every request to its servers starts with: nothing, or `/NAME`.
    pub fn path(&self) -> String {
        self.name.as_ref().map(|name| format!("/{name}")).unwrap_or_default()
    }

    /// Checks a stream's name, which must be safe as it is in a path, a link and a page.
    pub fn parse_name(text: &str) -> Result<String, StreamUrlError> {
        let valid = (1..=MAX_NAME_LEN).contains(&text.len())
            && text.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-'))
            && !text.starts_with('-')
            && !RESERVED_NAMES.contains(&text);
        if valid { Ok(text.to_owned()) } else { Err(StreamUrlError::Name(text.to_owned())) }
    }

    /// Checks an edge's URL, which must need no escaping in a link, and drops a trailing slash.
    pub fn parse_edge(text: &str) -> Result<String, StreamUrlError> {
        let rest = text.strip_prefix("https://").or(text.strip_prefix("http://")).unwrap_or("");
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._~:/[]".contains(c);
        let valid = !rest.is_empty() && !rest.starts_with('/') && rest.chars().all(is_plain);
        let url = valid.then(|| text.trim_end_matches('/').to_owned());
        url.ok_or_else(|| StreamUrlError::Edge(text.to_owned()))
    }
}

pub(crate) fn host_and_port(text: &str) -> Result<String, StreamUrlError> {
    let in_name = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    let valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        let named = !host.is_empty() && host.chars().all(in_name);
        port.parse::<u16>().is_ok_and(|port| port != 0)
            && (named || text.parse::<SocketAddr>().is_ok())
    });
    if valid { Ok(text.to_owned()) } else { Err(StreamUrlError::Address(text.to_owned())) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn parse(addresses: &str) -> Result<StreamUrl, StreamUrlError> {
        format!("swarmcast://{}@{addresses}", "ab".repeat(32)).parse()
    }

    #[test]
    fn a_link_survives_printing_and_a_trailing_newline() {
        let url = parse("example.org:7000,[2001:db8::1]:1,192.0.2.1:65535\n").unwrap();
        assert_eq!(url.stream, StreamKey([0xab; 32]));
        assert_eq!(url.origin, "example.org:7000");
        assert_eq!(url.trackers, ["[2001:db8::1]:1", "192.0.2.1:65535"]);
        assert_eq!(url.to_string().parse(), Ok(url));
    }

    #[test]
    fn a_link_carries_a_ticket_and_says_whether_one_is_needed() {
        for (options, paid, ticket) in [
            ("?paid", true, None),
            ("?paid&tls", true, None),
            ("?paid&pin=000102030405060708090a0b0c0d0e0f", true, None),
            ("?name=derby-2&paid", true, None),
            ("?ticket=a.b.c", false, Some("a.b.c")),
            ("?paid&ticket=a.b.c", true, Some("a.b.c")),
        ] {
            let url = parse(&format!("a:1,b:2{options}")).unwrap();
            assert_eq!((url.paid, url.ticket.as_ref().map(Ticket::as_str)), (paid, ticket));
            assert!(url.to_string().ends_with(&format!("b:2{options}")));
            assert!(!format!("{url:?}").contains("a.b.c"));
        }
        assert_eq!(parse("a:1?ticket=a.b"), Err(MalformedTicket::CutShort.into()));
        assert_eq!(parse("a:1?old=https://a.example/b&paid&new"), parse("a:1?paid"));
    }

    #[test]
    fn a_ticket_that_is_cut_short_anywhere_or_too_long_is_called_so() {
        let claims = crate::Claims { expires_s: 1, subject: None, relay: false };
        let key = crate::SigningKey::from_bytes(&[1; 32]);
        let ticket = Ticket::mint(&claims, &StreamKey([0xab; 32]), &key).unwrap();
        let (whole, read) = (ticket.as_str(), |text: &str| parse(&format!("a:1?ticket={text}")));
        assert_eq!(read(whole).unwrap().ticket.as_ref(), Some(&ticket));
        for length in 0..whole.len() {
            assert_eq!(read(&whole[..length]), Err(MalformedTicket::CutShort.into()), "{length}");
        }
        let long = whole.replacen('.', &format!(".{}", "A".repeat(Ticket::MAX_LEN)), 1);
        assert_eq!(read(&long), Err(MalformedTicket::TooLong.into()));
        assert_eq!(read(&format!("{whole})")), Err(MalformedTicket::Damaged.into()));
    }

    #[test]
    fn a_link_names_a_standby() {
        let url = parse("a:1,b:2?standby=[2001:db8::1]:7").unwrap();
        assert_eq!((url.standby.as_deref(), url.trackers.len()), (Some("[2001:db8::1]:7"), 1));
        assert_eq!(url.to_string().parse(), Ok(url));
        assert_eq!(parse("a:1?standby=c"), Err(StreamUrlError::Address("c".into())));
    }

    #[test]
    fn a_link_names_an_edge_by_a_plain_http_url() {
        let url = parse("a:1?ticket=a.b.c&edge=https://a.example/b/").unwrap();
        assert_eq!(url.edge.as_deref(), Some("https://a.example/b"));
        assert!(url.to_string().ends_with("a:1?edge=https://a.example/b&ticket=a.b.c"));
        let two = parse("a:1?edge2=https://c/&edge=https://b").unwrap();
        assert!(two.edges().eq(["https://b", "https://c"]));
        assert!(two.to_string().ends_with("a:1?edge=https://b&edge2=https://c"));
        assert_eq!(parse("a:1?edge2=https://c").unwrap().edges().count(), 0);
        for bad in
            ["", "a.example", "file:///etc", "http://", "http:///", "http://a b", "http://u@a"]
        {
            assert_eq!(parse(&format!("a:1?edge={bad}")), Err(StreamUrlError::Edge(bad.into())));
        }
    }

    #[test]
    fn the_damaged_part_of_a_link_is_named() {
        assert_eq!("https://example.org".parse::<StreamUrl>(), Err(StreamUrlError::Outline));
        assert_eq!("swarmcast://abcd@a:1".parse::<StreamUrl>(), Err(StreamUrlError::Key));
        for bad in ["", "a", "a:", ":1", "a:0", "a:65536", "::1:7", "a b:1", "[a]:1"] {
            assert_eq!(parse(&format!("a:1,{bad}")), Err(StreamUrlError::Address(bad.into())));
        }
        assert_eq!(parse(&["a:1"; 34].join(",")), Err(StreamUrlError::TooManyTrackers));
    }

    proptest! {
        #[test]
        fn any_text_gives_a_link_that_prints_back_or_a_one_line_error(
            addresses in "([a-c\\[\\]:\né]{0,4}:[0-9]{0,5},?){0,3}",
        ) {
            match parse(&addresses) {
                Ok(url) => prop_assert_eq!(url.to_string().parse(), Ok(url)),
                Err(error) => prop_assert_eq!(error.to_string().lines().count(), 1),
            }
        }
    }
}
