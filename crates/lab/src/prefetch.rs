//! Asks for memory ahead of its use. A big swarm is far larger than any cache, so a run spends
//! much of its time waiting for memory. These are hints: they read nothing, and any address will do.

use branches::{prefetch_read_data, prefetch_write_data};

const CACHE_LINE: usize = 64;
const FIRST_LEVEL: i32 = 0;
const SECOND_LEVEL: i32 = 1;

#[inline]
pub fn for_reading<T: ?Sized>(start: *const T, len: usize) {
    lines(start.cast(), len).for_each(prefetch_read_data::<u8, SECOND_LEVEL>);
}

#[inline]
pub fn for_writing(start: *const u8, len: usize) {
    lines(start, len).for_each(prefetch_write_data::<u8, FIRST_LEVEL>);
}

#[inline]
fn lines(start: *const u8, len: usize) -> impl Iterator<Item = *const u8> {
    (0..=len.div_ceil(CACHE_LINE)).map(move |line| start.wrapping_add(line * CACHE_LINE))
}
