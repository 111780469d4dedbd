//! A stream, as the API gives it.

use serde_json::{Value, json};
use swarmcast_proto::{SigningKey, StreamUrl};
use swarmcast_server::gateway::Hls;

use super::catalogue::{Record, Stage, StreamId};
use super::host::Host;
use super::inputs::{Encoder, Inlet};
use super::pair::Pair;
use super::state::State;
use super::streams::Stream;

/// Where browsers find the first server of `link`, with the stream's path.
pub fn address_of(link: &StreamUrl, host: &Host) -> String {
    host.args.server.address_of(link)
}

/// With no `stream`, it has only what the `record` says.
pub fn of(
    (id, record, stream): (&StreamId, &Record, Option<&Stream>),
    host: &Host,
    inlets: &[Inlet],
    pair: Option<&Pair>,
) -> Value {
    let (settings, reading) = (&record.settings, stream.and_then(Stream::reading));
    let link = host.link_of(id, settings);
    let path = record.label(id);
    let page = address_of(&StreamUrl { name: Some(path.into()), ..link.clone() }, host) + "/";
    let count = |name| reading.as_ref().and_then(|it| it.figure(name)).unwrap_or(0.0) as u64;
    let audience = |key: SigningKey| hex::encode(key.stream().0);
    let publish = Vec::from_iter(inlets.iter().map(|inlet| publish(id, host, inlet, pair)));
    let hls = link.edge.clone().unwrap_or(address_of(&link, host)) + Hls::MASTER;
    let warnings = reading.iter().flat_map(|it| &it.warnings).map(|it| &it.text[..]);
    json!({
        "name": record.name(id),
        "id": id.in_full(),
        "title": record.title(id),
        "state": stream.map_or(State::of(record, false), Stream::state).name(),
        "settings": settings,
        "page": page,
        "link": link.to_string(),
        "hls": host.args.server.edge.hls.then_some(hls),
        "publish": publish.first(),
        "inputs": publish,
        "audiences": {
            "stream": hex::encode(link.stream.0),
            "competition": settings.competition.as_ref().map(|it| audience(host.secret.competition_key(it))),
            "server": audience(host.secret.all_streams_key()),
        },
        "viewers": stream.filter(|_| reading.is_none()).map_or(count("viewers"), |it| it.old_viewers() as u64),
        "encoders": count("encoders"),
        "warnings": Vec::from_iter(warnings.chain(stream.and_then(Stream::fault)).map(String::from).chain(conflicts(id, host))),
        "summary": record.summary().to_json(host.args.server.dashboard.prices.price_per_gb),
        "recording": host.store.folder_of(id).display().to_string(),
    })
}

/// What the two servers confirmed while apart that does not fit together.
fn conflicts(id: &StreamId, host: &Host) -> Vec<String> {
    let catalogue = host.store.read();
    let record = &catalogue.streams[id];
    let edits = record.conflicts().map(|(field, value)| {
        format!(
            "While the servers were apart, its {field} was also set to {value}. That does not hold; add it again to settle that."
        )
    });
    let is_open = |id: &StreamId| catalogue.streams[id].stage == Stage::Open;
    let namesakes = catalogue.listed_as(record.name(id)).into_iter();
    let twins = namesakes.filter(|other| other != id && is_open(other) && is_open(id)).map(|other| {
        format!(
            "While the servers were apart, {} was added under the same name. Both work; remove by its id one that you do not need.",
            other.in_full()
        )
    });
    edits.chain(twins).collect()
}

/// Where a stream's encoders publish by the protocol of `ours`.
fn publish(id: &StreamId, host: &Host, ours: &Inlet, pair: Option<&Pair>) -> Value {
    let theirs = pair.map(|pair| {
        let told = pair.other().inlets.into_iter().find(|it| it.scheme == ours.scheme);
        told.unwrap_or_else(|| ours.on(&pair.name))
    });
    let mut servers = [Some(ours), theirs.as_ref()];
    servers.rotate_left(host.side());
    let (stream, key) = (&id.name[..], &host.secret.input_key(id)[..]);
    let url = |is_backup, feeds_standby| {
        let encoder = Encoder { stream, key, is_backup, feeds_standby };
        servers[usize::from(feeds_standby)].map(|inlet| inlet.url_for(encoder, &host.args.encoders))
    };
    json!({
        "protocol": ours.scheme,
        "main": url(false, false),
        "standby": url(false, true),
        "backup": { "main": url(true, false), "standby": url(true, true) },
    })
}
