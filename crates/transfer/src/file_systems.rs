//! The kinds of file system about which more is known than POSIX says.

use std::os::fd::AsFd;

/// ext4, XFS and btrfs.
const STRICT: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
const TMPFS: u32 = 0x0102_1994;
const OVERLAY: u32 = 0x794c_7630;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FileSystem {
    /// A writer who comes later does move a file's times, and a map counts as a writer.
    Strict,
    Tmpfs,
    Overlay,
    /// Other hosts may share it.
    Other,
}

impl FileSystem {
    pub fn of(file: impl AsFd) -> Self {
        match rustix::fs::fstatfs(file).map(|system| system.f_type as u32) {
            Ok(kind) if STRICT.contains(&kind) => Self::Strict,
            Ok(TMPFS) => Self::Tmpfs,
            Ok(OVERLAY) => Self::Overlay,
            _ => Self::Other,
        }
    }
}
