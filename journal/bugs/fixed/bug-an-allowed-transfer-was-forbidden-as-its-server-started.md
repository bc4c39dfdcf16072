# An allowed transfer ended `Forbidden` as its server started

Found as: an independent review, record-2

## How it showed

A Python server with `allow=` was given its store a moment after it was bound. Transfers that had waited for it were refused.

## Cause

A transfer waited out that gap only for `UnknownMethod`. Under a policy the answer is `Forbidden`, since only the missing handler knows which right it needs.

## Fix

A transfer gives both the same half second. The server's answer stays as it is, so that a forbidden caller does not learn which methods exist.

## Test

`a_server_with_a_policy_may_be_given_its_store_a_moment_after_it_is_bound` in `crates/transfer/tests/folders/outages.rs` failed without the fix.

## Cost

A transfer that is truly forbidden takes half a second to fail, and is refused about ten times.
