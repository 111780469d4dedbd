//! The rate that each rendition's encoder is said to be set to. See journal 178.

use swarmcast_proto::Rate;
use swarmcast_server::DeclaredRate;
use swarmcast_server::monitor::{Reading, Warning};

use crate::quantity::megabits;
use crate::reporter::rate;

/// Of all renditions, once these `bitrates` have taken the place of the first.
pub fn total_with(declared: &[Option<DeclaredRate>], bitrates: &[Rate]) -> Rate {
    let others = declared.iter().skip(bitrates.len()).flatten().map(|it| it.rate);
    bitrates.iter().copied().chain(others).sum()
}

pub fn read(declared: &[Option<DeclaredRate>], reading: &mut Reading) {
    const NAME: &str = "declared_bytes_per_second";
    if declared.iter().any(Option::is_some) {
        let total = total_with(declared, &[]);
        reading.figures.push(rate(NAME, "What encoders are said to be set to", total));
    }
    for (figures, declared) in reading.renditions.iter_mut().zip(declared) {
        figures.extend(declared.map(|it| rate(NAME, "What its encoder is set to", it.rate)));
    }
    reading.warnings.extend(warning(declared));
}

/// About the first rendition whose input is well above its declared rate.
fn warning(declared: &[Option<DeclaredRate>]) -> Option<Warning> {
    let id = declared.iter().position(|rate| rate.is_some_and(|it| it.is_outrun))?;
    let text = format!(
        "Rendition {id} comes in well above the {} declared for it, so its measured rate is \
         used instead. Limit the encoder's bitrate, or give the true one with --bitrate.",
        megabits(declared[id]?.rate)
    );
    Some(Warning { code: "over_declared_rate", text })
}
