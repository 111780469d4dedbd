//! Changes a playlist's addresses to the proxy's, and leaves the rest as it was written.

use url::Url;

use super::links::Kind;
use crate::upstream::playlist::{Variables, fill_in};

/// Variables are filled in here, since the player has not the addresses that they may come from.
/// Steering would have it put another CDN's host in our place.
const DROPPED: [&str; 2] = ["#EXT-X-DEFINE", "#EXT-X-CONTENT-STEERING"];
const NAME_PLAYLISTS: [&str; 4] = [
    "#EXT-X-MEDIA",
    "#EXT-X-I-FRAME-STREAM-INF",
    "#EXT-X-IMAGE-STREAM-INF",
    "#EXT-X-RENDITION-REPORT",
];

/// The playlist that came from `source` as `text`, and has these `variables`. `link` gives our address for one of its own.
pub fn rewrite(
    text: &str,
    source: &Url,
    variables: &Variables,
    link: impl Fn(Kind, &Url) -> String,
) -> String {
    // With no kind, the player fetches it by itself. So it does an address that is not HTTP, as DRM's are.
    let local = |uri: &str, kind: Option<Kind>| match (source.join(uri), kind) {
        (Ok(url), Some(kind)) if matches!(url.scheme(), "http" | "https") => link(kind, &url),
        (Ok(url), None) if Url::parse(uri).is_err() => url.into(),
        _ => uri.to_owned(),
    };
    let (mut ours, mut next_kind) = (String::new(), Kind::File);
    let lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']).map(str::trim);
    for line in lines.filter(|it| !it.is_empty()) {
        let line = fill_in(line, variables).unwrap_or_else(|| line.into());
        let (tag, list) = line.split_once(':').unwrap_or((&line, ""));
        let tag = tag.trim();
        if DROPPED.contains(&tag) {
            continue;
        } else if !line.starts_with('#') {
            ours += &local(&line, Some(std::mem::replace(&mut next_kind, Kind::File)));
        } else if tag.starts_with("#EXT-X-") && list.contains('=') {
            next_kind = if tag == "#EXT-X-STREAM-INF" { Kind::Playlist } else { next_kind };
            let kind = kind_of_uri(tag, list);
            let changed = attributes(list).map(|whole| match name_and_value(whole) {
                Some((name @ "URI", uri)) => format!("{name}=\"{}\"", local(uri, kind)),
                Some((name @ ("X-ASSET-URI" | "X-ASSET-LIST"), uri)) => {
                    format!("{name}=\"{}\"", local(uri, None))
                }
                _ => whole.into(),
            });
            ours += &format!("{tag}:{}", Vec::from_iter(changed).join(","));
        } else {
            ours += &line;
        }
        ours.push('\n');
    }
    ours
}

/// `None` for a key of a DRM system, whose address may be a licence server's.
fn kind_of_uri(tag: &str, list: &str) -> Option<Kind> {
    let mut pairs = attributes(list).filter_map(name_and_value);
    match pairs.any(|(name, value)| name == "KEYFORMAT" && value != "identity") {
        true => None,
        false if NAME_PLAYLISTS.contains(&tag) => Some(Kind::Playlist),
        false => Some(Kind::File),
    }
}

fn attributes(list: &str) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    list.split(move |it| {
        is_quoted ^= it == '"';
        it == ',' && !is_quoted
    })
}

fn name_and_value(attribute: &str) -> Option<(&str, &str)> {
    attribute.split_once('=').map(|(name, value)| (name.trim(), value.trim().trim_matches('"')))
}
