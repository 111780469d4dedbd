//! Lists of segments, oldest first.

/// The newest record tells the next run which epoch to exceed, and the newest segment may be empty.
pub const SHORT_LOG_SEGMENTS: usize = 2;

/// A segment's number and length.
pub type Segment = (u64, u64);

pub fn all_but_newest(segments: &[Segment]) -> &[Segment] {
    &segments[..segments.len().saturating_sub(SHORT_LOG_SEGMENTS)]
}

pub fn bytes_in<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> u64 {
    segments.into_iter().map(|&(_, len)| len).sum()
}
