//! Telling a page's first script, which cannot read the wire format, what to download.

use serde_json::json;
use swarmcast_proto::edge::{FETCH_TIMEOUT, ObjectName, Permit, head_start};
use swarmcast_proto::wire::EdgeDecision;

/// The message that goes before `reply`, if that answers a page's request for a head start.
pub(super) fn first_objects(reply: &[u8]) -> Option<String> {
    let response = head_start::response(reply)?;
    let path = |name: &ObjectName| Permit::append_to(Permit::of(&response), name);
    let json = match response.decision {
        EdgeDecision::Granted(grant) => json!({
            "isTs": response.is_ts,
            "server": head_start::server(&grant),
            "paths": Vec::from_iter(head_start::objects(&response).iter().map(path)),
            "offset": response.start_offset,
            "mostBytes": head_start::most_bytes(&grant),
            "timeoutMs": FETCH_TIMEOUT.as_millis(),
        }),
        _ if response.is_ts => json!({ "isTs": true }),
        _ => return None,
    };
    Some(json.to_string())
}
