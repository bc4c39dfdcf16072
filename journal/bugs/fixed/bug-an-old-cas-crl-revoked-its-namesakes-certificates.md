# An old CA's CRL revoked the certificates of a new CA with its name

Found as: an independent review of 0e476101, tools-1

## How it showed

Both CAs counted serial numbers from 1000. With a P-256 key and an RSA or Ed25519 one, or with two P-521 keys, the old CA's CRL revoked the new CA's certificate.

## Cause

x509-parser calls those signatures unsupported, and then the name decided.

## Fix

webpki checks the signature, with the algorithms that TLS uses. A key of another kind is a plain no. The name decides only [where the provider lacks the algorithm](../open/bug-a-crl-with-a-rare-algorithm-counts-by-its-name.md).

## Test

By `cargo test -p lanebreak-tls`:

- `a_crl_counts_for_its_own_ca_and_for_no_namesake_whatever_their_keys`
- `each_verdict_is_that_of_openssl`

## Cost

None.
