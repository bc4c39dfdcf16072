# A root with a rare key or digest revoked nobody

Found as: an independent review of the fixes for tools-1 and tools-2

## How it showed

The CA file listed an intermediate and its root, and the root had revoked it. Its peers were served if the root's key was of type RSA-PSS, Ed448, Brainpool or secp256k1. 0e476101 and OpenSSL refuse them.
A CRL with SHA-3 was ignored too, and so, as in 0e476101, was that of an RSA key of 1,024 bits.

They were also served if the root had signed the intermediate with a long PSS salt and no authority key identifier, and the file listed a second RSA root of that name.

## Cause

A signature that the provider could not check for the *key's* sake counted as a wrong one. So the root had neither issued the intermediate nor signed its own CRL.

In the second case either root might be the issuer, and one good path was enough.

## Fix

A signature is wrong only if the provider has both its algorithm and its key, or if the two are of different families. The CRL of each CA that may have issued a certificate counts for it.
[What remains](../open/bug-a-crl-with-a-rare-algorithm-counts-by-its-name.md) is open.

## Test

By `cargo test -p lanebreak-tls`:

- `a_root_revokes_its_listed_intermediate_with_a_key_or_a_digest_that_the_provider_lacks`
- `a_namesake_of_its_root_does_not_save_a_revoked_intermediate`

## Cost

The CRLs of such roots count by name and key identifier, as they did by name in 0e476101.
