# A signature with a rare algorithm counts by its name

Found as: an independent review of 0e476101, tools-1, of which this is what remains

Kind: Security holes

Users see: Two CAs with one name are not told apart if they sign with RSA-PSS and OpenSSL 3.0's length of salt, SHA-224, SHA-3, ECDSA with SHA-1, or a key that endpoints cannot use, and write no authority key identifier. One's CRL then revokes the other's certificates. And an intermediate in the CA file escapes the expiry, constraints or revocation of its issuer, if that issuer's namesake is listed too. Give each CA a name of its own.

## How it showed

Two RSA roots had one name. A version 1 CRL that the old one had signed with PSS revoked the new one's certificate too.
An intermediate that the old one had signed so was still accepted after the old one had expired. That lets somebody in, which decides the kind.

## Cause

aws-lc-rs checks PSS only with a salt as long as the digest, and lacks the other digests and curves.

## What was tried

Nothing was built. Ignoring such a CRL would let revoked peers in, and refusing the file would stop endpoints whose files worked. A check of our own would be cryptography written by hand.

There is a likely cure for most of these. aws-lc-sys 0.48 exports `EVP_parse_public_key`, `EVP_DigestVerify` and `EVP_PKEY_CTX_set_rsa_pss_saltlen`. It would put unsafe code into a crate that has none, and tie it to the version of aws-lc-sys that aws-lc-rs uses.

## Test

Two expected failures in `crates/tls/src/revocations_tests.rs`.

    cargo test -p lanebreak-tls namesake
