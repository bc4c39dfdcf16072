# A loop in a peer's chain hid a revoked CA

Found as: an independent review of the fix for tools-5

## How it showed

The CA file listed a root, a policy CA and an issuing CA, and the root had revoked the policy CA. Whoever held the issuing CA's key certified the policy CA's name and public key with it, added that certificate to a chain, and was served. 0e476101 and OpenSSL refuse that chain.
The same trick hid a root's name constraints and its expiry.

## Cause

The way up skipped an issuer whose name and key were on the path already, so that it would not go round for ever. It then took the last listed CA for the top. The peer chooses what is on the path.

## Fix

A path may end at a listed CA only if no other listed CA has issued it, or if the loop consists of listed certificates alone. Any other loop is no path. The shorter path without the loop is judged in any case.

## Test

By `cargo test -p lanebreak-tls`:

- `a_loop_in_a_peers_chain_hides_no_listed_ca`
- `a_loop_that_closes_above_a_second_listed_ca_hides_no_root`
- `two_cas_may_have_certified_each_other`, which passed before too

The comparison with OpenSSL makes no cross-certificates, so it could not find this.

## Cost

None.
