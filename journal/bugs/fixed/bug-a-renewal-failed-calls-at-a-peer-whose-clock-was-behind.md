# A renewal failed calls at a peer whose clock was behind

Found as: an independent review of 0e476101, reports-2

## How it showed

A server's clock was 8 s behind. A caller's certificate was renewed, valid from that second. About half of 31 calls to that server failed as `Untrusted`.

## Cause

The holder took the certificate up by its own clock, and the peer allowed no skew.

## Fix

A peer's certificate and its CAs are accepted five minutes before they begin. Our own still waits for its first moment.
Keeping the old certificate for some minutes was the other way. But an operator may revoke the old one seconds after a renewal.

## Test

By `cargo test -p lanebreak-tls`:

- `a_certificate_is_accepted_a_few_minutes_before_it_begins`

## Cost

A peer that is over five minutes behind still refuses a new certificate until it is within that. Its error names the clocks.
