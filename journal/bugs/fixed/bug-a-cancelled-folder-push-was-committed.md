# A cancelled folder push was committed after `cp` had ended

Found as: an independent review, drafts-3 and design-1

## How it showed

SIGTERM reached `cp -r` as its server began the last walk of 60,000 files. `cp` ended in silence, and the folder appeared 0.4 s later.

## Cause

A folder's push registered no withdrawal, and its server's decision was out of anybody's reach.

## Fix

Files and folders ask for their commits through one type, `LastCommit`, and one handler withdraws both. A close or a drain now stops a folder's commit too.
The server keeps a push's result until it needs the room, so that a withdrawal which comes too late learns of it, as does a pusher whose answer was lost.

## Test

In `crates/transfer/src/folders/intake_tests.rs`:

- `a_push_that_is_cancelled_in_its_commit_leaves_no_folder`
- `a_server_that_has_closed_commits_no_folder`
- `a_push_that_is_cancelled_after_its_rename_says_that_the_folder_is_in_place`

Each was seen to fail without the fix.

## Cost

A thread for each commit.
