# A forked child kept a dead copy's draft in use

Found as: an independent review, design-5

## How it showed

While a forked worker lived, a killed pull's draft stayed during the pull of another version.

## Cause

A folder's draft took a bare lock, without [the fix that files had](bug-a-forked-child-kept-a-draft-locked.md).

## Fix

It uses `Locked`. The files that it is writing are closed in a child too, which would otherwise count as their writer.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `a_forked_child_does_not_keep_a_draft_in_use`

Each was seen to fail without the fix.

## Cost

None.
