# Names within a root's constraints were refused

Found as: an independent review of the fixes for tools-3, tools-4, tools-5 and tools-10

## How it showed

The CA file listed an intermediate and a root with name constraints. A peer was refused if it had an e-mail address and the root had any constraint on those. It was also refused if it had `*.lanebreak-cache`, as in `deploy/certificates.yaml`, and the root had any DNS constraint.
0e476101 and OpenSSL accept those files. With only the root listed, 0e476101 refused them too.

A root that says by `nsCertType` alone that it is a CA had stopped working as well.

## Cause

The fix for tools-10 took two kinds of constraint from webpki, and left it the rest. webpki knows no e-mail addresses, and takes such a wildcard for a damaged name.

## Fix

`constraints.rs` checks every kind, for each CA on the path. The code that rewrote a CA's constraints for webpki is gone, and so is the second run of webpki for a higher CA.
A wildcard that covers an excluded name is still refused, though OpenSSL accepts it, since it would pass for that name.

## Test

By `cargo test -p lanebreak-tls`:

- `each_kind_of_name_is_held_to_the_constraints_of_a_ca_wherever_that_stands`
- `a_root_may_say_by_netscapes_extension_that_it_is_a_ca`

## Cost

DNS and IP constraints are now ours to check, in about ten lines. A listed intermediate's own DNS names now count against the CAs above it, as they do for OpenSSL.
