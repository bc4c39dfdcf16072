# A service ignored a member's IPv6 address

Found as: an independent review, names-7 and design-14

## How it showed

A member's name had an address of each family. Every call failed if the server listened on IPv6 alone, or the caller was bound to an IPv6 address.

## Cause

The service kept only the first address that had a route.

## Fix

It keeps both. An endpoint that cannot reach the first uses the other. A member that is silent is probed at both, and calls go to the one that answers.

## Test

`a_member_with_an_address_of_each_family_is_called_at_the_one_that_works`, in `crates/lanebreak/tests/services/lookups.rs`, failed before the fix.

## Cost

Twice the probes for such a member while it is avoided.
