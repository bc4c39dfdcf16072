# A backlog at a full link was taken for a lack of cores

Found as: an independent review, pushes-2

## How it showed

Two callers offered 1.34 Gbit/s for 4 s to a server with `link_gbps=1`, on a very busy machine. One had 495 to 837 of 6,000 pushes shed, and the other up to 515.
None had failed before [backpressure on pushes](../../decisions/backpressure-on-pushes.md).

## Cause

Heads waited over 500 us in the socket, as on any busy host, so the queue for the link counted as a crowd. Callers then shed pushes that the server would have finished in time.

## Fix

A server whose link carries nine tenths of its known rate is not crowded. With three quarters, a simulated server that did lack cores failed 458 calls (`marks_do_not_keep_a_busy_receivers_link_idle`).

On a calmer machine the review's load failed no call with or without this. That of pushes-3, which overloads such a link, failed 3,027 and 3,089 of 12,000 pushes, for 4,352 and 4,558.
A server that does not know its bottleneck's rate may still hold pushes back. At 1.15 times a shaped link, beside busy loops, it held a third of them, failed none, and kept the link full.

## Test

It failed without the fix:

    cargo test -p lanebreak-proto --lib a_backlog_at_a_full_link

## Cost

It made [another bug](bug-a-full-link-let-any-number-of-pushes-in.md), so it now applies only to a backlog of up to 2,500 requests that are long for their link.
