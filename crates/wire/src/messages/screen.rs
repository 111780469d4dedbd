//! What is on a viewer's screen, for the origin's dashboard. See `journal/131-what-people-see.md`.

use super::reach::Nat;
use crate::TimeDelta;
use crate::format::{Bits, Field, Message, Reader, wire_struct};

/// Whether someone has a moving picture, or else why not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Viewing {
    /// The picture is moving.
    Playing,
    /// It has had no video yet, and has not been turned away.
    #[default]
    Connecting,
    /// The picture has stopped, since no video is arriving.
    NoData,
    /// Video is arriving, but the player does not show it.
    PlayerStalled,
    /// The browser will not play until the page is tapped.
    NeedsTap,
    /// The player cannot decode the stream, or has no key for it.
    Undecodable,
    /// It is waiting for the swarm to have room, or has been shed.
    Queued,
    /// Its network lets it reach too few others.
    NoPath,
    /// Its own line cannot carry the stream.
    SlowLine,
    /// Its ticket has been refused.
    Ticket,
    /// A reason that is none of these.
    Other,
}

impl Viewing {
    /// Every kind, in wire order.
    pub const ALL: [Self; 11] = [
        Self::Playing,
        Self::Connecting,
        Self::NoData,
        Self::PlayerStalled,
        Self::NeedsTap,
        Self::Undecodable,
        Self::Queued,
        Self::NoPath,
        Self::SlowLine,
        Self::Ticket,
        Self::Other,
    ];
}

/// Four bits: 0 playing, 1 connecting, 2 no data, 3 player stalled, 4 needs a tap, 5 undecodable,
/// 6 queued, 7 no path, 8 slow line, 9 ticket refused. Any other value is some other reason.
impl Field<'_> for Viewing {
    fn read(from: &mut Reader) -> Option<Self> {
        Some(Self::ALL.get(from.bits(4)? as usize).copied().unwrap_or(Self::Other))
    }

    fn write(&self, to: &mut Message) {
        to.bits(*self as u64, 4);
    }
}

/// Where a viewer's video comes from. Of several that apply, it is the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum DeliveryPath {
    /// Other viewers, or nobody yet.
    #[default]
    Peers,
    /// One of the broadcaster's relays is a parent.
    Relay,
    /// The origin is a parent.
    Origin,
    /// It has lately fetched video over HTTP.
    Edge,
}

impl DeliveryPath {
    /// Every kind, in wire order.
    pub const ALL: [Self; 4] = [Self::Peers, Self::Relay, Self::Origin, Self::Edge];
}

/// Two bits: 0 peers, 1 a relay, 2 the origin, 3 the edge.
impl Field<'_> for DeliveryPath {
    fn read(from: &mut Reader) -> Option<Self> {
        Some(Self::ALL[from.bits(2)? as usize])
    }

    fn write(&self, to: &mut Message) {
        to.bits(*self as u64, 2);
    }
}

wire_struct! {
    /// A viewer's state and running totals, so that a report may be lost or repeated. Times are in
    /// tenths of a second.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct ScreenReport {
        /// What it shows now.
        pub viewing: Viewing,
        /// Where that comes from.
        pub path: DeliveryPath,
        /// What it is behind.
        pub nat: Nat,
        /// The rendition that it plays.
        pub rendition: u8 as Bits<3>,
        /// It is a page in a browser.
        pub is_browser: bool,
        /// The time since it asked to watch. It stops at its largest value.
        pub session: u16,
        /// How long it took to show a picture, if it has.
        pub first_picture: Option<u16>,
        /// How long the picture has been frozen in all. It wraps.
        pub frozen: u16,
        /// How long ago the picture on the screen reached the origin.
        pub picture_age: u8,
    }
}

impl ScreenReport {
    /// The unit of its times.
    pub const UNIT: TimeDelta = TimeDelta::millis(100);
}
