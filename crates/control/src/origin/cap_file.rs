//! `DIR/cap.toml`, the cap that is in force, which `swarmcast-limit-replies` follows. The config file
//! will not do for that, since it may hold a cap that the origin has refused.

use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::{fs, thread};

use swarmcast_proto::Rate;

pub struct CapFile(Sender<Rate>);

impl CapFile {
    /// Writes it at once. Later caps are written on a thread of its own, because a disk can stall.
    pub fn start(data: &Path, cap: Rate) -> Self {
        let (path, (sender, caps)) = (data.join("cap.toml"), mpsc::channel());
        write(&path, cap);
        thread::spawn(move || caps.iter().for_each(|cap| write(&path, cap)));
        Self(sender)
    }

    pub fn set(&self, cap: Rate) {
        let _ = self.0.send(cap);
    }
}

fn write(path: &Path, cap: Rate) {
    let kbit = cap.as_bytes_per_sec() as f64 / 125.0;
    let text = format!(
        "# The origin writes this. Edits change nothing.\n[origin]\ncap = \"{kbit}kbit\"\n"
    );
    if let Err(error) = fs::write(path, text) {
        tracing::warn!("The kernel's limit cannot follow the cap: {}: {error}", path.display());
    }
}
