# A cache's member that returned gave values that had been replaced or deleted

Found as: an independent review, cache-1, names-4 and C13

## How it showed

All of 10 replaced and 10 deleted values came back in three histories. The members went {A, B}, {B}, {A, B}, and B was paused as a client read. They went {A}, {B}, {A} beside an idle client. Or a name was pointed at another server and back.

## Cause

A member that left was never told, and a server was believed on its own word when the others were silent. A member was only a name, so a new process behind it began no epoch. Fixed lists had no epochs at all.

## Fix

[Five rules](../../decisions/a-cache-believes-only-its-witnesses.md) replace the epochs, for services and fixed lists alike. The guide no longer asks that a server which saw the change survive.
[One history](../open/bug-cache-clients-that-share-no-server-keep-old-values.md) cannot be cured.

## Test

The model in `crates/cache/src/ownership/model_tests`. On real sockets, the first five tests of `crates/cache/tests/histories.rs`, and `a_name_that_is_pointed_at_another_server_and_back_has_no_old_value` in `names.rs`. Those six failed on the epochs.

## Cost

The decision has the figures. The largest cost is [more misses](../open/bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client.md) when a server fails while no client is open.
