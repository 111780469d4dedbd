//! Asking the origin for a lease on fetching over HTTP.

use crate::format::{Bits, Field, Message, Micros, Millis, Reader, wire_code, wire_struct};
use crate::{Epoch, GenerationId, Rate, TimeDelta};

wire_code! {
    /// Why a viewer wants to fetch. Earlier ones come first when the budget is short.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
    #[strum(serialize_all = "snake_case")]
    pub enum Purpose: u8 {
        /// It is watching from the swarm, and some generations are overdue.
        Repair = 0,
        /// It has no parents that can supply it.
        NoPath = 1,
        /// It is joining the swarm, and wants a picture meanwhile.
        Start = 2,
    }
}

wire_code! {
    /// Who serves objects.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub enum Server: u8 {
        /// The cache that the link names.
        Edge = 0,
        /// The origin's own port.
        Origin = 1,
    }
}

wire_struct! {
    /// A request for a lease, or for its renewal or its end.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct EdgeRequest {
        /// A random number, chosen once. Together with the viewer's address, it identifies the
        /// lease.
        pub holder: u32,
        /// The server that the viewer would rather use.
        pub server: Server,
        /// The bytes of HTTP bodies that the viewer has fetched in all.
        pub drawn: u64 as Bits<48>,
        /// The viewer needs the whole stream, and not only repairs.
        pub whole_stream: bool,
        /// Its present lease has not kept up with the stream.
        pub is_behind: bool,
        /// `None` gives the lease back.
        pub purpose: Option<Purpose>,
        /// For how many tenths of a second it has been waiting for a keyframe to start at.
        pub waited: u8 = 32,
        /// The latest place that it was given, in this rendition or the one that it is leaving.
        pub place: Option<Place> = 33,
        /// The edge has lately brought it a genuine generation, and has not failed since.
        pub is_served: bool = 34,
        /// The HTTP requests that the viewer has made in all, for the bill.
        pub requests: u32 = 52,
        /// If the run that issued `place` may have stopped: the bytes fetched since its last video came.
        /// The next run puts them on its bill.
        pub unbilled_bytes: u32 = 53,
        /// The same for requests.
        pub unbilled_requests: u32 = 54,
        /// The part of `drawn` that never came, modulo 2^32. A fetch that gets no response is paid
        /// for in full, to keep to the budget, but is left off the bill.
        pub lost_bytes: u32 = 55,
    }
}

wire_struct! {
    /// The origin's word that a viewer with no other path has been let in. The viewer only keeps it
    /// and shows it, and so comes before the queue after a restart, a takeover, a cut or a step down.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Place {
        /// It is lower for those who were let in earlier, and identifies the place.
        pub seniority: u64,
        /// The nonce of the epoch in which this was issued. A separate tracker XORs its number into the top 7 bits.
        pub run: u64,
        /// The server that its lease is on.
        pub server: Server,
        /// The rendition that its lease is for.
        pub rendition: u8,
        /// The rate of its lease.
        pub rate: Rate as Bits<32>,
        /// The sum of the peak rates of all places on that server, which the next run keeps free.
        pub all_places: Rate as Bits<48>,
        /// When it was issued, in Unix seconds by that origin's clock.
        pub date: u64 as Bits<40>,
        /// Proves the rest, to either origin.
        pub tag: u64,
    }
}

wire_struct! {
    /// A token bucket that limits the bytes of HTTP bodies. A viewer has one bucket, so a new lease
    /// changes its terms and does not add another.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct LeaseTerms {
        /// How fast it refills.
        pub rate: Rate as Bits<32>,
        /// The most bytes that it holds.
        pub burst: u32,
        /// No fetch may begin later than this after the request was sent.
        pub duration: TimeDelta as Micros<32>,
    }
}

wire_code! {
    /// How many generations each object holds. A faster stream has more of them in a second, so its
    /// objects hold more, and a viewer needs at most two requests a second.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub enum Span: u8 {
        /// 4 generations, for up to 2.4 Mbit/s.
        Of4 = 0,
        /// 6 generations, for up to 3.6 Mbit/s.
        Of6 = 1,
        /// 8 generations, for up to 4.8 Mbit/s.
        Of8 = 2,
        /// 12 generations, for up to 7.2 Mbit/s.
        Of12 = 3,
        /// 16 generations, for up to 9.6 Mbit/s.
        Of16 = 4,
        /// 24 generations, for up to 14.4 Mbit/s.
        Of24 = 5,
        /// 32 generations, for up to 19.2 Mbit/s.
        Of32 = 6,
        /// 48 generations, for up to 28.8 Mbit/s.
        Of48 = 7,
        /// 64 generations, for up to 38.4 Mbit/s.
        Of64 = 8,
    }
}

impl Span {
    /// The one with the most generations.
    pub const WIDEST: Self = Self::Of64;

    /// Only the last object of a broadcast may have fewer.
    pub const fn generations(self) -> u32 {
        (4 + 2 * (self as u32 % 2)) << (self as u32 / 2)
    }

    /// How many of the smallest objects one of these counts as, at an edge that limits requests.
    pub const fn weight(self) -> u32 {
        self.generations().div_ceil(Self::Of4.generations())
    }

    /// The generations in the same object as `seq`.
    pub fn object_of(self, seq: u32) -> std::ops::Range<u32> {
        let first = seq - seq % self.generations();
        first..first.saturating_add(self.generations())
    }
}

wire_struct! {
    /// The secrets in the names of objects. Each serves a period of 256 objects.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ObjectKeys {
        /// The objects that they open. Those of any other span have other keys.
        pub span: Span,
        /// The first period's number.
        pub period: u32,
        /// That period's key.
        pub current: u64,
        /// The next period's key, or 0 if the viewer's ticket will have run out by then.
        pub next: u64,
    }
}

/// This many objects share a key: over two minutes, at any bitrate.
pub const OBJECTS_PER_KEY: u32 = 256;

impl ObjectKeys {
    /// The key in the name of object `number`, if it is one of these.
    pub fn of(&self, number: u32) -> Option<u64> {
        let index = (number / OBJECTS_PER_KEY).checked_sub(self.period)?;
        [self.current, self.next].get(index as usize).copied().filter(|&key| key != 0)
    }
}

wire_struct! {
    /// A lease, and the stream's present position. It need not be signed: all that is fetched is
    /// verified, so a forged one can only waste time.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Grant {
        /// Whom to fetch from.
        pub server: Server,
        /// How much may be fetched, and for how long.
        pub terms: LeaseTerms,
        /// The secrets needed to name objects.
        pub keys: ObjectKeys,
        /// The latest generation that the origin has made durable.
        pub newest: GenerationId,
        /// The term that signed it, by which objects are named.
        pub term: Epoch,
        /// The generation to start at.
        pub start: u32,
        /// An earlier keyframe if there is one, for a viewer that has missed something and would
        /// rather play further behind than miss more.
        pub resume: u32,
        /// The mean time between generations.
        pub interval: TimeDelta as Micros<24>,
    }
}

wire_struct! {
    /// The body of the answer, with status 410, to a request for an object that its term never finished.
    /// Like a `Grant`, it need not be signed.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Moved {
        /// The epoch in which the broadcast goes on, with the object's rendition.
        pub epoch: Epoch,
        /// The term that writes it.
        pub term: Epoch,
        /// If that is another epoch, the secrets needed to name its first objects. Otherwise they are 0.
        pub keys: ObjectKeys,
    }
}

/// The origin's decision on a request for a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EdgeDecision {
    /// Fetch on these terms.
    Granted(Grant),
    /// The budget is spent. A lease that is already held still stands.
    Full,
    /// There is nothing new to fetch.
    NoStream,
    /// The lease has been given back.
    Released,
}

/// One byte: 0 if it is granted, and then the `Grant`; 1 if the budget is spent; 2 if there is no stream;
/// 3 if it is released.
impl Field<'_> for EdgeDecision {
    fn read(from: &mut Reader) -> Option<Self> {
        match from.u8()? {
            0 => from.field().map(Self::Granted),
            1 => Some(Self::Full),
            2 => Some(Self::NoStream),
            3 => Some(Self::Released),
            _ => None,
        }
    }

    fn write(&self, to: &mut Message) {
        match self {
            Self::Granted(grant) => grant.write(to.u8(0)),
            Self::Full => _ = to.u8(1),
            Self::NoStream => _ = to.u8(2),
            Self::Released => _ = to.u8(3),
        }
    }
}

wire_struct! {
    /// The origin's reply to an [`EdgeRequest`].
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct EdgeResponse {
        /// The viewer's token.
        pub token: u64,
        /// When to ask again, if it was refused.
        pub retry_after: TimeDelta as Millis,
        /// The decision.
        pub decision: EdgeDecision,
        /// For a viewer with no other path, the best rendition that the budget has room for. If
        /// that is below the one granted, the rest is only lent, and the viewer must step down.
        pub best: Option<u8> = 1,
        /// Comes with every grant of the whole stream to a viewer with no other path.
        pub place: Option<Place> = 2,
        /// The seniority of a place that is no longer kept. Its holder must begin no more fetches,
        /// and give its lease back. The origin may also say so unasked, with the decision `Released`.
        pub revoked: Option<u64> = 3,
        /// No lease is granted, but of two origins this is the one that broadcasts.
        pub is_active: bool = 7,
        /// The origin has lately been short of processor or uplink, so a slow answer says nothing of the viewer's connection.
        pub is_starved: bool = 12,
        /// In answer to a quick start: the stream is MPEG-TS, for which a page must download more of its player.
        pub is_ts: bool = 13,
        /// With a page's head start: how many bytes come before `start` in its object, or zero if that is not known.
        pub start_offset: u32 = 14,
        /// With a lease on the edge: the ASCII text that the viewer is to show there.
        pub permit: Option<[u8; 32]> = 15,
    }
}
