//! Works out when pictures with no timestamp are shown, from their picture order counts (section 8.2.1.1
//! of H.264). See journal 623.

use crate::h264::{self, OrderFields};

/// Where a picture comes in the order of showing.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    /// How many IDR pictures there have been, since each begins the counts again.
    period: u32,
    count: i64,
}

#[derive(Default)]
pub(super) struct PictureOrder {
    pub fields: Option<OrderFields>,
    /// Of the last reference picture.
    reference: Place,
    /// The greatest common divisor of the steps between counts, which is one picture's worth.
    least_step: i64,
    /// The last picture whose presentation time is known, and that time.
    known: Option<(Place, i64)>,
    /// So many ticks have passed in so many counts.
    rate: Option<(i64, i64)>,
    /// The composition offset of a picture that begins a period.
    delay: Option<i32>,
}

impl PictureOrder {
    /// Takes each picture, in the order of decoding.
    pub fn place(&mut self, units: &[&[u8]]) -> Option<Place> {
        let slice = units.iter().find(|unit| h264::is_slice(unit[0]))?;
        let (order, Place { period, count }) = (self.fields?.read(slice)?, self.reference);
        let place = if order.is_idr {
            Place { period: period.wrapping_add(1), count: order.low_bits }
        } else {
            let half = order.modulus / 2;
            let step = half - (half + count - order.low_bits).rem_euclid(order.modulus);
            self.least_step = greatest_common_divisor(self.least_step, step.abs());
            Place { period, count: count + step }
        };
        if order.is_reference {
            self.reference = place;
        }
        Some(place)
    }

    /// A picture is shown at `pts`, and no jump in the timestamps has come since the last that was known.
    pub fn measure(&mut self, place: Place, pts: i64) {
        let known = self.known.filter(|(it, _)| it.period == place.period);
        let rate = known.map(|(it, since)| (pts - since, place.count - it.count));
        self.rate =
            rate.filter(|&(ticks, counts)| ticks.signum() * counts.signum() > 0).or(self.rate);
    }

    /// Takes each picture that has a timestamp, after those before it have been given their times.
    pub fn note(&mut self, place: Place, dts: i64, composition_offset: i32) {
        if self.known.is_none_or(|(it, _)| it.period != place.period) && place.count == 0 {
            self.delay = Some(composition_offset);
        }
        self.delay.get_or_insert(composition_offset);
        self.known = Some((place, dts + i64::from(composition_offset)));
    }

    /// For a picture with no timestamp, among others that are `step` ticks apart. `next` is the place
    /// and presentation time of the one after them.
    pub fn composition_offset(
        &mut self,
        place: Place,
        dts: i64,
        step: i64,
        next: Option<(Place, i64)>,
    ) -> Option<i32> {
        let near = [self.known, next].into_iter().flatten().find(|it| it.0.period == place.period);
        let (from, pts) = near.unwrap_or((place, dts + i64::from(self.delay?)));
        if near.is_none() {
            self.known = Some((from, pts));
        }
        let (ticks, counts) = self.rate.unwrap_or((step, self.least_step.max(1)));
        (pts + (place.count - from.count).checked_mul(ticks)? / counts - dts).try_into().ok()
    }
}

fn greatest_common_divisor(a: i64, b: i64) -> i64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
