# A CRL by a separate signer revoked nobody, in silence

Found as: an independent review of 0e476101, suspects-8 and design-13, and the lead of tools on a second CRL in DER

## How it showed

A CA certified a second key for signing its CRLs. The server went on serving a caller whom that key had listed, with no warning. A second CRL in DER behind the first was skipped too.

## Cause

Only the issuer's own key was tried, and nothing asked whether any trusted key had signed a CRL. A file that began as DER was read as one CRL.

## Fix

A signer counts if a CA on the path has certified it with `cRLSign` and has not revoked it. Its certificate may be in the CRL file, the CA file or the peer's chain. Indirect CRLs count for the certificates that name their signer.
A CRL with no known signer draws a warning, and sets `lanebreak_certificate_trouble` if it has a listed CA's name. The review's script gives the server no certificate of the signer, so it sees the warning.
DER and PEM may be mixed in any order.

## Test

By `cargo test -p lanebreak-tls`:

- `a_crl_counts_if_a_trusted_ca_has_certified_its_signer_for_crls`
- `an_indirect_crl_counts_for_the_certificates_that_name_its_signer`
- `a_crl_of_an_unlisted_ca_is_ignored_with_a_warning`
- `every_crl_counts_in_a_file_that_mixes_der_and_pem`

## Cost

The CRL of an intermediate that only peers' chains have is logged as unknown, though it counts for them.
