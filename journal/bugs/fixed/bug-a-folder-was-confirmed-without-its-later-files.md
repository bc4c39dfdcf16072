# `cp -r` confirmed a folder that was still being saved

Found as: an independent review, field-1 and field-2

## How it showed

A trainer added two shards and an index during a copy, which exited 0 with three of six files. If the trainer was another user and went on appending to a shard, the copy had a quarter of that shard. Pushes and pulls both did so.

## Cause

A folder was surveyed only at the start. A later change showed only if a piece that was still to be sent had the wrong hash.

## Fix

After the draft's sync, a push confirms its survey and a pull lists its folder again. A file whose times have moved is hashed again, so that a backup by hard links fails nothing. A pull takes a new version only once that has lasted for five seconds, since it could otherwise finish between two further files.

At first every pull went without that listing if its source was silent. That brought the bug back with one short cut of the link. Now only hosts that pull together do, since the guide promises that they outlast their source.
[What remains](../open/bug-a-folder-that-rests-half-saved-is-copied.md) is open. Files of other users also [have to settle](bug-a-half-written-file-of-another-user-was-confirmed.md).

## Test

In `crates/transfer/tests/folders/changes.rs`. Each failed without the fix.

- `a_pull_takes_the_new_version_though_none_of_its_pieces_shows_the_change`
- `a_push_fails_though_none_of_its_pieces_shows_the_change`
- `a_lone_pull_is_not_committed_without_its_sources_last_word`

## Cost

The source opens each file once more for each copy. In tmpfs it hashes the folder again if its leases have lapsed. A lone pull now needs its source until the commit. The times are in [the decision](../../decisions/when-a-source-is-finished.md).

## Review

An independent review (copies-10) saved over a folder in place, a shard every 0.6 s, and a quick copy confirmed a mix. The second of rest counted only the times of folders. It now counts those of files too: `a_folder_is_not_copied_within_a_second_of_a_write_to_one_of_its_files` failed before that.
