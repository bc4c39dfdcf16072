# Jitter puts off the test of a path

Found as: the audit's scenes `mtu` and `marks`, [seed 9701](../../runs/the-third-searches-and-fixes.md#the-audit)

Kind: Waits of over 500 ms, and queues

Users see: If a hop begins to drop marked or large packets while the path has milliseconds of jitter, as on busy cores, calls can wait about 0.8 s.

## Cause

Jitter passes for congestion, which explains a wait of up to 800 ms (`MAX_EXPLAINED` in `express/caller/doubts.rs`). No path test starts before that.
This was traced on the virtual network. That it caused the audit's waits of 513 to 813 ms is a guess.

## What was tried

Nothing was built.

## Test

None. Lone calls amid 3 ms of jitter did not show it on eight seeds.
