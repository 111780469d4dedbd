//! How much of the core's log the page has asked for.

use swarmcast_proto::diagnostics::Diagnostic;
use wasm_bindgen::prelude::wasm_bindgen;

use crate::Host;

/// The levels are those of a native viewer's log.
#[wasm_bindgen]
#[derive(Clone, Copy)]
pub enum DiagnosticLevel {
    /// Nothing is formatted or passed on.
    Off = "off",
    /// Every decision.
    Debug = "debug",
    /// Each dropped packet too.
    Trace = "trace",
}

impl DiagnosticLevel {
    /// Passes `event` to the page, if this level includes it.
    pub(crate) fn report(self, event: &Diagnostic, host: &Host) {
        let is_wanted = match self {
            Self::Off | Self::__Invalid => false,
            Self::Debug => !event.is_per_packet(),
            Self::Trace => true,
        };
        if is_wanted {
            host.diagnostic(event.name(), &format!("{event:?}"));
        }
    }
}
