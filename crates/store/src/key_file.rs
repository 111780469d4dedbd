//! The origin's secret key on disk: 64 hexadecimal digits that only their owner can read.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use swarmcast_proto::SigningKey;
use tempfile::NamedTempFile;

use crate::fresh_seed;

/// Why a key file cannot be used. No message quotes its contents.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// It cannot be read or written.
    #[error("cannot use the key file {0}: {1}; check the path and its permissions")]
    Io(PathBuf, io::Error),
    /// It holds something else.
    #[error(
        "{0} is not a key file, which holds 64 hexadecimal digits; \
         restore it, or choose another data folder and key for a new stream"
    )]
    Malformed(PathBuf),
    /// Others have access to it.
    #[error("the key file {0} is open to other users; run: chmod 600 {0}")]
    Exposed(PathBuf),
}

/// The key in `path`, or `None` if there is no such file.
pub fn load(path: &Path) -> Result<Option<SigningKey>, KeyError> {
    let io = |error| KeyError::Io(path.to_owned(), error);
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.map_err(io)?,
    };
    let mut text = Vec::new();
    (&file).take(1024).read_to_end(&mut text).map_err(io)?;
    let secret = hex::FromHex::from_hex(swarmcast_node::text_file::decode(&text).map_err(io)?)
        .map_err(|_| KeyError::Malformed(path.to_owned()))?;
    if file.metadata().map_err(io)?.permissions().mode() & 0o077 != 0 {
        return Err(KeyError::Exposed(path.to_owned()));
    }
    Ok(Some(SigningKey::from_bytes(&secret)))
}

/// Makes a new key. The file appears whole and durable or not at all, and never replaces another.
pub fn create(path: &Path) -> Result<SigningKey, KeyError> {
    store(path, fresh_seed().map_err(|error| KeyError::Io(path.to_owned(), error))?)
}

/// The same for the key that has this `secret`.
pub fn store(path: &Path, secret: [u8; 32]) -> Result<SigningKey, KeyError> {
    let write = || {
        let path = std::path::absolute(path)?;
        let folder = path.parent().ok_or(ErrorKind::IsADirectory)?;
        let folder_handle = File::open(folder)?;
        // Temporary files are born private.
        let mut file = NamedTempFile::new_in(folder)?;
        writeln!(file, "{}", hex::encode(secret))?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path)?;
        folder_handle.sync_all()?;
        Ok(SigningKey::from_bytes(&secret))
    };
    write().map_err(|error| KeyError::Io(path.to_owned(), error))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};

    use super::*;

    #[test]
    fn a_new_key_is_private_loads_again_and_is_never_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        assert!(load(&path).unwrap().is_none());
        let stream = create(&path).unwrap().stream();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(create(&path).is_err());
        assert_eq!(load(&path).unwrap().unwrap().stream(), stream);
    }

    #[test]
    fn an_exposed_or_damaged_key_is_refused_without_being_quoted() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        create(&path).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        assert!(matches!(load(&path), Err(KeyError::Exposed(_))));

        let most_of_it = fs::read_to_string(&path).unwrap()[..62].to_owned();
        fs::write(&path, &most_of_it).unwrap();
        let error = load(&path).unwrap_err();
        assert!(matches!(error, KeyError::Malformed(_)));
        assert!(!format!("{error} {error:?}").contains(&most_of_it[..16]));
    }
}
