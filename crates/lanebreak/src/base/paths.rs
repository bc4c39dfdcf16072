//! Paths that are used again after the working directory may have changed.

use std::io;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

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

/// Reads a file that is followed.
pub fn read_afresh(path: &Path) -> io::Result<Vec<u8>> {
    refresh_folders(path);
    lanebreak_udp::read_without_descriptors(path).map(from_utf16)
}

/// The metadata of a file that is followed.
#[cfg(feature = "tls")]
pub fn metadata_afresh(path: &Path) -> io::Result<std::fs::Metadata> {
    refresh_folders(path);
    statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS)?;
    path.metadata()
}

/// An NFS client remembers where a name leads for up to a minute, unless it learns that the folder has changed. So this asks the
/// server about each folder on the way.
fn refresh_folders(path: &Path) {
    let real = path.canonicalize().ok().filter(|real| real != path);
    for folder in real.as_deref().into_iter().chain([path]).flat_map(folders_on_its_mount) {
        // If this fails, the read tells why.
        _ = statx(CWD, folder, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
    }
}

/// The folders above `path` on its own file system. The server of one that it is only mounted on may be down.
fn folders_on_its_mount(path: &Path) -> impl Iterator<Item = &Path> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
    let device = move |path: &Path| {
        statx(CWD, path, flags, StatxFlags::empty()).ok().map(|it| (it.stx_dev_major, it.stx_dev_minor))
    };
    let own = path.ancestors().find_map(device);
    path.ancestors().skip(1).filter(move |folder| device(folder) == own)
}

/// Notepad and PowerShell can save a text as UTF-16, which a byte-order mark then shows. Other bytes stay as they are.
fn from_utf16(bytes: Vec<u8>) -> Vec<u8> {
    let unit = match bytes[..] {
        [0xff, 0xfe, ..] => u16::from_le_bytes,
        [0xfe, 0xff, ..] => u16::from_be_bytes,
        _ => return bytes,
    };
    String::from_utf16_lossy(&Vec::from_iter(bytes[2..].as_chunks().0.iter().copied().map(unit))).into()
}
