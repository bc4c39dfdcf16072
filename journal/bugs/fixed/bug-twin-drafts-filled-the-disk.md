# Drafts of one version filled the disk for good

Found as: an independent review, files-8

## How it showed

Four pulls of one folder to one path, with room for one and a half copies, all failed. So did each later pull.

## Cause

Pulls that began together each made a draft, and only other versions' drafts were removed for room.

## Fix

A new draft is renamed to a name that all of its user's copies of that version know. Whoever comes second adopts it. Any other draft of that version gives up its blocks and its room, as other versions' do.
A twin writes no block that is there already, since that would spoil another's reading back.

One writer for each draft, as files have, was considered and not built. A stopped pull would hold up its twins, and a killed push its successor for 30 s.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `copies_of_one_version_that_begin_together_share_one_draft`
- `an_idle_draft_of_the_same_version_that_cannot_be_adopted_gives_up_its_blocks_and_its_room`

Each was seen to fail without the fix.

## Cost

Each write opens its file twice.
