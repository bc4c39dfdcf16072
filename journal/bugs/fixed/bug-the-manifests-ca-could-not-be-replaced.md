# The manifests' CA could not be replaced without an outage

Found as: an independent review of 0e476101, reports-7

## How it showed

After the CA got a new key, the caches' next renewal failed every store until each client had renewed too.

## Cause

`--ca` named `ca.crt` in the certificate's own Secret, where cert-manager writes only the issuing CA.

## Fix

The CA file is a ConfigMap of its own. The manifest also has the Issuer, the clients' Certificates, and an operator who may run `doctor`, `stats`, `delete` and `clear`.

## Test

In `crates/python/tests/test_certificates.py`, `test_the_manifests_ca_can_be_replaced_while_a_client_has_the_old_ones_certificate` and `test_the_manifests_cache_keeps_its_rules`. No cluster or cert-manager was run: the test writes the Secrets as cert-manager does.

## Cost

The ConfigMap must be made before the patch is applied.
