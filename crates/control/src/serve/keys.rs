//! The one secret of a pair of servers, from which all their keys follow.

use serde::{Deserialize, Serialize};
use swarmcast_proto::SigningKey;

/// It cannot be printed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerSecret(pub [u8; 32]);

impl ServerSecret {
    fn derive(&self, context: &str, name: &str) -> [u8; 32] {
        blake3::derive_key(context, &[&self.0, name.as_bytes()].concat())
    }

    /// The secret of the key that signs the stream with this `id`.
    pub fn of_stream(&self, id: &impl ToString) -> [u8; 32] {
        self.derive("swarmcast serve stream key", &id.to_string())
    }

    pub fn stream_key(&self, id: &impl ToString) -> SigningKey {
        SigningKey::from_bytes(&self.of_stream(id))
    }

    /// What that stream's encoders must show.
    pub fn input_key(&self, id: &impl ToString) -> String {
        hex::encode(&self.derive("swarmcast serve input key", &id.to_string())[..16])
    }

    /// A ticket that names this key is good for every match of the competition.
    pub fn competition_key(&self, name: &str) -> SigningKey {
        SigningKey::from_bytes(&self.derive("swarmcast serve competition key", name))
    }

    /// A ticket that names this key is good for every stream. Its holder can read the key, so nothing follows from it.
    pub fn all_streams_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive("swarmcast serve all streams key", ""))
    }

    /// The edge's secrets follow from this, and relays' tickets name it. Even its public half opens the
    /// directory, so no viewer may see that.
    pub fn server_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.of_server())
    }

    pub fn of_server(&self) -> [u8; 32] {
        self.derive("swarmcast serve server key", "")
    }
}
