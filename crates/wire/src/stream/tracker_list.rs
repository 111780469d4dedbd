//! The origin's signed list of the trackers that viewers are to call.
//!
//! Newcomers get it whole, from a file that any cache can hold. Those who are watching get one
//! entry at a time, in manifests.

use crate::format::{AtMost, Field, Message, Reader, wire_struct};
use crate::stream::keys::signed_bytes;
use crate::stream::url::host_and_port;
use crate::{Epoch, Signature, SigningKey, StreamKey};

/// Where a server listens, as `host:port`. It is safe to put in a URL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerName(String);

impl ServerName {
    /// The longest name, in bytes.
    pub const MAX_LEN: usize = 48;

    /// `None` unless `text` is `host:port`, and short enough.
    pub fn new(text: &str) -> Option<Self> {
        host_and_port(text).ok().filter(|it| it.len() <= Self::MAX_LEN).map(Self)
    }

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// A length in one byte, at most 48, and then `host:port` in ASCII.
impl Field<'_> for ServerName {
    fn read(from: &mut Reader) -> Option<Self> {
        let len = from.u8()?;
        Self::new(str::from_utf8(from.bytes(len.into())?).ok()?)
    }

    fn write(&self, to: &mut Message) {
        to.u8(self.0.len() as u8).bytes(self.0.as_bytes());
    }
}

wire_struct! {
    /// One tracker in a [`TrackerList`].
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct ListedTracker {
        /// Newcomers choose among trackers in proportion to this. One with 0 is a spare: viewers try
        /// those in the list's order, and only when no other answers.
        pub weight: u8,
        /// Where it listens.
        pub name: ServerName,
    }
}

wire_struct! {
    /// Puts lists in order, whatever the origins' clocks say.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub struct ListVersion {
        /// The run of the origin that made the list.
        pub epoch: Epoch,
        /// It rises with every change in that run.
        pub serial: u32,
    }
}

wire_struct! {
    /// The trackers that are alive. If there are none, viewers call the origin.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct TrackerList {
        /// A viewer keeps the list with the highest.
        pub version: ListVersion,
        /// At most [`TrackerList::MAX_TRACKERS`], in the origin's order of preference.
        pub trackers: Vec<ListedTracker> as AtMost<32>,
        /// The origin's signature over all of the above.
        pub signature: Signature,
    }
}

impl TrackerList {
    /// The most trackers in a list.
    pub const MAX_TRACKERS: usize = 32;
    /// The most bytes that they may take, so that the list fits in one datagram.
    const MAX_TRACKER_BYTES: usize = 900;
    /// Where servers and the edge have it as a file.
    pub const PATH: &str = "/trackers";

    /// A list of as many of `trackers` as fit.
    pub fn sign(version: ListVersion, trackers: &[ListedTracker], key: &SigningKey) -> Self {
        let trackers = trackers[..Self::how_many_fit(trackers)].to_vec();
        let mut list = Self { version, trackers, signature: [0; 64] };
        list.signature = key.sign(&list.signed_bytes(&key.stream()));
        list
    }

    /// Whether the owner of `stream` signed it.
    pub fn is_signed_by(&self, stream: &StreamKey) -> bool {
        Self::how_many_fit(&self.trackers) == self.trackers.len()
            && stream.verify(&self.signed_bytes(stream), &self.signature)
    }

    fn how_many_fit(trackers: &[ListedTracker]) -> usize {
        let mut bytes = 0;
        let fits = |tracker: &&ListedTracker| {
            bytes += 2 + tracker.name.0.len();
            bytes <= Self::MAX_TRACKER_BYTES
        };
        trackers.iter().take(Self::MAX_TRACKERS).take_while(fits).count()
    }

    fn signed_bytes(&self, stream: &StreamKey) -> Message {
        signed_bytes(b"swarmcast trackers", stream, self)
    }

    /// The contents of the file at [`Self::PATH`].
    pub fn to_file(&self) -> Vec<u8> {
        Message::default().field(self).to_vec()
    }

    /// Reads that file. `None` unless the owner of `stream` signed it.
    pub fn from_file(file: &[u8], stream: &StreamKey) -> Option<Self> {
        let list: Self = Reader::new(file).field()?;
        list.is_signed_by(stream).then_some(list)
    }

    /// The entry that manifests carry in their `turn`, unless the list is empty.
    pub fn entry(&self, turn: usize) -> Option<ListEntry> {
        let index = turn.checked_rem(self.trackers.len())?;
        Some(ListEntry {
            serial: self.version.serial,
            index: index as u8,
            count: self.trackers.len() as u8,
            tracker: self.trackers[index].clone(),
        })
    }
}

wire_struct! {
    /// One line of a [`TrackerList`], as a manifest states it. The list's epoch is the manifest's.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct ListEntry {
        /// The list's [`ListVersion::serial`].
        pub serial: u32,
        /// Its place in the list, from 0.
        pub index: u8,
        /// The list's length.
        pub count: u8,
        /// The tracker.
        pub tracker: ListedTracker,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trackers(count: usize, host: &str) -> Vec<ListedTracker> {
        let name = |port| ServerName::new(&format!("{host}:{port}")).unwrap();
        (1..=count).map(|port| ListedTracker { weight: 1, name: name(port) }).collect()
    }

    #[test]
    fn a_file_is_read_only_whole_unchanged_and_for_its_own_stream() {
        let [key, other] = [1, 2].map(|it| SigningKey::from_bytes(&[it; 32]));
        let list = TrackerList::sign(ListVersion::default(), &trackers(3, "a.example"), &key);
        let file = list.to_file();
        assert_eq!(TrackerList::from_file(&file, &key.stream()), Some(list));
        assert_eq!(TrackerList::from_file(&file, &other.stream()), None);
        for index in 0..file.len() {
            let mut changed = file.clone();
            changed[index] ^= 1;
            assert_eq!(TrackerList::from_file(&changed, &key.stream()), None, "{index}");
            assert_eq!(TrackerList::from_file(&file[..index], &key.stream()), None, "{index}");
        }
    }

    #[test]
    fn a_list_too_long_for_a_datagram_is_cut_by_its_signer_and_refused_by_its_reader() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let many = trackers(TrackerList::MAX_TRACKERS, &"a".repeat(44));
        let list = TrackerList::sign(ListVersion::default(), &many, &key);
        assert!(list.trackers.len() == 18 && list.to_file().len() < 1_000);
        assert!(!TrackerList { trackers: many, ..list }.is_signed_by(&key.stream()));
    }

    #[test]
    fn a_name_can_hold_nothing_but_a_host_and_a_port() {
        for bad in ["a", "a:0", "a/b:1", "u@a:1", "a:1/x", &format!("{}:1", "a".repeat(47))] {
            assert_eq!(ServerName::new(bad), None, "{bad}");
        }
    }
}
