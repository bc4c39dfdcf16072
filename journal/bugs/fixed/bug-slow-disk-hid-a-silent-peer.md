# A transfer whose own disk was slow did not notice that its peer had gone

Found as: W16

## How it showed

A pull to a frozen file system neither failed when its server died, nor ended when it was cancelled.

## Cause

One thread read or wrote the file, and between those minded the peer and the application.

## Fix

A transfer to or from a file has a second thread, which takes over the ping while the first is at the disk. If the disk holds that one for
over 0.1 s, the second gives the result, and the first does nothing more when it comes back. In a pull's last sync the peer is not watched, since that
needs no peer.

## Test

`a_pull_whose_own_disk_hangs_notices_silence_and_can_be_cancelled_and_resumed` in `crates/transfer/tests/transfers/disks.rs`, which needs
root and a loop device:

    cargo test -p lanebreak-transfer --test transfers own_disk

## Cost

One more thread for each transfer to or from a file, which wakes 40 times a second. Not measured.

## Review

An independent review read each place where a thread that comes back late goes on, and found none from which it can commit. It did find that
a pull which was cancelled in a last sync that hung gave no result until the disk let go. The second thread now watches that sync too, for a
cancellation alone, and gives the result only if the commit can still be withdrawn.
`a_pull_that_is_cancelled_in_a_last_sync_that_hangs_ends_and_can_be_resumed` in `crates/transfer/src/disk/file_draft_tests.rs` failed before that.

A second review attacked that. It cancelled and resumed a pull over and over during the hung sync, began a second pull to that path, with the
draft deleted or not, and let the sync succeed or fail. The late thread neither renamed nor touched the other's draft:
`a_cancelled_pull_that_comes_back_late_from_its_last_sync_spoils_no_later_pull`, in the same file. In 60 races of a cancellation with the end
of a sync, 26 pulls succeeded and 34 were cancelled, and the file always agreed with the result.
