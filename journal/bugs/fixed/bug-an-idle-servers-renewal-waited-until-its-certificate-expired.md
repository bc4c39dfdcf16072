# An idle server's renewal waited until the old certificate had expired

Found as: an independent review of 0e476101, tools-6

## How it showed

A server got a renewal without `clientAuth` before its first caller. Callers came, but the renewal still waited. Calls failed for up to half a second at the expiry.

## Cause

With no handshake yet both usages count, and the choice was made again only when a file changed or a date passed.

## Fix

The choice is made again when the endpoint first agrees a key at either end. One that has agreed none takes the renewal 3 s before the old certificate ends.

## Test

By `cargo test -p lanebreak-tls`:

- `a_renewal_only_for_serving_is_taken_up_once_the_first_caller_has_come`
- `with_no_caller_such_a_renewal_is_taken_up_before_the_old_certificate_ends`

## Cost

None.
