//! The sealed calls by which two origins keep their files alike.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmcast_proto::SigningKey;
use swarmcast_server::gateway::{Api, ApiRequest, ApiResponse};
use swarmcast_store::Seal;

use crate::directory::Line;

const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// The path and the keys of one kind of call.
pub struct Channel {
    path: &'static str,
    seal: Seal,
    /// It lets a body be read, and proves nothing more.
    authorization: String,
}

impl Channel {
    pub fn new(path: &'static str, subject: &str, key: &SigningKey) -> Self {
        let secret = key.sign(subject.as_bytes());
        let derive = |usage| blake3::derive_key(&format!("swarmcast {subject} {usage}"), &secret);
        let authorization = format!("Pair {}", hex::encode(derive("caller")));
        Self { path, seal: Seal(derive("seal")), authorization }
    }

    pub fn call<R: DeserializeOwned>(&self, line: &Line, message: &impl Serialize) -> Result<R> {
        let request = self.seal.close(serde_json::to_vec(message)?, &[])?;
        self.open(&line(&self.authorization, &request, TIMEOUT)?, Seal::id_of(&request))
    }

    /// The `request` may be a recording.
    pub fn answer<M: DeserializeOwned, R: Serialize>(
        &self,
        request: &[u8],
        reply_to: impl FnOnce(M) -> R,
    ) -> Result<Vec<u8>> {
        let reply = serde_json::to_vec(&reply_to(self.open(request, &[])?))?;
        Ok(self.seal.close(reply, Seal::id_of(request))?)
    }

    fn open<M: DeserializeOwned>(&self, sealed: &[u8], context: &[u8]) -> Result<M> {
        Ok(serde_json::from_slice(&self.seal.open(sealed, context).context("it is not genuine")?)?)
    }
}

/// Whatever answers one kind of call.
pub trait Callee: Send + Sync {
    fn channel(&self) -> &Channel;

    fn answer(&self, request: &[u8]) -> Result<Vec<u8>>;
}

/// All that an origin has under `/api`.
pub struct Callees(pub Vec<Arc<dyn Callee>>);

impl Callees {
    fn find(&self, request: &ApiRequest) -> Result<&dyn Callee, ApiResponse> {
        let callee = self.0.iter().find(|it| it.channel().path == request.uri.path());
        let callee = callee
            .ok_or_else(|| ApiResponse::error(503, "this server is not `swarmcast serve`"))?;
        let [shown, ours] = [&request.authorization, &callee.channel().authorization]
            .map(|it| blake3::hash(it.as_bytes()));
        match shown == ours {
            true => Ok(&**callee),
            false => Err(ApiResponse::error(401, "it has another stream's key")),
        }
    }
}

impl Api for Callees {
    fn admit(&self, request: &ApiRequest) -> Result<usize, ApiResponse> {
        self.find(request).map(|_| MAX_MESSAGE_BYTES)
    }

    fn respond(&self, request: &ApiRequest, body: &[u8]) -> ApiResponse {
        match self.find(request).map(|it| it.answer(body)) {
            Ok(Ok(body)) => {
                ApiResponse { status: 200, media_type: "application/octet-stream", body }
            }
            Ok(Err(error)) => ApiResponse::error(400, error),
            Err(refusal) => refusal,
        }
    }
}
