# A CRL with a rare algorithm counts by its name

Found as: an independent review of 0e476101, tools-1, of which this is what remains

Kind: Restarts, failover and the rest

Users see: A CRL that is signed with RSA-PSS and OpenSSL 3.0's length of salt, with SHA-224, or with ECDSA and SHA-1, counts for every CA that has its name and its kind of key, unless its authority key identifier says otherwise. So it can revoke a namesake's certificates, and whoever can write the CRL file can forge one.

## How it showed

Two RSA roots had one name. A version 1 CRL that the old one had signed with PSS revoked the new one's certificate too.

## Cause

aws-lc-rs checks PSS only with a salt as long as the digest, and lacks the other digests.

## What was tried

Nothing was built. Ignoring such a CRL would let revoked peers in, and refusing the file would stop endpoints whose files worked. A check of our own would be cryptography written by hand.
AWS-LC's C interface has these algorithms, and calling it directly is the likeliest cure.

## Test

An expected failure in `crates/tls/src/revocations_tests.rs`.

    cargo test -p lanebreak-tls the_provider_lacks
