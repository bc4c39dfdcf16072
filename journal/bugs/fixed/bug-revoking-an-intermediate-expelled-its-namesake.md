# Revoking the old root's intermediate expelled the new root's fleet

Found as: an independent review of 0e476101, tools-2

## How it showed

Both roots had one name, and both intermediates the serial number 1000. The CA file listed all four. When the old root revoked its intermediate, the new intermediate's certificates were refused.

## Cause

The code that took revoked CAs out of the CA file took any listed CA of the issuer's name for the issuer.

## Fix

That code is gone. A CRL is asked only about a certificate on a path, with the issuer whose signature put it there.

## Test

By `cargo test -p lanebreak-tls`:

- `an_intermediate_may_be_the_only_anchor_even_beside_a_namesake_of_its_root`
- `each_verdict_is_that_of_openssl`

## Cost

None.
