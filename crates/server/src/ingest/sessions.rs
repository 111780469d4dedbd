//! Encoders on their way from a listener to the thread that reads them.

use std::sync::mpsc::SyncSender;

use super::operator::Operator;
use super::source::Source;

/// One encoder's connection.
pub(super) struct Session {
    pub stream: Box<dyn Source>,
    /// How it came, such as "over RTMP from 192.0.2.1:50000".
    pub route: String,
}

/// Where a listener hands over the encoders that it has let in.
#[derive(Clone)]
pub(super) struct SessionQueue {
    pub sender: SyncSender<Session>,
    pub operator: Operator,
    /// The one that these encoders' first video track becomes.
    pub rendition: usize,
}

impl SessionQueue {
    /// Waits for the encoder before to be finished with. Returns `false` if the input has ended.
    pub fn admit(&self, stream: impl Source, route: String) -> bool {
        self.sender.send(Session { stream: Box::new(stream), route }).is_ok()
    }
}
