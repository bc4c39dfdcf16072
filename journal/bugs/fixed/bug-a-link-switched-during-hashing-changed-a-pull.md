# A running pull of `latest` delivered another checkpoint

Found as: an independent review, ops-1

## How it showed

`latest` was switched to step-200 while the source hashed step-100 for a pull. That pull exited 0 with step-200's files.

## Cause

The puller learned where its link led only with the finished listing. Each request before that followed the link anew.

## Fix

Every answer names the folder, and the pull keeps to the first.

## Test

`a_link_that_is_switched_while_its_folder_is_hashed_disturbs_no_pull` in `crates/transfer/tests/folders/changes.rs` failed without the fix. It relies on a survey's wait for a new folder, so it was tried with only this fix taken out.

## Cost

None.
