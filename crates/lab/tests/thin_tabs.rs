//! Promise 3 for tabs whose uplinks have little room beyond their acknowledgements.

use std::num::NonZeroUsize;

use swarmcast_lab::scenario::Scenario;
use swarmcast_lab::sim;

const SCENARIO: &str = include_str!("../../../scenarios/studies/thin-tabs.toml");
const SEEDS: usize = 10;

/// The least `on_time` and the least `served` of the thin groups.
fn figures(seed: u64) -> [f64; 2] {
    let options = sim::Options { quiet: true, threads: NonZeroUsize::new(1), ..Default::default() };
    let mut scenario: Scenario = SCENARIO.parse().unwrap();
    scenario.seed = seed;
    let report = sim::run(&scenario, &options).unwrap();
    assert_eq!(report.violations.total(), 0);
    ["on_time", "served"].map(|key| {
        let of = |group| report.figure(&format!("groups.{group}.{key}")).flatten().unwrap();
        ["up300", "up400", "up500"].map(of).into_iter().fold(1.0, f64::min)
    })
}

#[test]
fn a_tab_that_falls_behind_does_not_fill_its_own_uplink_and_stay_there() {
    let runs: [_; SEEDS] = std::thread::scope(|scope| {
        let start = |nth| scope.spawn(move || figures(nth as u64 + 1));
        std::array::from_fn(start).map(|thread| thread.join().unwrap())
    });
    assert!(runs.iter().all(|&[on_time, _]| on_time >= 0.99), "{runs:?}");
    // Keeping them in the queue would not do. A group has five viewers, so one long wait can sink a run (journal 1464).
    let served = runs.map(|[_, served]| served);
    assert!(served.iter().filter(|&&it| it < 0.8).count() <= 1, "{served:?}");
    assert!(served.iter().all(|&it| it >= 0.6), "{served:?}");
    assert!(served.iter().sum::<f64>() / SEEDS as f64 >= 0.88, "{served:?}");
}
