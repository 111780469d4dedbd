//! Tickets, from a stranger and from an issuer that will sign anything.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde_json::Value;
use swarmcast_proto::simulation::{Fidelity, Signatures};
use swarmcast_proto::{IssuerKey, Signature, StreamKey, Ticket};

const TODAY_S: u64 = 1_800_000_000;
const STREAM: StreamKey = StreamKey([0xab; 32]);
pub const ISSUER: IssuerKey = IssuerKey([1; 32]);
pub const GULLIBLE: Fidelity = Fidelity { signatures: Some(&Gullible), ..Fidelity::REAL };

/// Any signature is the issuer's, or the fuzzer would never get as far as the JSON.
#[derive(Debug)]
struct Gullible;

impl Signatures for Gullible {
    fn sign(&self, _: &[u8; 32], _: &[u8]) -> Option<Signature> {
        Some([0; 64])
    }

    fn verify(&self, key: &[u8; 32], _: &[u8], _: &Signature) -> bool {
        *key == ISSUER.0
    }
}

/// The input is tried as a ticket's text, and as its header and payload with a line break between.
/// Whatever is accepted says, to a plain JSON reader too, that it is good for this stream now.
pub fn ticket(input: &[u8]) {
    let mut parts = input.splitn(2, |&byte| byte == b'\n').map(|part| BASE64.encode(part));
    let (header, payload) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    let encoded = format!("{header}.{payload}.{}", BASE64.encode([0; 64]));
    let _stand_ins = GULLIBLE.enter();
    for text in [&*String::from_utf8_lossy(input), &encoded] {
        let Ok(ticket) = text.parse::<Ticket>() else { continue };
        assert!(ticket.as_str() == text && text.is_ascii() && text.len() <= Ticket::MAX_LEN);
        let Ok(claims) = ticket.check(&STREAM, &[ISSUER], TODAY_S) else {
            continue;
        };
        assert!(claims.expires_s > TODAY_S && !claims.relay);
        // A claim that we skip may be too deep or too large for the plain reader.
        if let [Some(header), Some(payload)] = [0, 1].map(|index| json(text, index)) {
            assert!(["EdDSA", "Ed25519"].iter().any(|&name| header["alg"] == name), "{header}");
            assert!(payload["exp"].as_f64() > Some(TODAY_S as f64), "{payload}");
            assert!(payload["aud"].to_string().to_lowercase().contains(&hex::encode(STREAM.0)));
        }
    }
}

fn json(ticket: &str, part: usize) -> Option<Value> {
    serde_json::from_slice(&BASE64.decode(ticket.split('.').nth(part)?).ok()?).ok()
}
