//! The one error of this crate: something is wrong with a file, and here is where.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// A file could not be read, understood or written.
#[derive(Debug, thiserror::Error)]
#[error("{}{}: {problem}", path.display(), line.map(|line| format!(":{line}")).unwrap_or_default())]
pub struct FileError {
    /// The file at fault.
    pub path: PathBuf,
    /// The line, counted from 1, unless the problem is with the file as a whole.
    pub line: Option<u64>,
    /// What is wrong.
    pub problem: String,
}

impl FileError {
    /// The exit code of a command that was given bad input.
    pub const EXIT_CODE: u8 = 2;

    pub(crate) fn new(path: &Path, problem: impl Display) -> Self {
        Self { path: path.to_owned(), line: None, problem: problem.to_string() }
    }

    pub(crate) fn at(path: &Path, line: u64, problem: impl Display) -> Self {
        Self { line: Some(line), ..Self::new(path, problem) }
    }

    pub(crate) fn in_json(path: &Path, error: &serde_json::Error) -> Self {
        Self::at(path, error.line().max(1) as u64, error)
    }
}
