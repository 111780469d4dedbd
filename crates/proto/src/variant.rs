//! Rival designs, for the comparisons in the journal. Build with `SWARMCAST_VARIANT=name`.

/// Whether this build is the named rival.
pub(crate) fn is(name: &str) -> bool {
    option_env!("SWARMCAST_VARIANT") == Some(name)
}
