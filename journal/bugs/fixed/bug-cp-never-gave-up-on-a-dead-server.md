# `cp -r` did not give up on a dead server

Found as: an independent review, files-7 and ops-7

## How it showed

With `--wait 5` and a folder of 32 GiB, a push still ran 70 s after its server's death. And `cp` did not wait at all for a server that died while it hashed.

## Cause

Each resume hashed the folder again, and `cp` took any try of over three seconds for one that had been answered. Python had a rule of its own, by the bytes done.
`cp` also took a server to have answered only once it knew the length to copy.

## Fix

A push [keeps its survey](bug-a-resumed-push-sent-another-folder.md). `outage.rs` measures an outage for both, as `Transfer::outage`. Only an answer or a piece ends one, and any answer counts for `has_reached_peer`. Python's `resume_for` now also waits for a server that is shutting down, as `cp` did.

## Test

`tries_that_take_long_do_not_renew_a_copys_wait` in `lab/cli/tests/operating/copying.rs` failed without the fix. So did `a_copy_waits_for_a_server_that_dies_after_it_has_only_told_it_to_wait`.

## Cost

None.
