//! Names for single generations, by which viewers get those of an object that a pause has left unfinished.
//! See journal 2756.
//!
//! Each has its object's key and only ever one content, so a cache keeps it like any other.

use std::ops::Range;

use super::object::ObjectName;
use crate::wire::Grant;

/// No epoch lasts for so many objects.
const NUMBERS: Range<u32> = 400_000_000..900_000_000;

/// That of generation `seq`, if `grant` has its object's key.
pub(crate) fn name(seq: u32, grant: &Grant) -> Option<ObjectName> {
    let number = NUMBERS.start.checked_add(seq).filter(|it| NUMBERS.contains(it))?;
    Some(ObjectName { number, ..ObjectName::holding(seq, grant)? })
}

/// The generation that `name` stands for, and the object that would hold it.
pub(super) fn parse(name: &ObjectName) -> Option<(u32, ObjectName)> {
    let seq = NUMBERS.contains(&name.number).then(|| name.number - NUMBERS.start)?;
    Some((seq, ObjectName { number: seq / name.span.generations(), ..*name }))
}
