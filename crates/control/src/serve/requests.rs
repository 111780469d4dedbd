//! What the API's requests do to the catalogue.

use swarmcast_node::{StreamTag, fresh_seed};
use swarmcast_proto::StreamUrl;
use swarmcast_server::gateway::ApiResponse;

use super::catalogue::{Catalogue, Record, Stage, StreamId};
use super::edits::Author;
use super::settings::Settings;
use crate::api::learned_meanwhile;

/// The random end of an id, and how much of a name leaves room for it.
const SUFFIX_BYTES: usize = 4;
const STEM_CHARS: usize = 31;

pub type Answer<T = ApiResponse> = Result<T, ApiResponse>;

pub fn no_such_stream(name: &str) -> ApiResponse {
    ApiResponse::error(404, format!("there is no stream called {name:?}"))
}

/// A stream's name or its id, as a request gave it.
pub struct Target<'a> {
    pub name: &'a str,
    /// Every stream that had been called so when the request arrived.
    known: Vec<StreamId>,
    was_listed: bool,
    /// The server had yet to catch up with the other then, so `known` may lack any stream.
    came_early: bool,
    /// If it is an id that a restored list may lack, that and the name which it was added under.
    recalled: Option<(StreamId, String)>,
}

impl<'a> Target<'a> {
    /// Call it as soon as the request arrives, before any wait.
    pub fn new(name: &'a str, catalogue: &Catalogue) -> Self {
        let known = catalogue.called(name).into_iter().map(|(id, _)| id.clone()).collect();
        Self {
            name,
            known,
            was_listed: !catalogue.listed_as(name).is_empty(),
            came_early: false,
            recalled: recall_id(name),
        }
    }

    pub fn came_early(self, came_early: bool) -> Self {
        Self { came_early, ..self }
    }

    /// A drawn id has only the start of a long name. One of release 0.5 has no random ending, so only
    /// its folder shows that it is no new stream's.
    pub fn look_up_name(self, on_disk: impl FnOnce(&StreamId) -> Option<String>) -> Self {
        let found = parse_id(self.name).and_then(|id| on_disk(&id).map(|name| (id, name)));
        let found = found.filter(|(id, name)| match &self.recalled {
            Some((_, stem)) => *name != id.name && format!("{name:.STEM_CHARS$}") == *stem,
            None => *name == id.name,
        });
        Self { recalled: found.or(self.recalled), ..self }
    }

    /// The streams that are listed under it now, unless one has appeared that it cannot have meant.
    fn listed(&self, catalogue: &Catalogue) -> Answer<Vec<StreamId>> {
        let listed = catalogue.listed_as(self.name);
        let Some(new) =
            listed.iter().find(|it| !self.known.contains(it) && it.in_full() != self.name)
        else {
            return Ok(listed);
        };
        if self.came_early {
            let why = "this came before the server had caught up with the other one; send it again";
            return Err(ApiResponse::error(503, why));
        }
        Err(ApiResponse::error(409, learned_meanwhile(self.name, &new.in_full())))
    }
}

/// Returns the stream and the HTTP status.
pub fn put(
    catalogue: &mut Catalogue,
    target: &Target,
    settings: Settings,
    author: Author,
) -> Answer<(StreamId, u16)> {
    let name = target.name;
    let mut listed = match (target.listed(catalogue), catalogue.listed_as(name).pop()) {
        // One that meant no stream may be the repeat of a request that has added one meanwhile.
        (Err(_), Some(id)) if !target.was_listed && catalogue.streams[&id].settings == settings => {
            return Ok((id, 200));
        }
        (listed, _) => listed?,
    };
    let (id, status) = match listed.pop() {
        Some(id) => (id, 200),
        None => (add(catalogue, target, author.is_alone)?, 201),
    };
    let record = catalogue.streams.get_mut(&id).expect("it was just found or added");
    if let Some(field) = record.settings.fixed_change(&settings).filter(|_| status == 200) {
        let why = format!(
            "{field}: it cannot change once a stream exists; give it as before, or remove {name} first"
        );
        return Err(ApiResponse::error(409, why));
    }
    // The other server cannot have changed a stream that is new.
    record.set(settings, Author { is_alone: author.is_alone && status == 200, ..author });
    Ok((id, status))
}

/// Keys and paths follow from an id. No list is sure to have every id that has been used, so it is
/// drawn. See journal 1740.
fn draw_id(catalogue: &Catalogue, name: &str) -> Answer<(StreamId, String)> {
    if let Some(id) = parse_id(name) {
        let why = format!(
            "{name} cannot name a stream; to restore one with that id, first put its folder back as streams/{id}"
        );
        return Err(ApiResponse::error(400, why));
    }
    let name = StreamUrl::parse_name(name).map_err(|error| ApiResponse::error(400, error))?;
    let number = catalogue.called(&name).iter().map(|(id, _)| id.number).max().unwrap_or(0) + 1;
    let seed = fresh_seed().map_err(|error| ApiResponse::error(500, error))?;
    let ending = hex::encode(&seed[..SUFFIX_BYTES]);
    Ok((StreamId { name: format!("{name:.STEM_CHARS$}-{ending}"), number }, name))
}

fn parse_id(text: &str) -> Option<StreamId> {
    StreamId::try_from(text.to_owned()).ok().filter(|it| it.in_full() == text)
}

/// An id that was drawn before, with as much of its name as it shows.
fn recall_id(text: &str) -> Option<(StreamId, String)> {
    let id = parse_id(text)?;
    let (name, ending) = id.name.rsplit_once('-')?;
    hex::decode_to_slice(ending, &mut [0; SUFFIX_BYTES]).ok()?;
    let name = StreamUrl::parse_name(name).ok()?;
    (1..u32::MAX).contains(&id.number).then_some((id, name))
}

fn add(catalogue: &mut Catalogue, target: &Target, is_alone: bool) -> Answer<StreamId> {
    let (id, name) = target.recalled.clone().map_or_else(|| draw_id(catalogue, target.name), Ok)?;
    if catalogue.streams.contains_key(&id) {
        return Err(ApiResponse::error(409, "that stream has been removed for good"));
    }
    let is_plain = name == id.name;
    // Such streams share their paths, which lead to the last of them.
    let is_last = catalogue.last_named(&name).is_none_or(|(last, _)| *last < id);
    if is_plain && !(is_last && catalogue.listed_as(&name).is_empty()) {
        let why = format!(
            "another stream is called {name}; remove it first, and restore only the last to have had that name"
        );
        return Err(ApiResponse::error(409, why));
    }
    let tag = |id| catalogue.secret.map(|secret| StreamTag::of(&secret.stream_key(id).stream()));
    let new_tag = tag(&id);
    if !is_plain && catalogue.last_named(&id.name).is_some()
        || catalogue
            .listed()
            .any(|(other, record)| record.stage == Stage::Open && tag(other) == new_tag)
    {
        return Err(ApiResponse::error(
            409,
            "by a rare chance its key begins as another stream's does; choose another name",
        ));
    }
    let owns_name = !is_plain && !is_alone && catalogue.listed_as(&name).is_empty();
    let record = Record { alias: (!is_plain).then_some(name), owns_name, ..Record::default() };
    catalogue.streams.insert(id.clone(), record);
    Ok(id)
}

/// Moves on every stream that is listed under a name, or else the last that was. Returns the one
/// that the name stood for.
pub fn advance(catalogue: &mut Catalogue, target: &Target, stage: Stage) -> Answer<StreamId> {
    let (name, listed) = (target.name, target.listed(catalogue)?);
    let called = catalogue.called(name);
    let id = called.last().ok_or_else(|| no_such_stream(name))?.0.clone();
    let kept = called.iter().rev().filter(|(_, record)| record.stage < Stage::Deleted);
    let kept = Vec::from_iter(kept.map(|(id, record)| match record.stage {
        Stage::Removed => format!("{} (removed)", id.in_full()),
        _ => id.in_full(),
    }));
    // By the time that a request is repeated, its name may stand for another recording.
    if stage == Stage::Deleted && id.in_full() != name && !kept.is_empty() {
        let ids = kept.join(", ");
        let why =
            format!("to delete a recording, give its stream's id; those called {name} are: {ids}");
        return Err(ApiResponse::error(409, why));
    }
    for id in listed.iter().chain([&id]) {
        catalogue.streams.get_mut(id).expect("it was just found").advance(stage);
    }
    Ok(id)
}
