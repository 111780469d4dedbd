//! The `swarmcast` command.

fn main() -> std::process::ExitCode {
    swarmcast_cli::run(std::env::args_os().collect())
}
