//! Paths that are used again after the working directory may have changed.

use std::io;
use std::path::{Component, Path, PathBuf};

use crate::base::name_cache::look_up_again;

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

/// Reads a file that is followed, with all that other hosts have done to it and to its path.
pub fn read_afresh(path: &Path) -> io::Result<Vec<u8>> {
    look_up_again(path);
    lanebreak_udp::read_without_descriptors(path).map(from_utf16)
}

/// The metadata of a file that is followed.
#[cfg(feature = "tls")]
pub fn metadata_afresh(path: &Path) -> io::Result<std::fs::Metadata> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    look_up_again(path);
    statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS)?;
    path.metadata()
}

/// Notepad and PowerShell can save a text as UTF-16, which a byte-order mark then shows. Other bytes stay as they are.
pub(crate) fn from_utf16(bytes: Vec<u8>) -> Vec<u8> {
    let unit = match bytes[..] {
        [0xff, 0xfe, ..] => u16::from_le_bytes,
        [0xfe, 0xff, ..] => u16::from_be_bytes,
        _ => return bytes,
    };
    String::from_utf16_lossy(&Vec::from_iter(bytes[2..].as_chunks().0.iter().copied().map(unit))).into()
}
