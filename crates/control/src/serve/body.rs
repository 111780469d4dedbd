//! Reading a request's body.

use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

/// Reads an object whose fields are all optional. Each error names its field.
pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let fields: Map<String, Value> = serde_json::from_slice(body).map_err(|error| {
        format!("the body must be a JSON object in UTF-8, such as {{}}: {error}")
    })?;
    for (name, value) in fields {
        let alone = Value::from_iter([(name.clone(), value)]);
        T::deserialize(alone).map_err(|error| format!("{name}: {error}"))?;
    }
    serde_json::from_slice(body).map_err(|error| error.to_string())
}
