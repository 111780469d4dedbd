//! Passes on what a server itself warns of. It knows its own faults better than any probe from outside.

use super::finding::{Check, Finding};
use super::status::Status;

const REMEDY: &str = "Its dashboard and its log say what to do.";
/// Each of these has a check of its own, which says more.
const PROBED: [&str; 10] = [
    "no_input",
    "no_keyframe",
    "slow_disk",
    "over_cap",
    "input_lag",
    "no_partner",
    "no_kernel_limit",
    "no_certificate",
    "no_origin",
    "catching_up",
];
/// With any of these, video is being lost, or a match is off the air.
const FAILURES: [&str; 3] = ["not_recording", "disk_unfit", "stream_failed"];

/// A code that this release does not know is a warning like any other.
pub fn check(check: Check, status: &Status) -> Finding {
    let Some(codes) = &status.warnings else {
        return check.skip("its release does not make them public");
    };
    let codes = Vec::from_iter(codes.iter().map(String::as_str).filter(|it| !PROBED.contains(it)));
    let detail = format!("it warns of {}", codes.join(", "));
    match codes.iter().any(|it| FAILURES.contains(it)) {
        true => check.fail(detail, REMEDY),
        false if codes.is_empty() => check.ok("it warns of nothing more"),
        false => check.warn(detail, REMEDY),
    }
}

#[cfg(test)]
mod tests {
    use super::super::finding::Outcome;
    use super::*;

    #[test]
    fn an_origin_that_is_live_but_not_recording_fails_and_any_other_warning_counts() {
        let outcome = |codes: &[&str]| {
            let status = serde_json::json!({
                "state": "live", "stream": "", "ready": true, "hears_partner": true, "version": "",
                "warnings": codes,
            });
            check(Check("origin", "warnings"), &serde_json::from_value(status).unwrap()).outcome
        };
        assert_eq!(outcome(&[]), Outcome::Ok);
        assert_eq!(outcome(&["disk_filling", "not_recording"]), Outcome::Failed);
        assert_eq!(outcome(&["settings_differ"]), Outcome::Warning);
        assert_eq!(outcome(&["of_a_later_release"]), Outcome::Warning);
    }
}
