# Streams did not move from a server that refused them

Found as: an independent review, bindings-12 and bindings-16

## How it showed

All streams by a name with two addresses went to the server that drained (bindings-12). Streams by `any()` failed at a full member, while another was idle (bindings-16).

## Cause

A server of streams refuses inside a successful response. Only a service was told of that, and only of a drain.

## Fix

The client tells a name too. A stream moves once from a full member, by the same code as a call.

## Test

Both tests of `crates/stream/tests/streams/refusals.rs` failed before the fix.

## Cost

None known.
