# `clean` removed the draft of a resumed `cp -r` while its source hashed

Found as: an independent review of 0e476101, ops-15

## How it showed

A pull was run again, and waited for its source to hash 16 GB. `clean` removed the 10 MB that it had.

## Cause

A pull locked a draft only once it had the manifest, which names the version.

## Fix

A pull takes shared locks on all drafts of its name as it begins, and keeps them until it opens its own. A server cannot do that for a push, of which it hears only after the pusher has hashed.

## Test

`a_folders_draft_is_kept_while_the_pull_that_will_resume_it_waits_for_its_sources_hashes`, in `crates/transfer/tests/transfers/cleaning.rs`.

## Cost

One more listing of the folder above the copy.
