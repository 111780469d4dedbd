//! What the API's requests do to the catalogue.

use swarmcast_node::{StreamTag, fresh_seed};
use swarmcast_proto::StreamUrl;
use swarmcast_server::gateway::ApiResponse;

use super::catalogue::{Catalogue, Record, Stage, StreamId};
use super::edits::Author;
use super::settings::Settings;

/// The random end of a lone server's ids, and how much of a name leaves room for it.
const SUFFIX_BYTES: usize = 4;
const STEM_CHARS: usize = 31;

pub type Answer<T = ApiResponse> = Result<T, ApiResponse>;

pub fn no_such_stream(name: &str) -> ApiResponse {
    ApiResponse::error(404, format!("there is no stream called {name:?}"))
}

/// Returns the stream and the HTTP status.
pub fn put(
    catalogue: &mut Catalogue,
    name: &str,
    settings: Settings,
    author: Author,
    is_alone: bool,
) -> Answer<(StreamId, u16)> {
    let (id, status) = match catalogue.listed_as(name).pop() {
        Some(id) => (id, 200),
        None => (add(catalogue, name, is_alone)?, 201),
    };
    let record = catalogue.streams.get_mut(&id).expect("it was just found or added");
    if let Some(field) = record.settings.fixed_change(&settings).filter(|_| status == 200) {
        let why = format!(
            "{field}: it cannot change once a stream exists; give it as before, or remove {name} first"
        );
        return Err(ApiResponse::error(409, why));
    }
    record.set(settings, author);
    Ok((id, status))
}

/// Keys, paths and folders follow from an id. A server that `is_alone` cannot know which ids the other
/// has used, so it draws one. See journal 1400.
fn add(catalogue: &mut Catalogue, name: &str, is_alone: bool) -> Answer<StreamId> {
    let mut name = StreamUrl::parse_name(name).map_err(|error| ApiResponse::error(400, error))?;
    let number = catalogue.called(&name).iter().map(|(id, _)| id.number).max().unwrap_or(0) + 1;
    let alias = is_alone.then(|| name.clone());
    if is_alone {
        let seed = fresh_seed().map_err(|error| ApiResponse::error(500, error))?;
        name = format!("{name:.STEM_CHARS$}-{}", hex::encode(&seed[..SUFFIX_BYTES]));
    }
    let id = StreamId { name, number };
    let tag = |id| catalogue.secret.map(|secret| StreamTag::of(&secret.stream_key(id).stream()));
    let new_tag = tag(&id);
    if catalogue
        .listed()
        .any(|(other, record)| record.stage == Stage::Open && tag(other) == new_tag)
    {
        return Err(ApiResponse::error(
            409,
            "by a rare chance its key begins as another stream's does; choose another name",
        ));
    }
    catalogue.streams.insert(id.clone(), Record { alias, ..Record::default() });
    Ok(id)
}

/// Moves on every stream that is listed under `name`, or else the last that was. Returns the one
/// that the name stood for, and how it now stands.
pub fn advance(catalogue: &mut Catalogue, name: &str, stage: Stage) -> Answer<(StreamId, Stage)> {
    let (called, listed) = (catalogue.called(name), catalogue.listed_as(name));
    let id = called.last().ok_or_else(|| no_such_stream(name))?.0.clone();
    // A lone server's stream may have had a twin. Once both have gone, nothing says which the name
    // last stood for, and a deletion that is repeated would take the other's recording.
    let is_unordered = catalogue.streams[&id].stage == Stage::Removed
        && called.iter().any(|(_, record)| record.alias.is_some());
    let meant = called.iter().map(|&(id, _)| id).filter(|id| is_unordered || listed.contains(id));
    let meant = Vec::from_iter(meant.map(StreamId::in_full));
    if stage == Stage::Deleted && meant.len() > 1 {
        let ids = meant.join(", ");
        let why = format!("more than one recording is called {name}; give one of the ids {ids}");
        return Err(ApiResponse::error(409, why));
    }
    for id in listed.iter().chain([&id]) {
        catalogue.streams.get_mut(id).expect("it was just found").advance(stage);
    }
    let stage = catalogue.streams[&id].stage;
    Ok((id, stage))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stage_after(catalogue: &mut Catalogue, name: &str, stage: Stage) -> Result<Stage, u16> {
        advance(catalogue, name, stage).map(|(_, stage)| stage).map_err(|it| it.status)
    }

    #[test]
    fn a_deletion_that_is_repeated_does_not_take_a_namesakes_recording() {
        // Each server added a derby while they were apart.
        for ids in [["derby-0a.1", "derby-0b.1"], ["derby.1", "derby-0b.2"]] {
            let twin = |id: &str| {
                let alias = id.contains('-').then(|| "derby".into());
                (StreamId::try_from(id.to_owned()).unwrap(), Record { alias, ..Record::default() })
            };
            for kept in ids {
                let catalogue = &mut Catalogue { secret: None, streams: ids.map(twin).into() };
                assert_eq!(stage_after(catalogue, kept, Stage::Removed), Ok(Stage::Removed));
                assert_eq!(stage_after(catalogue, "derby", Stage::Deleted), Ok(Stage::Deleted));
                let _ = stage_after(catalogue, "derby", Stage::Deleted);
                assert_eq!(stage_after(catalogue, kept, Stage::Removed), Ok(Stage::Removed));
                assert_eq!(stage_after(catalogue, kept, Stage::Deleted), Ok(Stage::Deleted));
            }
        }
    }
}
