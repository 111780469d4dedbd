//! The wire format, as `docs/protocol.md` specifies it. Parsing never panics.

mod answer;
mod bytes;
mod caller;
mod down;
mod fields;
mod pass;
mod postcard;
mod sample;
mod up;

pub use answer::{Answer, Verdict};
pub use bytes::Message;
pub(crate) use bytes::{Reader, bit};
pub use caller::Caller;
pub use down::{Coded, Down, DownBody, Label, Status, Timing, carries_stream, generation_of};
pub use fields::{Farewell, Have, Nat, ShortSeq, Stamp, Wants};
pub use pass::{Challenge, Denial, Pass, Redemption, Shown};
pub use postcard::{Advert, Postcard, SignedTime};
pub use sample::Sample;
pub use up::{Feedback, Notice, Probe, Pull, Report, Up};

#[cfg(test)]
mod tests;
