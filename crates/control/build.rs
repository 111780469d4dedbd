//! Builds in the player page from the folder that `SWARMCAST_PAGE` names, as `make dist` does.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-env-changed=SWARMCAST_PAGE");
    let mut files = Vec::new();
    if let Some(folder) = env::var_os("SWARMCAST_PAGE") {
        println!("cargo::rerun-if-changed={}", folder.display());
        for entry in fs::read_dir(folder)? {
            let (name, path) = entry.map(|it| (it.file_name(), it.path()))?;
            if path.is_file() {
                files.push(format!("({name:?}, include_bytes!({path:?}))"));
            }
        }
    }
    files.sort();
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    fs::write(out.join("page.rs"), format!("&[{}]", files.join(", ")))
}
