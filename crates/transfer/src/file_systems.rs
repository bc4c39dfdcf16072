//! The kinds of file system about which more is known than POSIX says.

use std::os::fd::AsFd;

use rustix::fs::{Dev, fstat, fstatfs, major};

/// ext4, XFS and btrfs.
const STRICT: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
const TMPFS: u32 = 0x0102_1994;
const OVERLAY: u32 = 0x794c_7630;
/// ZFS, f2fs, bcachefs, ramfs, FAT and exFAT.
const OTHER_LOCAL: [u32; 6] = [0x2fc1_2fc1, 0xf2f5_2010, 0xca45_1a4e, 0x8584_58f6, 0x4d44, 0x2011_bab0];
/// ext4, XFS, f2fs, FAT and exFAT, whose files have the number of their block device.
const ON_A_DEVICE: [u32; 5] = [0xef53, 0x5846_5342, 0xf2f5_2010, 0x4d44, 0x2011_bab0];

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FileSystem {
    /// A writer who comes later does move a file's times, and a map counts as a writer.
    Strict,
    Tmpfs,
    Overlay,
    /// Other hosts [may share it](may_be_shared).
    Other,
}

impl FileSystem {
    pub fn of(file: impl AsFd) -> Self {
        match kind_of(file) {
            Some(kind) if STRICT.contains(&kind) => Self::Strict,
            Some(TMPFS) => Self::Tmpfs,
            Some(OVERLAY) => Self::Overlay,
            _ => Self::Other,
        }
    }
}

/// Whether its names and locks may be those of a client of a network file system.
pub(crate) fn may_be_shared(file: impl AsFd) -> bool {
    let is_local =
        |kind| STRICT.iter().chain(&[TMPFS, OVERLAY]).chain(&OTHER_LOCAL).any(|local| *local == kind);
    !kind_of(file).is_some_and(is_local)
}

fn kind_of(file: impl AsFd) -> Option<u32> {
    let kind = fstatfs(&file).ok()?.f_type as u32;
    unless_borrowed(kind, || Some(fstat(&file).ok()?.st_dev))
}

/// A 9P mount reports the kind that its server has, but its device is anonymous: the major number is 0.
fn unless_borrowed(kind: u32, device: impl FnOnce() -> Option<Dev>) -> Option<u32> {
    let is_borrowed = ON_A_DEVICE.contains(&kind) && device().map(major) == Some(0);
    (!is_borrowed).then_some(kind)
}

#[cfg(test)]
#[path = "file_systems_tests.rs"]
mod tests;
