# A NAT's change of ports failed pushes that had a short timeout

Found as: an independent review, mixed-13

## How it showed

Requests of 4 MB took 6 ms, and had 80. Eight of ten rebindings failed one (P132).

## Cause

The server granted to the stale ports for 100 ms before it relayed a grant, however little time the message had.

## Fix

It waits for a quarter of the message's time at most. If the handshake has shown that the caller's ports are translated, it relays as soon as two probes have gone unanswered, on all paths at once (rule V5).

[A rebinding amid a lone push](bug-a-rebinding-amid-a-lone-push-waits-for-a-poll.md) is still open, so one or two of the ten still fail.

## What else was considered

Relaying after two probes for every caller. On a busy host such a silence is common, and is mostly a late thread, so its grants would load the express lane just when that is short of time.

## Test

    cargo test -p lanebreak-proto --lib after_its_router_has_forgotten

## Cost

Behind such a router, each silence costs a few relayed grants.
