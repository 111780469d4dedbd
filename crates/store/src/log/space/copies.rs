//! What has been copied from the other origin, as `--retain` sees it. It goes by its date, like our own.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use super::listing::{Segment, bytes_in};
use crate::log::disk::{Disk, Folder};
use crate::log::shelf::{Kind, Shelf};
use crate::log::trim;

pub struct Copies(Vec<CopyFolder>);

struct CopyFolder {
    kind: Kind,
    folder: Folder,
    /// As last listed, each with the date of its first record.
    segments: BTreeMap<Segment, u64>,
}

/// Copies that are dated up to these may go, in Unix seconds.
#[derive(Clone, Copy)]
pub struct Expendable {
    pub log_s: u64,
    pub input_s: u64,
    /// Generations from this date on can be rewound to. They go only after all other copies, and if `log_s` is due.
    pub window_s: u64,
    pub is_log_due: bool,
}

impl Copies {
    pub fn new(data: &Path) -> Self {
        let shelves = Shelf::ALL.into_iter().filter(|it| it.is_copy());
        let folder = |it: Shelf| CopyFolder {
            kind: it.kind,
            folder: it.folder_in(data),
            segments: BTreeMap::new(),
        };
        Self(shelves.map(folder).collect())
    }

    /// Looks at the folders again, and returns the bytes in them.
    pub fn list(&mut self) -> u64 {
        for CopyFolder { kind, folder, segments } in &mut self.0 {
            let date_of = |it: Segment| {
                segments.get(&it).copied().or_else(|| kind.first_date_s(folder, it.0)).unwrap_or(0)
            };
            let listed = folder.list().unwrap_or_default();
            *segments = listed.into_iter().map(|it| (it, date_of(it))).collect();
        }
        self.0.iter().map(|it| bytes_in(it.segments.keys())).sum()
    }

    /// The date of the oldest copied segment that has any of the log's last `window_s`, of the newest that fit in
    /// so many `bytes`. Our own log's newest segment has the date `own_s`.
    pub fn window_from(&self, own_s: u64, window_s: u64, mut bytes: u64) -> u64 {
        let logs = self.0.iter().filter(|it| it.kind == Kind::Log).flat_map(|it| &it.segments);
        let mut segments = Vec::from_iter(logs.map(|(&(_, len), &date_s)| (date_s, len)));
        segments.sort_unstable();
        let start_s = segments.last().map_or(0, |it| it.0).max(own_s).saturating_sub(window_s);
        let mut from_s = u64::MAX;
        for &(date_s, len) in segments.iter().rev() {
            let Some(left) = bytes.checked_sub(len).filter(|_| from_s >= start_s) else { break };
            (from_s, bytes) = (date_s, left);
        }
        from_s
    }

    /// Deletes the oldest segment of reserves, or else the oldest that is `expendable`. Returns its length.
    pub fn remove_oldest(
        &mut self,
        expendable: impl FnOnce() -> Expendable,
    ) -> io::Result<Option<u64>> {
        // The loss of a folder's newest segment would pass for damage.
        let closed = self.0.iter().enumerate().flat_map(|(nth, it)| {
            let segments = it.segments.iter().rev().skip(1);
            segments.map(move |(&segment, &date_s)| (it.kind, date_s, segment, nth))
        });
        let closed = Vec::from_iter(closed);
        let Some(limits) = (!closed.is_empty()).then(expendable) else { return Ok(None) };
        let is_spared = |kind, date_s| kind == Kind::Log && date_s >= limits.window_s;
        let due = closed.into_iter().filter(|&(kind, date_s, ..)| match kind {
            Kind::Log => date_s <= limits.log_s && (limits.is_log_due || !is_spared(kind, date_s)),
            Kind::Input => date_s <= limits.input_s,
            Kind::Reserve => true,
        });
        let Some((kind, date_s, segment, nth)) = due.min_by_key(|&(kind, date_s, segment, _)| {
            (kind != Kind::Reserve, is_spared(kind, date_s), date_s, segment)
        }) else {
            return Ok(None);
        };
        self.0[nth].segments.remove(&segment);
        let kept = self.0.iter().filter(|it| it.kind == kind).flat_map(|it| it.segments.values());
        // It rises each time, so what is deleted is not fetched again for ever.
        let horizon_s =
            kept.copied().filter(|&it| it > date_s).min().unwrap_or(date_s.saturating_add(1));
        let folder = &mut self.0[nth].folder;
        trim::raise_horizon(folder, horizon_s)?;
        trim::remove(folder, segment.0)?;
        Ok(Some(segment.1))
    }
}
