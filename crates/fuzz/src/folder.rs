//! What `verify`, `export` and `report` read in a data folder, besides the log.

use std::ffi::OsString;
use std::fs;

use crate::log::{RUNS, SEGMENTS, frame, write_segments};

const SEPARATOR: &[u8] = b"\n-=-\n";

fn parts(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let end = input.windows(SEPARATOR.len()).position(|it| it == SEPARATOR)?;
        Some(&input.split_off(..end + SEPARATOR.len())?[..end])
    })
}

/// The input is the bill, the bits to flip in a cover, and records of the saved input, each with
/// [`SEPARATOR`] after it. All get the right checksums. No command may panic or stall on them.
pub fn folder(input: &[u8]) {
    let (root, mut parts) = (tempfile::tempdir().unwrap(), parts(input));
    let (data, output) = (root.path().join("data"), root.path().join("export"));
    fs::create_dir_all(data.join("input")).unwrap();
    write_segments(&data, &SEGMENTS);
    let write = |name: &str, bytes: &[u8]| fs::write(data.join(name), bytes).unwrap();
    write("link", format!("swarmcast://{}@a:1", hex::encode(crate::key().stream().0)).as_bytes());
    write("bill.json", parts.next().unwrap_or_default());

    let run = RUNS[1][0].id().epoch;
    let mut cover = [run.count, run.nonce, 1, 2, 0, 1, 0, 0].map(u64::to_le_bytes).concat();
    cover.iter_mut().zip(parts.next().unwrap_or_default()).for_each(|(byte, mask)| *byte ^= mask);
    write(&format!("input/000000000000-{:016x}.cover", run.nonce), &frame(&cover));
    write("input/000000000000.rec", &Vec::from_iter(parts.flat_map(frame)));

    for command in
        ["report", "verify", "export --raw", "export --format=mp4", "export --from=0s --for=1min"]
    {
        let mut words = Vec::from_iter(command.split(' ').map(OsString::from));
        if command.starts_with("export") {
            words.extend(["--output".into(), output.clone().into()]);
        }
        swarmcast_cli::run([vec!["swarmcast".into()], words, vec![data.clone().into()]].concat());
        let _ = fs::remove_file(&output);
    }
}
