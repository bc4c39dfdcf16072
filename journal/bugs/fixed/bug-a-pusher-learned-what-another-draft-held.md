# A role that may only push learned what another role's draft held

Found as: an independent review, drafts-10 and design-20

## How it showed

A push of a guessed `config.json` to the name of a killed push said whether those bytes had arrived before.

## Cause

Blocks were taken from other versions' drafts whether or not the pusher could pull.

## Fix

That now needs `transfer.pull`. A draft of the very same version is still resumed, for which the pusher must know the hash of every block.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `only_one_who_may_read_learns_what_the_draft_of_another_version_holds`

Each was seen to fail without the fix.

## Cost

Such a role sends all of a changed folder again.
