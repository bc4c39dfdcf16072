//! Paths that are used again after the working directory may have changed.

use std::io;
use std::path::{Component, Path, PathBuf};

/// The absolute form of `path`. For `../data` it does not lead through the working directory, which may go while that stays.
pub fn lasting_path(path: &Path) -> io::Result<PathBuf> {
    let mut whole = if path.is_relative() { std::env::current_dir()? } else { PathBuf::new() };
    let mut parts = path.components().filter(|part| *part != Component::CurDir).peekable();
    while parts.next_if_eq(&Component::ParentDir).is_some() {
        whole.pop();
    }
    whole.extend(parts);
    Ok(whole)
}
