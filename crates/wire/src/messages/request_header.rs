//! The head of every tracker message from a viewer to a tracker.

use std::net::SocketAddr;

use super::card::StandingCard;
use super::qoe::QoeReport;
use super::reach::{ProvenAddress, Reach};
use super::screen::ScreenReport;
use super::version::Versions;
use crate::format::wire_struct;
use crate::stream::tracker_list::ListVersion;

wire_struct! {
    /// A viewer's description of itself, which begins each of its requests to a tracker.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct RequestHeader {
        /// The versions that it speaks. This and the token come first in every version.
        pub versions: Versions,
        /// The viewer's secret, which every reply must repeat.
        pub token: u64,
        /// The tracker's proof that the viewer receives at its address.
        pub cookie: u64,
        /// Its round trip to the origin, in units of 4 ms. Viewers with similar values tend to be
        /// near each other.
        pub distance: u8,
        /// Seconds since it was admitted or, if it has not been, since it first asked.
        pub age_s: u16,
        /// For the dashboard. It is all zeros unless the tracker is the viewer's own.
        pub sample: QoeReport,
        /// Whom it can connect to.
        pub reach: Reach,
        /// No peer has yet shown it what kind of NAT it has.
        pub nat_untested: bool,
        /// It has been admitted.
        pub admitted: bool,
        /// It was admitted before it learned that it can reach few peers, and has played nothing
        /// yet.
        pub provisional: bool,
        /// The origin already supplies it.
        pub fed_by_origin: bool,
        /// It is falling behind the stream.
        pub lagging: bool,
        /// Its uplink in lanes, if it has been measured.
        pub upload_lanes: Option<u16>,
        /// A native viewer's IPv6 address, if it is calling by IPv4.
        pub ipv6_address: Option<ProvenAddress> = 8,
        /// A native viewer's address behind its NAT, for others behind the same.
        pub private_address: Option<SocketAddr> = 9,
        /// The rendition that the request is about.
        pub rendition: u8 = 16,
        /// For the dashboard. Only the viewer's own tracker is told.
        pub screen: Option<ScreenReport> = 24,
        /// Its owner allows no peers, so it is not to be listed or named to anyone.
        pub no_peers: bool = 25,
        /// That of the newest list of trackers that it has, unless it has been admitted.
        pub list: ListVersion = 30,
        /// To a passive origin: most of the audience does not call you, so you cannot judge its room.
        pub is_one_of_few: bool = 31,
        /// A tracker has told it to stop announcing, so some member of a panel stands for it.
        pub is_imputed: bool = 35,
        /// It takes the whole stream from the edge, and books no lanes. It may still upload.
        pub on_edge: bool = 50,
        /// It is `on_edge`, and would book lanes again if the swarm had room.
        pub wants_lanes: bool = 51,
        /// A native viewer's, if it takes browsers' connections.
        pub card: Option<StandingCard> = 70,
    }
}
