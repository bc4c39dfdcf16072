# A role that may only push could read another role's draft of a file

Found as: a search for [the same mistake](bug-a-pusher-learned-what-another-draft-held.md) in files

## How it showed

One role's push was cancelled. A role without `transfer.pull` then pushed the same bytes to that name, and was told that they had arrived before (Q163). By reading, it could ask for the hash of each single byte.

## Cause

A push took over whichever draft its name had, open or left over.

## Fix

The name of a draft has a hash of its pusher's role, if that may not pull. Such a role takes over only drafts with its own hash, so it still resumes after a restart (`pusher.rs`).
A `Store` of your own that keeps drafts between attempts is not told the role.

## Test

`crates/transfer/tests/transfers/roles.rs`. Its first test failed without the fix.

## Cost

Such a role sends a file again from its start if another role, or a server of 44806875, left the draft.
