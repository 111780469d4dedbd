//! How many viewers a core carries when they share processes.
//!
//! The cost is that of the whole run: the emulated links, the origin and the orchestrator are in it.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::Fallible;

/// The origin carries a twentieth, so the mean viewer forwards about what it receives.
const SCENARIO: &str = r#"
duration_s = 40
stream = { bitrate_kbps = 2000 }
origin = { cap_kbps = 30_000, region = "here" }
network = { loss = 0.05, jitter_ms = 10, regions = ["here"], rtt_ms = [[60]] }
viewers = [{ name = "all", count = 300, join_s = [0, 4], upload_kbps = [1000, 20_000] }]
"#;
const VIEWER_SECONDS: f64 = 300.0 * (40.0 - 2.0);

pub fn measure() -> Fallible {
    let folder = tempfile::tempdir()?;
    fs::write(folder.path().join("packed.toml"), SCENARIO)?;
    Command::new(env!("CARGO_BIN_EXE_swarmcast-lab"))
        .args("run packed.toml --viewers-per-process 100 --report report.json".split(' '))
        .current_dir(&folder)
        .stdout(Stdio::null())
        .status()?;
    let report: Value = serde_json::from_slice(&fs::read(folder.path().join("report.json"))?)?;
    let figure = |pointer| report.pointer(pointer).and_then(Value::as_f64).unwrap_or(f64::NAN);
    println!(
        "packed:  {:.0} viewers a core, with served {:.4} and {:.1}% of packets late (target: 150)",
        VIEWER_SECONDS / figure("/run/cpu_s"),
        figure("/served"),
        100.0 * figure("/run/load/late_packet_share"),
    );
    Ok(())
}
