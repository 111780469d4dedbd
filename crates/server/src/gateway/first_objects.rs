//! Telling a page's first script, which cannot read the wire format, what to download.

use serde_json::json;
use swarmcast_proto::connection::unconnected_payload;
use swarmcast_proto::edge::{FETCH_TIMEOUT, ObjectName, Permit, head_start};
use swarmcast_proto::webrtc::RtpPolicy;
use swarmcast_proto::wire::{EdgeDecision, TrackerMessage};

/// The message that goes before `reply`, if that answers a page's request for a head start, or has
/// a policy on RTP that the page must know before it makes cards.
pub(super) fn first_objects(reply: &[u8]) -> Option<String> {
    let may_matter =
        |it: &&[u8]| TrackerMessage::is_edge_response(it) || TrackerMessage::is_time(it);
    let response = match TrackerMessage::parse(unconnected_payload(reply).filter(may_matter)?)? {
        TrackerMessage::EdgeResponse(response) if response.token == head_start::TOKEN => response,
        other => {
            let policy = match RtpPolicy::read(&other.as_time()?.0.extensions) {
                RtpPolicy::Tested => return None,
                RtpPolicy::Off => "off",
                RtpPolicy::All => "all",
            };
            return Some(json!({ "rtp": policy }).to_string());
        }
    };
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
