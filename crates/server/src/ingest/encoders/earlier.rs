//! Which encoder was on air before a restart, since any other may have more delay. See journal 7308.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use swarmcast_proto::Instant;

use crate::durable::{self, Readers};
use crate::ingest::sessions::FeedStart;

/// As much as tells one encoder from another.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Identity {
    is_backup: bool,
    /// See [`FeedStart::name`].
    feed: Option<u32>,
}

/// One input's file. Without one, a main encoder was on air.
pub struct LastOnAir {
    path: PathBuf,
    identity: Identity,
    /// When that one's video last came to the earlier run, until any goes on air in this one.
    aired_until: Option<Instant>,
    /// What is to be written next. It is locked for the write, so that the newest is the last.
    unsaved: Arc<(Mutex<Option<Identity>>, Mutex<()>)>,
}

impl LastOnAir {
    pub fn open(data: &Path, input: usize, aired_until: Option<Instant>) -> Self {
        let path = data.join(format!("on-air-{input}"));
        let text = fs::read_to_string(&path).unwrap_or_default();
        let mut words = text.split_whitespace();
        let is_backup = words.next() == Some("backup");
        let identity = Identity { is_backup, feed: words.next().and_then(|it| it.parse().ok()) };
        Self { path, identity, aired_until, unsaved: Arc::default() }
    }

    /// The end of the earlier run's video, if this encoder is not the one that sent that.
    pub fn end_of_another(&self, is_backup: bool, feed: Option<FeedStart>) -> Option<Instant> {
        // A feed that is new may be the same encoder, which has connected to `send` again.
        let known = feed.filter(|it| it.sent_until.is_some()).map(|it| it.name);
        let is_other_feed =
            known.is_some() && self.identity.feed.is_some() && known != self.identity.feed;
        self.aired_until.filter(|_| is_backup != self.identity.is_backup || is_other_feed)
    }

    /// This encoder goes on air. It does not wait for the disk.
    pub fn set(&mut self, is_backup: bool, feed: Option<FeedStart>) {
        let identity = Identity { is_backup, feed: feed.map(|it| it.name) };
        self.aired_until = None;
        if std::mem::replace(&mut self.identity, identity) == identity {
            return;
        }
        *self.unsaved.0.lock() = Some(identity);
        let (path, unsaved) = (self.path.clone(), self.unsaved.clone());
        thread::spawn(move || {
            let _turn = unsaved.1.lock();
            let Some(Identity { is_backup, feed }) = unsaved.0.lock().take() else { return };
            let role = if is_backup { "backup" } else { "main" };
            let text = format!("{role} {}\n", feed.map(|it| it.to_string()).unwrap_or_default());
            // Without it, a restart may only make viewers skip, or go by the role alone.
            let _ = durable::replace(&path, text.as_bytes(), Readers::Anyone);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_restart_only_the_encoder_that_was_on_air_is_known() {
        let (data, end) = (tempfile::tempdir().unwrap(), Some(Instant::ZERO));
        let feed = |name, sent_until| Some(FeedStart { name, first: None, sent_until });
        let restart = || LastOnAir::open(data.path(), 0, end);
        assert_eq!([false, true].map(|it| restart().end_of_another(it, None)), [None, end]);
        restart().set(true, feed(7, None));
        while !data.path().join("on-air-0").exists() {
            thread::yield_now();
        }
        let callers =
            [(true, feed(7, end)), (true, feed(8, None)), (true, feed(8, end)), (false, None)];
        let ends = callers.map(|(is_backup, feed)| restart().end_of_another(is_backup, feed));
        assert_eq!(ends, [None, None, end, end]);
    }
}
