//! Signed generations for tests, made by a real origin on virtual time.

use swarmcast_proto::{
    Generation, Instant, Origin, OriginConfig, Params, Rate, SigningKey, TimeDelta,
};

pub fn key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

pub fn config() -> OriginConfig {
    OriginConfig {
        partner: None,
        key: key(),
        cap: Rate::kbps(10_000),
        max_delay: TimeDelta::secs(8),
        last_epoch: None,
        wall_clock: 1,
        tickets: Default::default(),
        seed: [2; 32],
        params: &Params::DEFAULT,
    }
}

/// An origin that has cut one generation for each letter, and more: `K` for a keyframe.
pub fn origin_with(script: &str) -> Origin {
    let (mut origin, mut now) = (Origin::new(config(), Instant::ZERO), Instant::ZERO);
    for letter in script.chars() {
        origin.ingest(now, &[0x47; 180 * 188], letter == 'K');
        now += TimeDelta::millis(150);
    }
    origin.finish(now);
    origin
}

/// One generation for each letter.
pub fn generations(script: &str) -> Vec<Generation> {
    let mut origin = origin_with(script);
    let made: Vec<_> = script.chars().map_while(|_| origin.poll_record()).collect();
    assert!(made.iter().map(|it| it.manifest().keyframe).eq(script.chars().map(|c| c == 'K')));
    made
}
