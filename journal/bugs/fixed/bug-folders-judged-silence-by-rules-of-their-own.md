# A folder's pull missed a dead server behind a hung disk, and called a slow one silent

Found as: an independent review, files-13, ops-9 and drafts-7 (design-3)

## How it showed

With its disk frozen, `pull_folder` had not ended ten seconds after its server's death. With each of the source's packets 0.82 s late, it raised `PeerSilent`. A file's pull did right in both cases.
With no second fault, a folder's copy took 3.1 to 3.5 s to notice its server's death.

## Cause

Folders had no [watchdog](bug-slow-disk-hid-a-silent-peer.md), and counted two `JOIN`s that took over 0.9 s each as silence. A push pinged only after its pieces had run out of time.

## Fix

Folders use the pings and the watchdog of files: a push while it hashes and sends, and a pull while it opens, fills, syncs and commits its draft. A `JOIN` has a call's whole time. A piece from any peer excuses the source.
The watchdog gives up on a disk after an hour. Hashing 3 TiB can take longer, so each step of such work renews that hour.

## Test

`a_pull_whose_own_disk_hangs_notices_silence_and_can_be_resumed` in `crates/transfer/tests/folders/outages.rs` failed without the fix. So did `a_folders_copy_notices_its_servers_death_as_soon_as_a_files_does`.
`a_source_whose_introductions_are_slow_is_not_silent` in `crates/transfer/tests/folders/peers.rs` failed without the fix.

## Cost

One more thread for each folder's transfer.
