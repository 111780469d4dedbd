//! How a match stands, as viewers and the API are told.

use super::catalogue::{Record, Stage};

/// In the order of the front page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    Live,
    Interrupted,
    NotBegun,
    Over,
}

impl State {
    pub fn of(record: &Record, is_live: bool) -> Self {
        match record.stage {
            Stage::Open if is_live => Self::Live,
            Stage::Open if record.summary().has_begun() => Self::Interrupted,
            Stage::Open => Self::NotBegun,
            _ => Self::Over,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::Interrupted => "interrupted",
            Self::NotBegun => "not-begun",
            Self::Over => "over",
        }
    }

    pub fn in_words(self) -> &'static str {
        match self {
            Self::Live => "Live",
            Self::Interrupted => "Interrupted",
            Self::NotBegun => "Not begun",
            Self::Over => "Over",
        }
    }
}
