# A slow handshake let a revoked caller in

Found as: an independent review of 0e476101, tools-13 and design-8

## How it showed

A handshake began just before the CRL changed, and its second flight came 4 s late. Then 155 to 351 calls ran, about 4 s after the change.

## Cause

The chain was judged by the files of the connection's first byte, and the key was usable until the next review.

## Fix

The server puts the key in its table, judges the caller by the files now in use, and only then tells the caller the key's id. So either that check or any later review sees the key. An expiry during the handshake refuses it too.
A caller had the same mistake with its server's chain, for up to 10 s, and now judges it again as well. That half has no test of its own.

## Test

By `cargo test -p lanebreak-tls`:

- `a_handshake_that_ends_after_a_revocation_gets_no_key`

## Cost

One comparison of two numbers, if the files have not changed.
