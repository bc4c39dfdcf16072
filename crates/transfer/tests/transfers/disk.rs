//! A file system of a test's own. It needs root, and a loop device.

use std::path::PathBuf;
use std::process::Command;

use lanebreak_test_support::skip;
use tempfile::TempDir;

/// Only the first 32 MiB, with the metadata and the journal, have room in the pool.
pub const THIN: &str = "truncate -s 128M pool/image \
    && mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 pool/image \
    && fallocate -p -o 32M -l 96M pool/image && fallocate -l 32M pool/image \
    && ! cat /dev/zero > pool/filler";

/// An ext4 in an image, which lies in a pool of memory.
pub struct Disk(pub TempDir);

impl Disk {
    /// `make` writes `pool/image`.
    pub fn new(make: &str) -> Option<Self> {
        let disk = Self(TempDir::new().unwrap());
        let is_made = disk.run(&format!(
            "mkdir pool disk && mount -t tmpfs -o size=132m pool pool && {make} && mount -o loop pool/image disk"
        ));
        if !is_made {
            skip("it needs mkfs.ext4 and a loop device");
        }
        is_made.then_some(disk)
    }

    pub fn run(&self, line: &str) -> bool {
        Command::new("sh").args(["-c", line]).current_dir(&self.0).output().unwrap().status.success()
    }

    pub fn path(&self) -> PathBuf {
        self.0.path().join("disk")
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.run("umount -l disk; umount -l pool");
    }
}
