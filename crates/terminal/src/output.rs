//! Opening the files that a command is told to write.

use std::fs::{self, File, TryLockError};
use std::io::{self, IsTerminal, Write};
#[cfg(unix)]
use std::os::fd::AsFd;
#[cfg(windows)]
use std::os::windows::io::AsHandle;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use swarmcast_media::{Container, Format};

/// A file that discards what is written to it.
pub const NOWHERE: &str = if cfg!(windows) { "NUL" } else { "/dev/null" };
/// As many as Linux follows, since links can form a ring.
const MAX_LINKS: usize = 40;

/// Opens an `--output`, which must not be a screen.
pub fn open(path: &Path) -> Result<File> {
    let file = match path.to_str() {
        Some(NOWHERE) => File::options().write(true).open(NOWHERE)?,
        _ => create(path, "--output")?,
    };
    ensure!(!file.is_terminal(), "the output is a terminal; add `> FILE.ts`, or use --player");
    Ok(file)
}

/// Creates the file that `flag` names. One that is there already is kept under another name.
pub fn create(path: &Path, flag: &str) -> Result<File> {
    let file = if path == Path::new("-") {
        standard_output()
    } else if is_descriptor(path) {
        // Linux opens it anew, and would empty a file that the caller had opened with `>>`.
        File::options().create(true).append(true).open(path)
    } else {
        claim(path)
    };
    file.map_err(|error| anyhow!("cannot write {}: {error}; check {flag}", path.display()))
}

/// The name of a recording's `nth` file, counting from 1. After `match.mp4` comes `match-2.mp4`.
pub fn numbered(asked: &Path, nth: usize, container: Container) -> PathBuf {
    let mut name = asked.file_stem().unwrap_or_default().to_owned();
    name.push(format!("-{nth}.{}", if container == Container::Mp4 { "mp4" } else { "ts" }));
    if nth == 1 { asked.into() } else { asked.with_file_name(name) }
}

fn standard_output() -> io::Result<File> {
    #[cfg(unix)]
    return Ok(io::stdout().as_fd().try_clone_to_owned()?.into());
    #[cfg(windows)]
    return Ok(io::stdout().as_handle().try_clone_to_owned()?.into());
}

/// Opens `path` as an empty file that no other viewer is writing. It never truncates one.
fn claim(path: &Path) -> io::Result<File> {
    let mut permissions = None;
    loop {
        // A file that has been made read-only is refused.
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        if !file.metadata()?.is_file() {
            return Ok(file);
        }
        if mark_in_use(&file) && file.metadata()?.len() == 0 {
            // Some disks have no modes.
            let _ = permissions.map(|it| file.set_permissions(it));
            return Ok(file);
        }
        permissions = Some(file.metadata()?.permissions());
        drop(file);
        match set_aside(path) {
            // Another viewer has just done so.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            outcome => outcome?,
        }
    }
}

/// Keeps `export` and other viewers from a file that is being written. Returns `false` if one of
/// them has it. On Windows, which has no `export`, a lock would also keep players from reading it.
fn mark_in_use(file: &File) -> bool {
    // Some disks have no locks.
    cfg!(windows) || !matches!(file.try_lock(), Err(TryLockError::WouldBlock))
}

/// Whether two names lead to one file or pipe. Unless they are equal, it must exist.
pub fn is_same_place(one: &Path, other: &Path) -> bool {
    #[cfg(unix)]
    let identity = |path: &Path| {
        use std::os::unix::fs::{FileTypeExt, MetadataExt};
        let is_stdout = path == Path::new("-");
        let file = if is_stdout { standard_output().ok()?.metadata() } else { path.metadata() };
        file.ok().filter(|it| !it.file_type().is_char_device()).map(|it| (it.dev(), it.ino()))
    };
    #[cfg(windows)]
    let identity = |path: &Path| path.canonicalize().ok();
    one != Path::new(NOWHERE)
        && (one == other || identity(one).is_some_and(|it| Some(it) == identity(other)))
}

/// Whether `path` stands for something that the program's caller has opened.
pub fn is_descriptor(path: &Path) -> bool {
    let names = ["-", "/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"];
    let is_named = |path: &Path| names.iter().any(|it| path.starts_with(it));
    // The folder may be reached by a link too, or by a relative path.
    let in_real_folder = |path: &Path| {
        let path = std::path::absolute(path).ok()?;
        Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
    };
    follow_links(path)
        .any(|it| is_named(&it) || in_real_folder(&it).is_some_and(|it| is_named(&it)))
}

/// `path`, and then each name that a symbolic link leads on to. The last need not exist.
pub fn follow_links(path: &Path) -> impl Iterator<Item = PathBuf> {
    let next = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    std::iter::successors(Some(path.into()), next).take(MAX_LINKS + 1)
}

/// Renames `match.ts` to the first of `match.ts.1`, `match.ts.2` and so on that is free, since
/// what a viewer recorded before it was restarted cannot be fetched again.
fn set_aside(path: &Path) -> io::Result<()> {
    let old = if path.is_symlink() { path.canonicalize()? } else { path.into() };
    let numbered = |number: u32| {
        let mut name = old.clone().into_os_string();
        name.push(format!(".{number}"));
        PathBuf::from(name)
    };
    // The name is taken first, since a rename would replace what another viewer has just put there.
    let take = |name: PathBuf| match File::create_new(&name) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => None,
        taken => Some(taken.map(|_| name)),
    };
    let rename = |free: PathBuf| {
        fs::rename(&old, &free).inspect_err(|_| _ = fs::remove_file(&free)).map(|()| free)
    };
    let free = (1..).map(numbered).find_map(take).expect("the numbers do not end");
    let free = free.and_then(rename).map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("it is in use or not empty, and cannot be renamed: {error}"),
        )
    })?;
    let _ = writeln!(io::stderr(), "What was in {} is now in {}.", path.display(), free.display());
    Ok(())
}

/// `--format`: what to make of a stream that the swarm carries as CMAF.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum FormatChoice {
    /// MPEG-TS, in which players can follow a change of quality or encoder
    Ts,
    /// The fragmented MP4 that the origin signed. An export closes the jumps in its timestamps
    Mp4,
}

/// With no choice made, a file's name decides.
pub fn format(choice: Option<FormatChoice>, path: &Path) -> Format {
    match choice {
        Some(FormatChoice::Mp4) => Format::Mp4,
        None if path.extension().is_some_and(|it| it == "mp4") => Format::Mp4,
        _ => Format::Ts,
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn two_viewers_never_share_a_file_though_neither_has_written_yet() {
        let folder = tempfile::tempdir().unwrap();
        let [path, aside] = ["match.ts", "match.ts.1"].map(|it| folder.path().join(it));
        let [mut first, mut second] = [(); 2].map(|()| open(&path).unwrap());
        first.write_all(b"first").and_then(|()| second.write_all(b"second")).unwrap();
        assert_eq!([&aside, &path].map(|it| fs::read_to_string(it).unwrap()), ["first", "second"]);
        let link = folder.path().join("link");
        fs::hard_link(&path, &link).unwrap();
        assert!(is_same_place(&path, &link) && !is_same_place(&path, &aside));
    }
}
