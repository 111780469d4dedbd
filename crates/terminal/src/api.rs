//! What `swarmcast serve` and the commands that call its API must agree on.

use serde_json::Value;

/// The environment variable that holds the API's token. Other users can read a command line, but not this.
pub const TOKEN_VARIABLE: &str = "SWARMCAST_API_TOKEN";
/// The file that holds it, in a server's data folder.
pub const TOKEN_FILE: &str = "api-token";
/// The file beside it that says where the API listens.
pub const ADDRESS_FILE: &str = "api-address";

/// What an answer of the API says is wrong.
pub fn error_in(status: u16, body: &[u8]) -> String {
    let answer: Value = serde_json::from_slice(body).unwrap_or_default();
    match (answer["error"].as_str(), status) {
        (Some(error), _) => error.into(),
        (_, 413) => "a proxy before it answers 413; give that the `location /api/` of deploy/nginx/proxy.conf".into(),
        _ => format!("it answers {status}, and may not be `swarmcast serve`"),
    }
}

/// Why a request by `name` is refused. The stream may be new, or only have come from the other server.
pub fn learned_meanwhile(name: &str, id: &str) -> String {
    format!(
        "the server learned of a stream called {name} only while this waited; if you mean that one, give its id, {id}"
    )
}
