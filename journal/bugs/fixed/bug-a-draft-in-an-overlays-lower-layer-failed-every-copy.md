# A folder's draft in an overlay's lower layer failed every copy

Found as: an independent review of 0e476101, ops-12

## How it showed

A killed `cp -r` left a draft in what became a lower layer, with `redirect_dir=off`. Each later run failed with "Invalid cross-device link", and `clean` could not remove the draft.

## Cause

Such an overlay renames no folder of a lower layer. Both the commit and the removal of a draft begin with a rename.

## Fix

A draft that cannot be renamed is removed where it is, since nobody can commit it either. A commit that meets one sets it aside, and the next attempt takes its blocks for a new draft.

## Test

`a_folders_draft_in_the_lower_layer_can_be_resumed_or_cleaned`, in `crates/transfer/tests/transfers/overlays.rs`.

## Cost

Such a copy is written twice, and needs room for both for a moment.
