# A backlog makes short calls hardly cheaper

Found as: an independent review of 0e476101, outages-1

Kind: Calls that fail though their load fits

Users see: A caller that has only just enough processor time, and calls many peers, can stay a second behind after an outage of a second, and then fails calls to healthy peers. TCP catches up within two seconds.

## How it showed

A host with a quota of a third of a core made 19,000 calls a second to 150 peers, and was cut off for 1 s. Before the cut a call cost 17 us over either transport.
Afterwards the host stayed 0.5 to 1.6 s behind. Seven runs of eleven failed calls to healthy peers: 21 to 604, and once 24,742. That breaks P22.

## Cause

Both transports carry this load only by batching. But the shared gate starts 256 calls in a pass (`CALLS_PER_PASS` in `express/caller/admission.rs`), which is under two for each peer.
And a bundle takes only calls that were made within 15 ms (`SPREAD_PARTS` in `bundle.rs`), which is again about two. A trace with 200 peers had 1.3 calls in a bundle.
The kernel's share of the time falls only from 36% to 27%, while that of allocation and copying rises from 12% to 20%. So nothing is left to catch up with.

## What was tried

The review measured these on real processes. Each figure is one run. None has been kept yet.

| | us a call, in the 2 s after | Steps' P50 in the last second, ms | Failed to healthy peers |
|---|---|---|---|
| 0e476101 | 15.8; 14.8; 13.6 | 1,324; 902; 490 | 0; 21; 0 |
| TCP | 11.4; 11.5; 11.8 | 3; 3; 5 | 0; 0; 0 |
| A pass starts 16 calls for each peer, up to 4,096 | 15.4; 14.4; 11.7 | 26; 605; 23 | 0; 0; 0 |
| A bundle spans a sixteenth of the timeout | 15.7; 17.5; 15.0 | 1,125; 998; 24 | 334; 36; 0 |
| **Both** | 14.3; 11.6; 11.4; 14.6 | 587; 19; 27; 31 | 0; 0; 0; 0 |
| No shared gate | 17.1; 12.0; 12.7 | 913; 20; 27 | 7,064; 0; 0 |
| Both, and no shared gate | 11.6; 22.5; 16.7 | 27; 1,184; 1,253 | 0; 4,108; 3,438 |

The two together move the limit, and do not remove it. A wider bundle must end at its first call's deadline, so a call that joins it can lose 105 ms of its time. The scoreboard was not run.
[A host that is short of time](bug-a-host-short-of-processor-time-collapses.md) has the cost of a call with no outage.

## Test

It counts the bundles in which one peer's backlog of 125 calls leaves: 63, and 9 with the wider bundles, which pass. It does not cover the gate's batch.

    cargo nextest run -p lanebreak-proto a_backlog_of_a_second
