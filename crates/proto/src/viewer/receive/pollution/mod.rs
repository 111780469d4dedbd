//! What a viewer does about corrupt packets. None of it runs until a generation fails its hash, or
//! parents say that theirs have. See `journal/16-pollution.md`.
//!
//! The rest of the receiver asks it three things: whether to take verified packets only, whose
//! packets may be passed on, and how long to defer a pull.

mod alert;
mod recovery;

pub(crate) use self::alert::PollutionAlert;
pub(super) use self::recovery::Recovery;
