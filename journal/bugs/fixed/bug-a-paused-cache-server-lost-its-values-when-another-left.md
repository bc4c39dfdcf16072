# A paused cache server lost its values when another left

Found as: an independent review of the new design, cache-4

## How it showed

One client of a service ran throughout. A was paused for three seconds, and C left meanwhile. A then had none of its ordinary values, against P74.

## Cause

A client attested a server only from the last departure of any member, since that may have given the server keys for which it has old values.

## Fix

A departure counts only against a server whose view lacks that member. One whose view has it already holds that member's keys void.

## Test

`a_paused_server_keeps_its_values_though_another_leaves` in `crates/cache/src/ownership/model_tests/losses.rs`.

## Cost

A client remembers its last 4,096 departures. [A later client does not know them](../open/bug-a-paused-cache-server-loses-its-values-if-it-misses-an-edit-and-its-clients-end.md).
