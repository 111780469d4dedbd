//! A first visit: downloading the page from the origin, and coming back if that fails.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join;
use hyper::{HeaderMap, Method, header};

use super::https::Route;

/// Besides one for its POSTs.
pub const CONNECTIONS: usize = 2;
/// Chromium reloads a page that has failed after these times, in seconds.
const RELOADS_S: [u64; 3] = [1, 5, 30];

#[derive(Clone, Copy)]
pub enum PageEvent {
    Visiting,
    ToldToComeBack,
    /// The page's own first script runs, and calls a tracker.
    HeadStart,
    Loaded,
}

/// Goes on until the page has loaded.
pub async fn visit(route: Route, tell: impl Fn(PageEvent)) {
    let mut reloads_s = RELOADS_S.into_iter().chain(std::iter::repeat(RELOADS_S[2]));
    loop {
        tell(PageEvent::Visiting);
        let wait_s = match download(&route, &tell).await {
            Ok(None) => return tell(PageEvent::Loaded),
            Ok(Some(wait_s)) => {
                tell(PageEvent::ToldToComeBack);
                wait_s
            }
            Err(_) => reloads_s.next().expect("it never ends"),
        };
        tokio::time::sleep(Duration::from_secs(wait_s)).await;
    }
}

/// Returns after how many seconds to come back, if the origin has said that in place of the page.
async fn download(route: &Route, tell: &impl Fn(PageEvent)) -> Result<Option<u64>> {
    let get = |path| route.fetch(Method::GET, path, Vec::new());
    let page = get("/").await?;
    if let Some(wait_s) = wait_asked_for(page.headers()) {
        return Ok(Some(wait_s));
    }
    ensure!(page.status().is_success());
    tell(PageEvent::HeadStart);
    let scripts = async {
        ensure!(get("/swarmcast.js").await?.status().is_success());
        // A storm's stream is MPEG-TS.
        get("/swarmcast-ts.js").await
    };
    let (core, script) = try_join(get("/swarmcast.wasm"), scripts).await?;
    ensure!(core.status().is_success() && script.status().is_success());
    Ok(None)
}

/// Downloads the module that plays a quick start.
pub async fn fetch_opening(route: Route) {
    let _ = route.fetch(Method::GET, "/swarmcast-opening.wasm", Vec::new()).await;
}

/// A browser obeys `Refresh`, and a person is taken to obey a page that comes with `Retry-After`.
fn wait_asked_for(headers: &HeaderMap) -> Option<u64> {
    let value = headers.get(header::REFRESH).or(headers.get(header::RETRY_AFTER))?;
    value.to_str().ok()?.split(';').next()?.parse().ok()
}
