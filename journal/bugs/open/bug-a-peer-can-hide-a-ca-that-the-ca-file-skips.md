# A peer can hide a revoked CA that the CA file skips

Found as: an independent review of 0e476101, tools-5, of which this is what remains

Kind: Security holes

Users see: If the CA file lists an intermediate CA and its root, but not a CA between the two, a peer can leave that CA out of its chain. The revocation of that CA, and the root's expiry, then do not reach the peer. List every CA between them, or only the root.

## How it showed

By a test. With the whole chain the peer is refused. With the middle CA left out it is let in. OpenSSL refuses both.

## Cause

Without the middle certificate, nothing links the intermediate to the root. The file then looks like one with an intermediate of one hierarchy and the root of another, which must work.

## What was tried

Nothing was built. Refusing every intermediate whose root cannot be reached would break those files. Refusing it once any listed root revokes an unknown serial number would expel a fleet for another's revocation.
Remembering the middle CA from other peers' chains would help only until a restart, and only where some peer shows it.

## Test

An expected failure in `crates/tls/src/trust_tests.rs`.

    cargo test -p lanebreak-tls cannot_hide
