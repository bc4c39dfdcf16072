# A listed certificate that was no CA could issue any identity

Found as: an independent review of 0e476101, tools-4, and its lead on path lengths and usages

## How it showed

The CA file listed the endpoints' own self-signed certificates, each with `CA:FALSE`. A worker signed a certificate for the trainer, and replaced a file as the trainer. A listed CA's path length, key usage and extended key usage did not count either.

## Cause

webpki takes an anchor's name and key, and nothing else. It also ignores `keyCertSign` on any certificate.

## Fix

Every issuer on the path must be a CA with `keyCertSign`, within its path length and its usages. One that is no CA vouches only for a certificate with its own key and names. [The decision](../../decisions/a-chain-is-judged-to-its-top.md) has the rest.

## Test

By `cargo test -p lanebreak-tls`:

- `a_listed_certificate_that_is_no_ca_vouches_for_itself_alone`
- `a_listed_cas_path_length_and_usages_count`
- `each_verdict_is_that_of_openssl`

## Cost

Files that relied on such an issuer are refused. So is a root of version 3 with neither basic constraints nor a key usage, which looks exactly like an endpoint's own certificate. OpenSSL refuses them all.
