//! The cookies that an HLS input's servers set, which go back only where a browser would send them.

use std::sync::Arc;

use cookie_store::{Cookie, CookieDomain, CookieStore};
use parking_lot::Mutex;
use url::Url;

/// As in browsers.
const MAX_COOKIE_BYTES: usize = 4_096;
/// A jar that has more is emptied. A server that then refuses us is asked for its playlists afresh.
const MAX_COOKIES: usize = 1_024;

/// Clones share them. The HTTP client's own jar would let an advertiser set one for all of `com`.
#[derive(Clone, Default)]
pub struct Cookies(Arc<Mutex<CookieStore>>);

impl Cookies {
    /// Takes a `Set-Cookie` header of the answer from `url`.
    pub fn set(&self, header: &str, url: &Url) {
        let Ok(mut cookie) = Cookie::parse(header.to_owned(), url) else { return };
        if let CookieDomain::Suffix(domain) = &cookie.domain
            && psl::suffix_str(domain) == Some(domain)
        {
            let Some(host) = url.host_str().filter(|it| it == domain) else { return };
            cookie.domain = CookieDomain::HostOnly(host.into());
        }
        let mut store = self.0.lock();
        if store.iter_any().count() >= MAX_COOKIES {
            store.clear();
        }
        if header.len() <= MAX_COOKIE_BYTES {
            // It refuses one for another's domain.
            _ = store.insert(cookie, url);
        }
    }

    /// The `Cookie` header for a request to `url`, unless it has none.
    pub fn header_for(&self, url: &Url) -> Option<String> {
        let store = self.0.lock();
        let mut cookies = store.matches(url);
        cookies.sort_by_key(|it| std::cmp::Reverse(it.path.len()));
        let pairs = Vec::from_iter(cookies.iter().map(|it| it.stripped().to_string()));
        (!pairs.is_empty()).then(|| pairs.join("; "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_goes_only_where_a_browser_would_send_it() {
        let cdn = "https://cdn.tv.co.uk/live/master.m3u8";
        for (header, target, is_sent) in [
            ("a=1", "https://cdn.tv.co.uk/live/v/1.ts", true),
            ("a=1", "https://cdn.tv.co.uk/other/1.ts", false),
            ("a=1; Path=/", "https://ads.example/live/1.ts", false),
            ("a=1; Path=/", "https://edge.cdn.tv.co.uk/1.ts", false),
            ("a=1; Path=/; Domain=.tv.co.uk; HttpOnly", "https://edge.tv.co.uk/1.ts", true),
            ("a=1; Path=/; Domain=co.uk", "https://ads.co.uk/1.ts", false),
            ("a=1; Path=/; Domain=ads.example", "https://ads.example/1.ts", false),
            ("a=1; Path=/; Secure", "http://cdn.tv.co.uk/1.ts", false),
            ("a=1; Path=/; Max-Age=0", cdn, false),
        ] {
            let cookies = Cookies::default();
            cookies.set(header, &cdn.parse().unwrap());
            let sent = cookies.header_for(&target.parse().unwrap());
            assert_eq!(sent.as_deref(), is_sent.then_some("a=1"), "{header} to {target}");
        }
    }
}
