# A push landed in a folder that had been renamed, and replaced the file there

Found as: storage-2

## How it showed

After `mv latest step-100`, a push to `latest/weights` was confirmed, and had overwritten `step-100/weights`. The folder could even be outside the served one.

## Cause

A draft kept a handle to its folder, while the fence looked at the name.

## Fix

A draft keeps a path. Before each write, and before and after the last sync, the path is looked up again and must still lead to the draft.
If not, the transfer begins again where the path leads now, through the fence. Pulls do the same. A push also looks once more at the file that it replaces,
so one that the server's own host wrote during the last sync is no longer lost.

## Test

In `crates/transfer/tests/transfers/folders.rs`, by `cargo test -p lanebreak-transfer --test transfers folders::`:

- `a_push_whose_folder_is_moved_away_lands_under_its_own_name_and_writes_no_more_there`

In `crates/transfer/src/disk/file_draft_tests.rs`, by `cargo test -p lanebreak-transfer --lib file_draft`:

- `a_transfer_whose_folder_is_exchanged_in_its_last_sync_lands_under_its_own_name`
- `a_push_does_not_replace_what_the_servers_own_host_wrote_during_its_last_sync`

## Cost

A look-up of the path for each piece; not measured. What had arrived is sent again, and the old draft stays in the moved folder.

## Review

An independent review renamed a folder 12 times in 70 s under three pushing processes and two servers that it killed and paused. No moved folder's file was replaced.
It found that a push was refused if a folder further up its path was moved in its last sync. That now starts again too:
`a_push_starts_again_if_a_folder_further_up_is_moved_away_in_its_last_sync`, in `file_draft_tests.rs`.
