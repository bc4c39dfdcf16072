//! The `lanebreak` command, for `__main__.py`.

use std::ffi::OsString;
use std::io::Write;
use std::process::ExitCode;

use pyo3::prelude::*;

/// Runs the command to its end, and gives its exit code. It takes over the process's signals and may exit it.
#[pyfunction]
pub fn run_command(py: Python<'_>, arguments: Vec<OsString>) -> u8 {
    py.detach(|| {
        let line = ["lanebreak".into()].into_iter().chain(arguments);
        let code = lanebreak_cli::start_with::<lanebreak_cli::Command>(line).run();
        // Nobody else flushes it in a process whose `main` is not Rust's.
        let _ = std::io::stdout().flush();
        (0..=u8::MAX).find(|&number| ExitCode::from(number) == code).unwrap_or(1)
    })
}
