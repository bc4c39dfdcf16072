# A server whose link was full let any number of pushes in

Found as: an independent review, lanes-4

## How it showed

Four callers offered 10,000 pushes of 20 KB a second for 4 s, through a shaped link of 1 Gbit/s whose rate the server knew. A third fewer finished than at 8d487d07, and thousands ended unknown.

## Cause

[An earlier fix](bug-a-backlog-at-a-full-link-was-taken-for-a-crowd.md) turned backpressure off at a full link, however many requests waited.

## Fix

That applies only while at most 2,500 wait, and at most 400 arrive in 100 ms. Each row has two runs on a busy machine, in turn with 8d487d07, which finished 26,784 to 28,447.

| A full link is no crowd | Finished, of 40,000 | Unknown |
|---|---|---|
| Always | 18,537; 18,035 | 351; 2,071 |
| Up to 2,500 requests | 23,565; 24,559 | 15; 206 |
| Until it has once had that many. Not kept | 22,598; 24,125 | 5,957; 2,990 |
| **Up to 2,500, and 400 in 100 ms** | 27,559; 25,164 | 2,252; 0 |

The unknown outcomes were not traced, and are part of [an open bug](../open/bug-steady-pushes-collapse-a-busy-receiver.md). 8d487d07 had up to 103 in these runs, and 1,004 in the review's.

## Test

It failed without the fix:

    cargo test -p lanebreak-proto --lib crowd_even_at_a_full_link

## Cost

A passing backlog of so many requests may again be shed in part, once it is over 1.2 s long.
