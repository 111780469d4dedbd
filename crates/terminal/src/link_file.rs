//! `DIR/link`, the one line that a broadcaster hands out.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use swarmcast_proto::StreamUrl;

use crate::text_file;

const NAME: &str = "link";

/// Reads a command's `LINK`: the link itself, or a file that holds it.
pub fn parse(text: &str) -> Result<StreamUrl, String> {
    let from_file = Path::new(text).is_file().then(|| text_file::read(text)).transpose();
    let from_file = from_file.map_err(|error| format!("cannot read that file: {error}"))?;
    from_file.as_deref().unwrap_or(text).parse().map_err(|error| format!("{error}"))
}

/// The same for a command that needs one stream's link.
pub fn parse_stream(text: &str) -> Result<StreamUrl, String> {
    let link = Some(parse(text)?).filter(|link| !link.is_of_server());
    Ok(link.ok_or("it is a whole server's link; `swarmcast stream list NAME` prints a stream's")?)
}

/// The link as one word for a shell.
pub fn quoted(link: &StreamUrl) -> String {
    let link = link.to_string();
    let is_plain = link.chars().all(|c| c.is_ascii_alphanumeric() || "-._:/@,".contains(c));
    if is_plain { link } else { format!("'{link}'") }
}

/// Where an origin's data folder has its link.
pub fn path(data: &Path) -> PathBuf {
    data.join(NAME)
}

/// The link in an origin's data folder.
pub fn read(data: &Path) -> Result<StreamUrl> {
    let path = path(data);
    let text = text_file::read(&path).map_err(|error| {
        anyhow!("cannot read {}: {error}; name an origin's --data folder", path.display())
    })?;
    text.parse().map_err(|error| anyhow!("{} is damaged: {error}", path.display()))
}

/// Replaces the link in one step, so that a script waiting for it never reads half.
pub fn write(data: &Path, link: &StreamUrl) -> Result<()> {
    let (path, draft) = (path(data), data.join("link.new"));
    let replace = || -> io::Result<()> {
        let mut file = File::create(&draft)?;
        // A server's own link lists its unlisted streams.
        #[cfg(unix)]
        if link.is_of_server() {
            file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        }
        writeln!(file, "{link}")?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(data)?.sync_all()
    };
    replace().map_err(|error| {
        anyhow!(
            "cannot write {}: {error}; check the folder's space and permissions",
            path.display()
        )
    })
}
