//! Where one track is saved: in each of the renditions that have it.

use swarmcast_media::objects::{Label, LabelKind, Object};

use super::plan::Plan;
use crate::log::input::HlsTap;

#[derive(Clone)]
struct Place {
    input: u8,
    track: u8,
    tracks: u8,
}

#[derive(Clone)]
pub struct Places(Vec<Place>);

impl Places {
    pub fn of(plan: &Plan, track: usize) -> Self {
        let places = plan.variants.iter().zip(0..).filter_map(|(variant, input)| {
            let nth = variant.tracks.iter().position(|&it| it == track)?;
            Some(Place { input, track: nth as u8, tracks: variant.tracks.len() as u8 })
        });
        Self(places.collect())
    }

    /// The first input that has it, and which of that one's tracks it is.
    pub fn first(&self) -> Option<(u8, u8)> {
        self.0.first().map(|it| (it.input, it.track))
    }

    /// With no `object`, the entry is noted as missing.
    pub fn write(&self, tap: &HlsTap, mut label: Label, object: Option<&Object>) {
        match object {
            Some(object) => label.digest = u64::from_be_bytes(object.digest),
            None => label.kind = LabelKind::Missing,
        }
        let init = object.and_then(|it| it.init.as_ref()).map_or(&[][..], |(_, bytes)| bytes);
        let bytes = object.map_or(&[][..], |it| &it.bytes);
        for &Place { input, track, tracks } in &self.0 {
            tap.save(input, &Label { track, tracks, ..label }, init, bytes);
        }
    }
}
