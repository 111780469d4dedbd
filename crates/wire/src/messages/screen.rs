//! What is on a viewer's screen, for the origin's dashboard. See `journal/131-what-people-see.md`.

use super::reach::Nat;
use crate::TimeDelta;
use crate::format::{Bits, wire_code, wire_struct};

wire_code! {
    /// Whether someone has a moving picture, or else why not.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
    #[strum(serialize_all = "snake_case")]
    pub enum Viewing: u8 as Bits<4>, else Other {
        /// The picture is moving.
        Playing = 0,
        /// It has had no video yet, and has not been turned away.
        #[default]
        Connecting = 1,
        /// The picture has stopped, since no video is arriving.
        NoData = 2,
        /// Video is arriving, but the player does not show it.
        PlayerStalled = 3,
        /// The browser will not play until the page is tapped.
        NeedsTap = 4,
        /// The player cannot decode the stream, or has no key for it.
        Undecodable = 5,
        /// It is waiting for the swarm to have room, or has been shed.
        Queued = 6,
        /// Its network lets it reach too few others.
        NoPath = 7,
        /// Its own downlink cannot carry the stream.
        SlowLine = 8,
        /// Its ticket has been refused.
        Ticket = 9,
        /// A reason that is none of these.
        Other = 10,
        /// The viewer has paused it, or has yet to press play.
        Paused = 11,
    }
}

wire_code! {
    /// Where a viewer's video comes from. If several apply, the viewer reports the highest number.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
    #[strum(serialize_all = "snake_case")]
    pub enum DeliveryPath: u8 as Bits<2> {
        /// Other viewers, or nobody yet.
        #[default]
        Peers = 0,
        /// One of the broadcaster's relays is a parent.
        Relay = 1,
        /// The origin is a parent.
        Origin = 2,
        /// It has lately fetched video over HTTP.
        Edge = 3,
    }
}

wire_struct! {
    /// A viewer's state and running totals, so that a report may be lost or repeated. Times are in
    /// tenths of a second.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct ScreenReport {
        /// What it shows now.
        pub viewing: Viewing,
        /// Where its video comes from.
        pub path: DeliveryPath,
        /// Its kind of NAT.
        pub nat: Nat,
        /// The rendition that it plays.
        pub rendition: u8 as Bits<3>,
        /// It is a page in a browser.
        pub is_browser: bool,
        /// Whether its deck said that its NAT changes ports. The tracker fills this in, for the origin.
        pub changes_ports: Option<bool>,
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
