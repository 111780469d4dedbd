//! Works out who is asking for something under `/hls/`, and whose share of the cap the answer takes.

use hyper::{HeaderMap, StatusCode, Uri, header};
use swarmcast_http::Body;
use swarmcast_node::Class;
use swarmcast_proto::edge::HLS_MASTER;

use super::hls::{Caller, Hls, Request};
use super::{Callers, Response, Site, byte_range};
use crate::tcp::Connection;

/// What ExoPlayer calls itself, with each of its HTTP clients. Our nginx file has the same list.
const ANDROID_AGENTS: [&str; 5] = ["ExoPlayer", "Media3", "Dalvik/", "okhttp/", "Cronet/"];

impl Site {
    pub(super) async fn hls(
        &self,
        (uri, headers): (&Uri, &HeaderMap),
        connection: &Connection,
        callers: &Callers,
    ) -> Result<Response, StatusCode> {
        let hls = self.objects.as_ref().and_then(|it| it.hls.as_ref());
        let admission = self.hls_admission.as_ref();
        let is_our_nginx = hls.is_some_and(|it| it.has_password(headers))
            || admission.is_some_and(|it| it.has_password(headers));
        let is_edge = self.objects.as_ref().map_or(is_our_nginx, |it| it.is_from_edge(headers));
        let peer = connection.peer.ip();
        let address = if is_edge {
            connection.set_class(Class::Proxied);
            callers.behind_edge(peer, headers, is_our_nginx)
        } else {
            callers.of_request(peer, headers)
        };
        if let Some(signpost) = &self.signpost {
            return Ok(signpost.answer(uri));
        }
        let caller = Caller {
            address: address.to_canonical(),
            is_edge,
            is_at_tracker: hls.is_none(),
            is_after_end: self.status.is_over(),
        };
        // After a 404 our nginx asks another server, and would hold the first one's `no-store` against that answer.
        let is_fill = headers.get("swarmcast-ask").is_some_and(|it| it == "fill");
        let is_passed_on = is_our_nginx
            && (is_fill || uri.path().contains(".m3u8") || uri.path().ends_with(".allowed"))
            && uri.path() != HLS_MASTER;
        let finish = |mut response: Response| {
            if is_passed_on && response.status() == StatusCode::NOT_FOUND {
                response.headers_mut().remove(header::CACHE_CONTROL);
            }
            response
        };
        let Some(hls) = hls else {
            let admission = admission.filter(|_| is_edge).ok_or(StatusCode::NOT_FOUND)?;
            return admission
                .get(uri, caller, || true)
                .await
                .map(|(it, _)| finish(it))
                .ok_or(StatusCode::NOT_FOUND);
        };
        let text = |name| headers.get(name).and_then(|it| it.to_str().ok());
        let encodings = text("accept-encoding");
        let accepts = |word| encodings.is_some_and(|it| it.split(',').any(|it| it.trim() == word));
        let (is_chromiums, is_from_plain_cache) =
            (accepts("identity;q=1"), is_edge && !is_our_nginx);
        let agent = text("user-agent").unwrap_or_default();
        // A cache rewrites the encodings. Only over HTTPS does a browser say that a script is asking.
        let may_be_chromiums = agent.contains("Chrome/") && text("sec-fetch-dest") != Some("empty");
        // Of those that we have tried, only players in a page's script turn to a backup.
        let is_from_script = agent.starts_with("Mozilla/")
            && !headers.contains_key(header::RANGE)
            && (headers.contains_key(header::ORIGIN) || headers.contains_key(header::REFERER));
        let ask = text("swarmcast-ask").filter(|_| is_edge && is_our_nginx);
        let request = Request {
            uri,
            caller,
            takes_gzip: accepts("gzip"),
            is_chromiums,
            is_undated: is_chromiums || (is_from_plain_cache && may_be_chromiums),
            is_exoplayers: ANDROID_AGENTS.iter().any(|it| agent.contains(it)),
            is_vlcs: agent.contains("LibVLC/"),
            takes_backup: !is_chromiums && is_from_script,
            needs_lease: is_edge && self.objects.as_ref().is_some_and(|it| it.edge_needs_leases),
            is_from_plain_cache,
            is_in_edge_folder: is_edge && is_our_nginx && uri.path().starts_with(Hls::EDGE_FOLDER),
            is_at_standby: self.status.is_standby,
            is_last_resort: ask == Some("last"),
            is_hurried: ask == Some("quick"),
            cached_tag: text("if-none-match").filter(|_| is_edge && is_our_nginx),
        };
        let (response, class) = hls.get(&request).await;
        if matches!(response.body(), Body::Held(_)) {
            connection.extend_life();
        }
        class.inspect(|&it| connection.set_class(it));
        // A player that is given a whole segment for the rest of one shows its first part twice.
        let is_narrowed = !is_edge && uri.path().ends_with(".ts");
        if is_narrowed { byte_range::narrow(response, headers) } else { Ok(finish(response)) }
    }
}
