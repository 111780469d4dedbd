//! Reading what `swarmcast watch --events` writes.

use serde::{Deserialize, Deserializer, de};
use swarmcast_proto::{Epoch, GenerationId};

#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    event: String,
    #[serde(deserialize_with = "generation")]
    pub generation: GenerationId,
    /// The `epoch` in `generation` is its term.
    pub epoch: Option<String>,
    /// It is set for a gap whose generations are not listed.
    pub until: Option<String>,
    pub hash: Option<String>,
    pub delay_ms: Option<i64>,
    pub unix_ms: i64,
}

impl Event {
    pub fn is_play(&self) -> bool {
        self.event == "played"
    }
}

/// The events in the whole lines of `text`.
pub fn parse(text: &str) -> serde_json::Result<Vec<Event>> {
    text.split_inclusive('\n').filter(|it| it.ends_with('\n')).map(serde_json::from_str).collect()
}

fn generation<'de, D: Deserializer<'de>>(from: D) -> Result<GenerationId, D::Error> {
    let text = String::deserialize(from)?;
    let mut fields = text.split('-');
    let mut next = |radix| {
        let number = fields.next().and_then(|it| u64::from_str_radix(it, radix).ok());
        number.ok_or_else(|| de::Error::custom("not a generation's number"))
    };
    let epoch = Epoch { count: next(10)?, nonce: next(16)?, rendition: 0 };
    Ok(GenerationId { epoch, seq: next(10)? as u32 })
}
