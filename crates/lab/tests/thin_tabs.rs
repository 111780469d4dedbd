//! Promise 3 for tabs whose uplinks have little room beyond their acknowledgements.

use std::num::NonZeroUsize;

use swarmcast_lab::sim;

const SCENARIO: &str = include_str!("../../../scenarios/studies/thin-tabs.toml");

#[test]
fn a_tab_that_falls_behind_does_not_fill_its_own_uplink_and_stay_there() {
    let options = sim::Options { quiet: true, threads: NonZeroUsize::new(1), ..Default::default() };
    let report = sim::run(&SCENARIO.parse().unwrap(), &options).unwrap();
    assert_eq!(report.violations.total(), 0);
    for group in ["up300", "up400", "up500"] {
        // Keeping them in the queue would not do.
        for (key, least) in [("on_time", 0.99), ("served", 0.8)] {
            let figure = report.figure(&format!("groups.{group}.{key}")).flatten().unwrap();
            assert!(figure >= least, "{group}'s {key} is {figure}");
        }
    }
}
