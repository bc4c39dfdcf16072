//! Whether this kernel sees every user of a file. No protocol depends on the answer. A yes only saves work: a name
//! need not be looked up again, a resume need not copy its draft, and a leased source need not be read twice.

use std::os::fd::AsFd;

use rustix::fs::{fcntl_get_seals, fstat, major};

/// A network file system's device is anonymous, whatever type it reports. So are those of btrfs, ZFS and overlays.
pub(crate) fn is_on_a_block_device(file: impl AsFd) -> bool {
    fstat(file).is_ok_and(|facts| major(facts.st_dev) != 0)
}

/// For a regular file. Only those in this kernel's shared memory have seals.
pub(crate) fn is_local(file: impl AsFd) -> bool {
    is_on_a_block_device(&file) || fcntl_get_seals(&file).is_ok()
}
