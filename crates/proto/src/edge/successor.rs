//! The small object that leads a lease from one run of an origin to the next. See journal 1363.
//!
//! All holders ask for it under the same few names, so a cache answers a crowd that would otherwise call trackers.
//! Its name has the epoch that has stopped, marked as the asked origin's, and a minute in place of a number.
//! Its key came with a lease in that minute, so only recent holders can have the new run's keys.

use super::object::ObjectName;
use crate::place_keys::PlaceKeys;
use crate::wire::{Grant, Place, Span, manifest_fields};
use crate::{Epoch, Manifest};

/// Names with a number from this on are successors'. No run lasts for so many objects.
const FIRST_NUMBER: u32 = 900_000_000;
/// A key is good for a run that begins within this many minutes: a lease, an outage, and two clocks' difference.
const KEY_LIFE_MINUTES: u64 = 4;

fn marked(epoch: Epoch, is_standby: bool) -> Epoch {
    Epoch { nonce: epoch.nonce & u64::MAX >> 1 | u64::from(is_standby) << 63, ..epoch }
}

/// What the holder of a lease asks of the standby, or else of the primary.
pub(crate) fn name(grant: &Grant, (place, key): (&Place, u32), of_standby: bool) -> ObjectName {
    ObjectName {
        epoch: marked(grant.newest.epoch, of_standby),
        span: Span::Of4,
        number: FIRST_NUMBER + place.date as u32 / 60,
        key: grant.keys.current >> 32 << 32 | u64::from(key),
    }
}

/// The date that `name` stands for, in Unix seconds, if it is a successor's.
pub(super) fn date_in(name: &ObjectName) -> Option<u64> {
    let minute = name.number.checked_sub(FIRST_NUMBER).filter(|_| name.span == Span::Of4)?;
    Some(u64::from(minute) * 60)
}

/// The lower half of a successor's key, for a lease that was granted at `unix_s`.
pub(super) fn key(keys: &PlaceKeys, unix_s: u64) -> Option<u32> {
    let hash = blake3::keyed_hash(&keys.of_date(unix_s)?, &(unix_s / 60).to_be_bytes());
    hash.as_bytes().first_chunk().copied().map(u32::from_be_bytes)
}

/// Whether the run that began with the manifest `first` is the one that `name` asks for.
pub(super) fn is_answer(first: &Manifest, name: &ObjectName) -> bool {
    let zero_s = first.extensions.value(manifest_fields::CLOCK_ZERO_S);
    let began_s = zero_s.unwrap_or(first.id.epoch.count) + first.time.as_millis() as u64 / 1_000;
    let tie = first.extensions.value(manifest_fields::CLOCK_TIE);
    tie.is_some_and(|it| it.run << 1 == name.epoch.nonce << 1)
        && date_in(name).is_some_and(|it| it.abs_diff(began_s) <= KEY_LIFE_MINUTES * 60)
}
