//! The rate that each rendition's encoder is said to be set to. See journal 178.

use swarmcast_proto::{MAX_RENDITIONS, Origin, Rate};
use swarmcast_server::monitor::{Reading, Warning};

use crate::quantity::megabits;
use crate::reporter::rate;

#[derive(Default)]
pub struct DeclaredRates([Option<Rate>; MAX_RENDITIONS]);

impl DeclaredRates {
    pub fn set(&mut self, origin: &mut Origin, rendition: u8, declared: Option<Rate>) {
        self.0[usize::from(rendition)] = declared;
        origin.declare_rate(rendition, declared);
    }

    /// Of all renditions, once these `bitrates` have taken the place of the first.
    pub fn total_with(&self, bitrates: &[Rate]) -> Rate {
        bitrates.iter().chain(self.0.iter().skip(bitrates.len()).flatten()).copied().sum()
    }

    /// A warning about the first rendition whose input is well above its declared rate.
    pub fn warning(&self, origin: &mut Origin) -> Option<Warning> {
        let mut declared = (0..).zip(self.0).filter_map(|(id, rate)| Some((id, rate?)));
        let (id, rate) = declared.find(|&(id, _)| origin.outruns_declared_rate(id))?;
        let text = format!(
            "Rendition {id} comes in well above the {} declared for it, so its measured rate is \
             used instead. Limit the encoder's bitrate, or give the true one with --bitrate.",
            megabits(rate)
        );
        Some(Warning { code: "over_declared_rate", text })
    }

    pub fn read(&self, reading: &mut Reading) {
        const NAME: &str = "declared_bytes_per_second";
        if self.0.iter().any(Option::is_some) {
            let total = self.0.iter().flatten().copied().sum();
            reading.figures.push(rate(NAME, "What encoders are said to be set to", total));
        }
        for (figures, declared) in reading.renditions.iter_mut().zip(self.0) {
            figures.extend(declared.map(|it| rate(NAME, "What its encoder is set to", it)));
        }
    }
}
