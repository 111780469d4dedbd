//! Where one track is saved: in each of the renditions that have it.

use swarmcast_media::objects::{Label, Object};

use super::plan::Plan;
use super::wants::Saving;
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

    pub fn write(&self, tap: &HlsTap, Saving { label, object }: Saving<'_>) {
        let init = object.map_or(&[][..], Object::init_bytes);
        let bytes = object.map_or(&[][..], |it| &it.bytes);
        for &Place { input, track, tracks } in &self.0 {
            tap.save(input, &Label { track, tracks, ..label }, init, bytes);
        }
    }
}
