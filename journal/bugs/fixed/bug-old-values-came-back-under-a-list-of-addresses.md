# Replaced, deleted and cleared values came back under a list of addresses

Found as: an independent review of 0e476101, kv-4

## How it showed

The list went {A, B}, {B}, {A, B}, with one job for each. All 20 old values came back from A if B had restarted, or was paused as the last job began.

## Cause

Such servers were exempt from doubt, so B's memory was the only record, and its silence counted as consent.

## Fix

No list is exempt. After a time with no client, A's ordinary values count only if the other members remember that time. A server leaves its view in a file, so that its successor does.

## Test

`a_list_of_addresses_that_is_edited_back_has_no_old_value_though_the_common_server_restarts_or_is_silent` in `crates/cache/tests/histories.rs`.

## Cost

A server that dies, or restarts without its file, while no client runs now [costs such a list the others' ordinary values](../open/bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client.md).
[Proof 2](../../decisions/a-caches-past-is-dated-facts.md#what-no-design-can-do) shows that one of the two must give way. The test that demanded those hits is now an expected failure.
