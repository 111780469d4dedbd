//! What goes in the link's lanes.

use serde::{Deserialize, Serialize};

use super::appended::Appended;
use super::disk::{Item, Rest, SavedInput};
use super::holdings::{Holdings, Horizon, Label};
use crate::{Generation, Manifest};

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// A record of the log. It is believed only with its signature.
    Generation(Vec<u8>),
    Input(SavedInput),
    /// Asks for a batch of what the sender's folder wants.
    Ask {
        /// Since the last that it asked with on this link.
        changes: Holdings,
        horizon: Horizon,
        /// It asks only whether it lacks anything.
        is_full: Appended<bool>,
    },
    /// Ends a batch.
    Done {
        rest: Rest,
        /// The batch leaves out what goes live, of which the oldest that the asker lacked was this old.
        owed_us: Appended<i64>,
    },
    /// A batch that left nothing is durable.
    Stored {
        /// The oldest generation that had come live and was not yet durable came this long before the asking.
        unsynced_us: Appended<i64>,
    },
    /// Stands for a generation whose bytes should be in the receiver's own feed.
    Manifest(#[serde(with = "crate::as_wire")] Manifest),
    /// The sender's feed has lately had every generation of this rendition.
    SameFeed {
        rendition: u8,
    },
    /// It has not had this one, of which only the manifest came.
    Lack {
        label: Label,
        rendition: u8,
    },
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("every length is known")
    }

    pub fn of_generation(generation: &Generation) -> Vec<u8> {
        let mut bytes = Self::Generation(generation.to_record()).encode();
        // A simulator's record is short, and its network must be charged for a real one.
        let manifest = generation.manifest();
        bytes.resize(bytes.len().max(manifest.encoded_len() + usize::from(manifest.len)), 0);
        bytes
    }

    pub fn of_item(item: Item) -> Vec<u8> {
        match item {
            Item::Generation(generation) => Self::of_generation(&generation),
            Item::Input(input) => Self::Input(input).encode(),
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_messages_of_release_0_7_are_read_and_begin_ours() {
        assert!(matches!(
            Message::decode(&[4]),
            Some(Message::Stored { unsynced_us: Appended(None) })
        ));
        let done = Message::decode(&[3, 2]);
        assert!(matches!(
            done,
            Some(Message::Done { rest: Rest::Nothing, owed_us: Appended(None) })
        ));
        assert_eq!(
            Message::Done { rest: Rest::Nothing, owed_us: Appended(Some(1)) }.encode(),
            [3, 2, 2]
        );
    }
}
