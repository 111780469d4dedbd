//! The proxy's requests to the broadcaster's CDN, which are made as its player would have made them.

use std::time::Duration;

use ureq::Body;
use ureq::http::{HeaderName, Response, header};
use url::{Origin, Url};

use crate::player::Request;
use crate::upstream::{Client, Cookies, FetchError, Patience, ScopedResolver};

/// Players give up sooner, and ask again. This only frees the connection.
pub const PATIENCE: Patience = Patience::OfSilence(Duration::from_secs(30));
/// A player of low-latency HLS adds these to wait for a part. `_HLS_skip` is left out, since we must see every entry.
const DIRECTIVES: [&str; 2] = ["_HLS_msn", "_HLS_part"];

pub struct Cdn {
    client: Client,
    /// That of the playlist which the proxy was given. No other is sent the player's `Authorization`.
    home: Origin,
}

impl Cdn {
    pub fn new(playlist: &Url) -> Self {
        let client = Client::new(ScopedResolver::new(playlist), Cookies::default(), |_| ());
        Self { client, home: playlist.origin() }
    }

    /// The answer, and where it came from.
    pub fn playlist(
        &self,
        url: &Url,
        players_query: &str,
        request: &Request,
    ) -> Result<(Response<Body>, Url), FetchError> {
        let mut url = url.clone();
        let pairs = url::form_urlencoded::parse(players_query.as_bytes());
        for (name, value) in pairs.filter(|(name, _)| DIRECTIVES.contains(&&**name)) {
            url.query_pairs_mut().append_pair(&name, &value);
        }
        self.client.get(&url, |to| self.headers(to, request), PATIENCE)
    }

    /// `range` is the value of that header.
    pub fn file(
        &self,
        url: &Url,
        range: Option<&str>,
        request: &Request,
        patience: Patience,
    ) -> Result<Response<Body>, FetchError> {
        let headers = |to: &Url| {
            let mut headers = self.headers(to, request);
            headers.push((header::ACCEPT_ENCODING, "identity".into()));
            headers.extend(range.map(|it| (header::RANGE, it.into())));
            headers
        };
        Ok(self.client.get(url, headers, patience)?.0)
    }

    fn headers(&self, to: &Url, request: &Request) -> Vec<(HeaderName, String)> {
        let is_passed = |name: &str| {
            name == "user-agent" || (name == "authorization" && to.origin() == self.home)
        };
        let passed = request.passed_on.iter().filter(|(name, _)| is_passed(name));
        passed.map(|(name, value)| (HeaderName::from_static(name), value.clone())).collect()
    }
}
