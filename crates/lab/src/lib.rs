//! Scenarios, the simulator, the real-socket runner, checkers and reports.
