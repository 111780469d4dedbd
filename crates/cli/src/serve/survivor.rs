//! `DIR/survivor`: a server's note that it has outlived the other one. Its catalogue is then the
//! latest, so it may start again without asking. See journal 1231.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const NAME: &str = "survivor";

pub struct SurvivorNote {
    data: PathBuf,
}

/// What differs in any copy of a file, so that a note which comes back from a backup does not count.
fn identity(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(format!("{} {}\n", metadata.ino(), born.unwrap_or_default().as_nanos()))
}

impl SurvivorNote {
    pub fn in_folder(data: &Path) -> Self {
        Self { data: data.into() }
    }

    pub fn is_set(&self) -> bool {
        let read = |file: File| Ok(identity(&file)? == io::read_to_string(file)?);
        File::open(self.data.join(NAME)).and_then(read).unwrap_or(false)
    }

    pub fn set(&self) -> io::Result<()> {
        if self.is_set() {
            return Ok(());
        }
        let mut file = File::create(self.data.join(NAME))?;
        file.write_all(identity(&file)?.as_bytes())?;
        file.sync_all()?;
        File::open(&self.data)?.sync_all()
    }

    pub fn clear(&self) -> io::Result<()> {
        match fs::remove_file(self.data.join(NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.and_then(|()| File::open(&self.data)?.sync_all()),
        }
    }
}
