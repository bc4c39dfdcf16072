# The CAs above a listed intermediate did not count

Found as: an independent review of 0e476101, tools-5

## How it showed

The CA file had the issuing CA and the root. A new caller was served 4 s after the root had revoked a CA between the two, and 6 s after the root had expired.

## Cause

webpki ends a path at the first listed CA.

## Fix

The path goes on, through the CA file and the peer's chain, to the highest listed CA. All of it is judged, for new peers and for those that have keys. [The decision](../../decisions/a-chain-is-judged-to-its-top.md) has the options.
A peer can still [leave out a CA that the file skips](../open/bug-a-peer-can-hide-a-ca-that-the-ca-file-skips.md).

## Test

By `cargo test -p lanebreak-tls`:

- `the_cas_above_a_listed_intermediate_count_for_new_peers_and_for_accepted_ones`
- `each_verdict_is_that_of_openssl`

## Cost

An expired root now shuts out the intermediates that are listed beside it. Each signature between listed CAs is checked once for each version of the file.
