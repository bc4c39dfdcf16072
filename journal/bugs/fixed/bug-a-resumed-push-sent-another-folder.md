# A push that outlasted an outage confirmed another folder's contents

Found as: an independent review, files-4

## How it showed

While the server was away for some seconds, the trainer switched `latest`, rewrote the folder, or removed its shards. The push then succeeded, and stored step-200 as `step-100`, or only `config.json`.

## Cause

Each `resume` resolved the path and surveyed the folder anew.

## Fix

`FolderPush` opens its folder once and surveys it once, as a file's push keeps its `Source`. A push also used to survey again if its folder changed during the hashing, and so took whatever came next. It now fails as `Changed`.

## Test

`a_push_that_is_resumed_sends_the_version_that_it_began_with_or_fails` in `crates/transfer/tests/folders/changes.rs` failed without the fix.

## Cost

A push that has failed keeps its folder open, and its manifest, until it is dropped.
