# A caller that uses `call_as` fails in the last stage of a move from keys

Found as: an independent review of 0e476101, tools-7

Kind: Restarts, failover and the rest

Users see: In a move from keys to certificates, a caller that uses `call_as` gets `KeyMismatch` at stage 2 from servers at stage 3. At stage 3 `call_as` itself fails. Remove it from the program at stage 2.

## How it showed

Of the seven pairs of neighbouring stages, three failed. Without `call_as` none did.

## Cause

At stage 2 a named role still calls with its key, which stage 3 refuses. At stage 3 the endpoint has no key of that name.

## What was tried

Nothing was built. Having `call_as` do nothing from stage 2 on would break programs that stay at stage 2 to reach a service with only keys, which the guide allows.
Trying the certificate after a `KeyMismatch` would let a forged reject lead the call to any member, since the key is what tells that service from others. It is safe only where the call also demands a name.

## Test

An expected failure in `crates/lanebreak/tests/certificates/moving.rs`.

    cargo nextest run --workspace --test certificates with_call_as
