//! `POST /api/tickets`.

use serde::Deserialize;
use serde_json::{Value, json};
use swarmcast_proto::StreamUrl;
use swarmcast_server::gateway::ApiResponse;

use super::catalogue::Catalogue;
use super::description::address_of;
use super::host::Host;
use crate::{link_file, ticket};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    stream: Option<String>,
    competition: Option<String>,
    #[serde(default)]
    relay: bool,
    valid: Option<String>,
    subject: Option<String>,
}

pub fn mint(host: &Host, catalogue: &Catalogue, body: &[u8]) -> Result<Value, ApiResponse> {
    let bad = |why: String| ApiResponse::error(400, why);
    let Request { stream, competition, relay, valid, subject } =
        super::body::parse(body).map_err(bad)?;
    let valid = crate::quantity::parse_length(valid.as_deref().unwrap_or(ticket::USUAL_VALIDITY));
    let valid = valid
        .ok()
        .filter(|it| it.as_secs() > 0)
        .ok_or_else(|| bad("valid: write a time such as 90min, 3h or 2days".into()))?;
    let (key, link) = match (stream, competition) {
        (Some(name), None) => {
            let found = catalogue.listed_as(&name).pop();
            let id = &found
                .ok_or(ApiResponse::error(404, format!("there is no stream called {name:?}")))?;
            let record = &catalogue.streams[id];
            if !record.settings.tickets && !relay {
                return Err(ApiResponse::error(409, format!("{name} is free to watch")));
            }
            (host.secret.stream_key(id), Some(host.link_of(id, &record.settings)))
        }
        (None, Some(name)) => {
            if !catalogue.listed().any(|(_, it)| it.settings.competition.as_ref() == Some(&name)) {
                return Err(ApiResponse::error(
                    404,
                    format!("no stream is in a competition called {name:?}; add one first"),
                ));
            }
            (host.secret.competition_key(&name), None)
        }
        (None, None) if relay => {
            (host.secret.server_key(), link_file::read(&host.args.server.data).ok())
        }
        _ => return Err(bad("give either a stream or a competition".into())),
    };
    let ticket =
        ticket::mint(&key, valid, subject, relay).map_err(|error| bad(error.to_string()))?;
    let page = address_of(link.as_ref().unwrap_or(&host.link), host);
    Ok(json!({
        "ticket": ticket.as_str(),
        "page": (!relay).then(|| format!("{page}/#ticket={}", ticket.as_str())),
        "link": link.map(|link| StreamUrl { ticket: Some(ticket.clone()), ..link }.to_string()),
    }))
}
