//! The head of every tracker message from a viewer to a tracker.

use super::bytes::{Message, Reader, bit};
use super::fields::Nat;
use super::qoe::QoeReport;

/// What a viewer says of itself whenever it writes to a tracker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestHeader {
    /// The tracker's proof that the viewer receives at its address.
    pub cookie: u64,
    /// The viewer's secret, which every reply must repeat.
    pub token: u64,
    /// Its NAT.
    pub nat: Nat,
    /// Its round trip to the origin, in units of 4 ms. Viewers alike in this tend to be near.
    pub distance: u8,
    /// Its uplink in lanes, if it has been measured.
    pub upload_lanes: Option<u16>,
    /// Seconds since it was admitted or, if it has not been, since it first asked.
    pub age_s: u16,
    /// It has been admitted.
    pub admitted: bool,
    /// The origin already supplies it.
    pub fed_by_origin: bool,
    /// It is falling behind the stream.
    pub lagging: bool,
    /// For the dashboard. Only the origin is told anything.
    pub sample: QoeReport,
}

impl RequestHeader {
    pub(super) fn read(from: &mut Reader) -> Option<Self> {
        let flags = from.u8()?;
        Some(Self {
            nat: Nat::from_bits(flags)?,
            admitted: bit(flags, 2),
            fed_by_origin: bit(flags, 3),
            lagging: bit(flags, 4),
            cookie: from.uint::<8>()?,
            token: from.uint::<8>()?,
            distance: from.u8()?,
            upload_lanes: Some(from.u16()?).filter(|_| bit(flags, 5)),
            age_s: from.u16()?,
            sample: QoeReport::read(from)?,
        })
    }

    pub(super) fn write<'m>(&self, to: &'m mut Message) -> &'m mut Message {
        let flags = [self.admitted, self.fed_by_origin, self.lagging, self.upload_lanes.is_some()];
        to.u8(flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u8::from(flag)) << 2
            | self.nat as u8)
            .uint::<8>(self.cookie)
            .uint::<8>(self.token)
            .u8(self.distance)
            .u16(self.upload_lanes.unwrap_or(0))
            .u16(self.age_s);
        self.sample.write(to)
    }
}
