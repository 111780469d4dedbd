use crate::{Instant, Origin, OriginConfig, Params, Rate, SigningKey, TimeDelta};

#[test]
fn video_has_the_wall_clocks_date_though_the_run_counts_from_before_its_start() {
    let config = OriginConfig {
        key: SigningKey::from_bytes(&[1; 32]),
        partner: None,
        cap: Rate::kbps(10_000),
        max_delay: TimeDelta::secs(8),
        last_epoch: None,
        wall_clock: 1_000,
        tickets: Default::default(),
        seed: [2; 32],
        params: &Params::DEFAULT,
    };
    let now = Instant::ZERO + TimeDelta::secs(8);
    let mut origin = Origin::new(config, now).with_input_since(Instant::ZERO);
    origin.ingest_frames(now, 0, now, &[0x47; 188], true, 1);
    origin.finish(now);
    let first = origin.poll_record().unwrap().manifest().clone();
    assert_eq!((first.clock_zero_s(), first.time), (Some(992), TimeDelta::secs(8)));
}
