# Jitter puts off the test of a path

Found as: the audit's scenes `mtu` and `marks`, [seed 9701](../../runs/the-third-searches-and-fixes.md#the-audit)

Kind: Waits of over 500 ms, and queues

Users see: If a router begins to drop large packets, or those with DSCP or ECN bits, while the path has 30 ms of jitter, a busy caller's calls can take about a second.

## Cause

Jitter passes for congestion, which explains a wait of up to 800 ms (`MAX_EXPLAINED` in `express/caller/doubts.rs`). No path test starts before that.
This was traced on the virtual network. That it caused the audit's waits of 513 to 813 ms is a guess.

## What was tried

Congestion now explains a wait only if the queue is twice the ambient one, and a cut for losses that turn up is undone. With a call every 0.5 ms the slowest takes under 500 ms amid 3 and 10 ms of jitter, and up to about a second amid 30 ms. None fails.
The table below is of the lane before.

Nothing else was built. The wait was added on purpose, since [tests of paths had filled a congested switch](../../decisions/callers-open-every-flow.md). A cure must tell jitter from a queue.

## Test

`thirty_milliseconds_of_jitter_do_not_hide_it_either`, in `crates/proto/src/tests/jitter.rs`. Its jitter also reorders packets.

    cargo test -p lanebreak-proto --lib jitter::

Lone calls did not show the bug: the caller must be busy. This is the slowest call on each of six seeds, in milliseconds:

| Jitter | A call every | Large packets dropped | Marked packets dropped |
|---|---|---|---|
| None | 0.5 ms | 199 | 204 |
| 3 ms | 5 ms | 215 to 223 | 222 to 302 |
| 3 ms | 0.5 ms | 827 to 899 | 240 to 517 |
| 10 ms | 0.5 ms | 974 to 1,081 | 643 to 719 |
| 30 ms | 0.5 ms | 1,102 to 1,437. Two seeds failed 79 and 92 calls of 3,000 | 884 to 1,038 |
