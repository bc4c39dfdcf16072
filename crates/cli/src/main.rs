//! The `lanebreak` command without the lab.

fn main() -> std::process::ExitCode {
    lanebreak_cli::start::<lanebreak_cli::Command>().run()
}
