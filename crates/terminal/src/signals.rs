//! Turns SIGINT and SIGTERM into a request to stop.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

/// Whether a signal has asked the program to stop.
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// The first signal sets the flag; a second ends the process at once.
    pub fn on_signals() -> io::Result<Self> {
        let asked = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            flag::register_conditional_default(signal, asked.clone())?;
            flag::register(signal, asked.clone())?;
        }
        // Unhandled, a limit on file size kills without a word. Handled, it fails the write.
        #[cfg(unix)]
        flag::register(signal_hook::consts::SIGXFSZ, Arc::default())?;
        Ok(Self(asked))
    }

    /// The same for a server. One that has no terminal to lose takes SIGHUP for the request to
    /// reload that it usually is, and carries on, since it follows its files anyway.
    #[cfg(unix)]
    pub fn for_server() -> io::Result<Self> {
        if std::fs::File::open("/dev/tty").is_err() {
            flag::register(signal_hook::consts::SIGHUP, Arc::default())?;
        }
        Self::on_signals()
    }

    /// Whether a signal has come.
    pub fn is_asked(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
