# A long request ran after its key had been removed

Found as: an independent review

## How it showed

A request that had been announced went on arriving in the bulk lane, and its handler started up to 1.9 s after the key was gone.

## Cause

Only packets of the express lane were checked against the keys.

## Fix

A server forgets the sessions of a key when it drops the key, which stops their long messages and cancels their handlers (rule K8).

## Test

`crates/proto/src/tests/sessions.rs`: `a_long_request_that_is_arriving_when_its_key_is_removed_does_not_run`.

    cargo test -p lanebreak-proto --lib sessions

## Cost

Calls under a key that is removed without the two seconds of a rotation end "unknown", where some used to finish.

## Review

An independent review saw the test fail without the fix. In 1,220 runs on the virtual clock it removed the key at each stage of requests of 10 B to 5 MB, half of them with loss. None ran afterwards, and none that had run was called not executed.
In 610 more it set the same key again, and all succeeded.
