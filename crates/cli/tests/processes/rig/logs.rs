//! What a test's processes said. A test that fails keeps it all, and prints the end of each file.
//!
//! The files outlive their processes, since the one that explains a failure may be long gone.

use std::cell::OnceCell;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Once};
use std::{panic, thread};

const TAIL_LINES: usize = 12;
const LINE_CHARS: usize = 300;

thread_local! {
    /// Each test has a thread of its own, which is named after it.
    static FOLDER: OnceCell<Arc<Folder>> = const { OnceCell::new() };
}

struct Folder {
    path: PathBuf,
    files: AtomicUsize,
    is_kept: AtomicBool,
    stolen_ms_before: u64,
}

/// The processor time that a virtual machine's host has taken from it, on all cores. Only Linux says.
fn stolen_ms() -> u64 {
    const COLUMN: usize = 8;
    const TICK_MS: u64 = 10;
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    stat.split_whitespace().nth(COLUMN).and_then(|it| it.parse().ok()).unwrap_or(0) * TICK_MS
}

impl Folder {
    fn create() -> Arc<Self> {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let report = panic::take_hook();
            panic::set_hook(Box::new(move |failure| {
                report(failure);
                let _ = FOLDER.try_with(|folder| folder.get().map(|folder| folder.keep()));
            }));
        });
        let parent = Path::new(env!("CARGO_TARGET_TMPDIR")).join("logs");
        fs::create_dir_all(&parent).unwrap();
        let test = thread::current().name().unwrap_or("thread").replace("::", "-");
        let path = tempfile::TempDir::with_prefix_in(format!("{test}-"), parent).unwrap().keep();
        Arc::new(Self {
            path,
            files: 0.into(),
            is_kept: false.into(),
            stolen_ms_before: stolen_ms(),
        })
    }

    fn keep(&self) {
        if self.is_kept.swap(true, Ordering::Relaxed) {
            return;
        }
        let stolen_ms = stolen_ms().saturating_sub(self.stolen_ms_before);
        eprintln!("--- The host stole {stolen_ms} ms of processor time during this test");
        let entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        let mut files: Vec<_> = entries.map(|entry| entry.path()).collect();
        files.sort();
        for file in files {
            let bytes = fs::read(&file).unwrap_or_default();
            let text = String::from_utf8_lossy(&bytes);
            let lines: Vec<_> = text.lines().collect();
            eprintln!("--- {}", file.file_name().unwrap_or_default().display());
            for line in &lines[lines.len().saturating_sub(TAIL_LINES)..] {
                eprintln!("{line:.LINE_CHARS$}");
            }
        }
        eprintln!("--- The whole logs are kept in {}", self.path.display());
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            let _ = fs::remove_dir_all(&self.path);
        }
    }
}

/// One file among the current test's logs.
pub struct Log {
    folder: Arc<Folder>,
    path: PathBuf,
}

impl Log {
    /// Returns the file too, which is empty. Names are numbered in the order that they are made.
    pub fn create(name: &str) -> (Self, File) {
        let folder = FOLDER.with(|folder| folder.get_or_init(Folder::create).clone());
        let number = folder.files.fetch_add(1, Ordering::Relaxed);
        let path = folder.path.join(format!("{number:02}-{name}"));
        let file = File::create(&path).unwrap();
        (Self { folder, path }, file)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Log {
    /// It may have been made on another thread than the one that fails.
    fn drop(&mut self) {
        if thread::panicking() {
            self.folder.keep();
        }
    }
}
