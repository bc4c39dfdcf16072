# Some chains that OpenSSL accepts are refused

Found as: an independent review of the comparison with OpenSSL

Kind: Restarts, failover and the rest

Users see: A peer is refused, though `openssl verify` accepts it, if a certificate in its chain is signed with RSA-PSS and OpenSSL 3.0's length of salt, with SHA-1, or with another algorithm or key that endpoints cannot use. So is a peer whose chain has a CA's new key below its old one, if that CA has a path length of 0, and one that shows a CA's own certificate as its own. For an intermediate CA, it helps to list it in the CA file.

## How it showed

`lanebreak ping` was refused with a certificate from `openssl x509 -sigopt rsa_padding_mode:pss`, and with one from `-sha1`. 0e476101 refuses them too. A test shows the path length.

## Cause

webpki judges the path up to the first listed CA. It has only the provider's algorithms, counts a self-issued CA toward a path length, and takes no CA for an endpoint.

## What was tried

Nothing was built. The algorithms need [the same cure as CRLs do](bug-a-crl-with-a-rare-algorithm-counts-by-its-name.md), and SHA-1 should stay refused.
webpki could be stopped at a CA with a path length, as it is at one with name constraints. But most intermediates have one, so our code would then judge most chains.

## Test

Expected failures in `crates/tls/src/revocations_tests.rs` and `trust_tests.rs`.

    cargo test -p lanebreak-tls -- long_pss_salt new_key
