# When a partition heals, a busy caller's calls end after 2 s

Found as: audit-2

Status: open

## How it showed

A host with two cores, and two busy loops on each, makes 12,000 calls a second and is cut off for 2.6 s. In four runs 787 to 5,741 calls ended after 2 s, the latest at 2,466 ms, while sleeping threads on the same cores were on time. Hundreds overran shorter timeouts.

## Cause

One welcome releases every call that waited for that peer, thousands, in one turn under the partition's lock (`express/caller/dispatch.rs`). Meanwhile every call, poll and read spins for 40 us on the application's threads.
The guard that needs no lock fired at 1.95 s whatever the call's timeout.

## What was tried

An independent review's sketch mended the spinning and the guard: 682 late calls where there had been 4,034. What is left is the rush itself.
Not tried: releasing the waiting calls a few hundred a turn, with timers in between, and not sending those with too little time left to be answered.

## Test

`crates/lanebreak/tests/healing.rs`. It depends on timing, so it only reports its result. It needs root and `nft`.

    cargo test -p lanebreak --test healing

## Cost

None yet.
