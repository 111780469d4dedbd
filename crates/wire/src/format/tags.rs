//! The extension tags that a type uses, so that a clash is an error at compile time.

/// This tag has no length: it and all that follows are padding.
pub(crate) const PADDING: u8 = 0;

/// A set of tags.
#[derive(Clone, Copy)]
pub struct Tags([u128; 2]);

impl Tags {
    pub(crate) const NONE: Self = Self([0; 2]);

    pub(crate) const fn of(tag: u8) -> Self {
        assert!(tag != PADDING, "tag 0 is padding");
        let mut set = Self::NONE;
        set.0[tag as usize / 128] = 1 << (tag % 128);
        set
    }

    /// The tags of two parts of one message.
    pub(crate) const fn and(self, other: Self) -> Self {
        let (Self([a, b]), Self([c, d])) = (self, other);
        assert!(a & c == 0 && b & d == 0, "two fields of one message have the same tag");
        Self([a | c, b | d])
    }

    /// For a type whose own extension fields would never be sent.
    pub(crate) const fn forbid(self) -> Self {
        assert!(
            self.0[0] == 0 && self.0[1] == 0,
            "a struct in a list, an option or an extension field cannot have tagged fields"
        );
        self
    }
}

#[cfg(test)]
mod tests {
    use super::Tags;

    #[test]
    #[should_panic(expected = "the same tag")]
    fn a_tag_cannot_be_used_twice_in_a_message() {
        Tags::of(200).and(Tags::of(72)).and(Tags::of(200));
    }
}
