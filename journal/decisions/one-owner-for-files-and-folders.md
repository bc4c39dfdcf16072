# One owner for each rule of files and folders

## The problem

Folders were written beside files, with their own copies of rules that files had learned through dozens of bugs. [Running those bugs on folders](../runs/the-bugs-of-files-on-folders.md) showed three again.

## The owners

| Rule | Owner | What folders had |
|---|---|---|
| Which left-over file may be written to | `on_disk.rs` | Shared already |
| What counts as on disk | `on_disk.rs` | Shared already |
| Silence | `ping.rs` | Shared already |
| Stalls | `headway.rs`, `waiting.rs`, `workload.rs` | A `Headway` with two fixed times |
| Drains | `drains.rs` | One fixed time |
| Backing off | `Backoff`, in `pace.rs` | None |
| What a draft's error means | `of_draft`, in `error.rs` | A sorting at each end |
| Forgetting, limiting and withdrawing pushes | `sweeper.rs`, `quota.rs`, `commit.rs`, `withdrawal.rs` | Shared already |
| Missing volumes | `ground.rs` | Guesses by size |

## What stays apart

- **Two maps of pushes.** A file's is by name, since a later push takes over. A folder's is by ticket, since twins share a draft.
- **Two renames,** since only a file replaces anything.
- **`Pace` and `Window`.** A file's piece may have any length. A folder's has a hash, and can only be sliced. One policy could serve both, and was not built.
