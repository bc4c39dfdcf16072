use rustix::fs::makedev;

use super::*;

const BTRFS: u32 = 0x9123_683e;
const ZFS: u32 = 0x2fc1_2fc1;

#[test]
fn a_mount_that_claims_a_block_devices_file_system_is_believed_unless_its_device_is_anonymous() {
    for kind in ON_A_DEVICE {
        assert_eq!(unless_borrowed(kind, || Some(makedev(0, 300))), None);
        for device in [Some(makedev(8, 0)), Some(makedev(259, 1)), None] {
            assert_eq!(unless_borrowed(kind, || device), Some(kind));
        }
    }
}

#[test]
fn a_local_file_system_whose_device_is_always_anonymous_is_believed() {
    for kind in [BTRFS, ZFS, TMPFS, OVERLAY] {
        assert_eq!(unless_borrowed(kind, || Some(makedev(0, 300))), Some(kind));
    }
}
