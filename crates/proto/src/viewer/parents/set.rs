//! Names for one parent and for sets of them.

use std::ops::{BitAnd, BitOr, BitOrAssign, Index, IndexMut, Sub, SubAssign};

/// The most parents, counting those that are still connecting.
pub(crate) const MAX_PARENTS: usize = 24;

/// A parent's slot in [`Parents`](super::Parents). Slots are reused, so whoever keeps one must
/// drop it when [`Parents::take_departed`](super::Parents::take_departed) names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ParentId(u8);

impl ParentId {
    #[inline]
    pub const fn new(index: usize) -> Self {
        assert!(index < MAX_PARENTS);
        Self(index as u8)
    }

    #[inline]
    pub(super) fn index(self) -> usize {
        self.0.into()
    }
}

/// A set of parents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ParentSet(u32);

impl ParentSet {
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self((1 << MAX_PARENTS) - 1);

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    #[inline]
    pub fn contains(self, id: ParentId) -> bool {
        self.0 >> id.0 & 1 == 1
    }

    #[inline]
    pub fn insert(&mut self, id: ParentId) {
        self.0 |= 1 << id.0;
    }

    #[inline]
    pub fn remove(&mut self, id: ParentId) {
        self.0 &= !(1 << id.0);
    }

    /// This set, or `other` if this one is empty.
    pub fn or(self, other: Self) -> Self {
        if self.is_empty() { other } else { self }
    }

    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = ParentId> + Clone {
        std::iter::from_fn(move || {
            let id = (self.0 != 0).then(|| ParentId(self.0.trailing_zeros() as u8));
            self.0 &= self.0.wrapping_sub(1);
            id
        })
    }
}

impl FromIterator<ParentId> for ParentSet {
    #[inline]
    fn from_iter<I: IntoIterator<Item = ParentId>>(ids: I) -> Self {
        Self(ids.into_iter().fold(0, |bits, id| bits | 1 << id.0))
    }
}

impl From<ParentId> for ParentSet {
    fn from(id: ParentId) -> Self {
        Self(1 << id.0)
    }
}

impl BitAnd for ParentSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for ParentSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for ParentSet {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl Sub for ParentSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl SubAssign for ParentSet {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

/// One value for each slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct PerParent<T>([T; MAX_PARENTS]);

impl<T> Index<ParentId> for PerParent<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: ParentId) -> &T {
        &self.0[id.index()]
    }
}

impl<T> IndexMut<ParentId> for PerParent<T> {
    #[inline]
    fn index_mut(&mut self, id: ParentId) -> &mut T {
        &mut self.0[id.index()]
    }
}
