# One of dozens of suspects is refused for over a second after its return, behind two dead paths

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: If over 30 of a caller's peers are down, and one returns while two of its eight network paths are still dead, calls to it can go on failing for 1.2 s. Each further dead path adds 0.4 s or more. With three dead paths, over 20 dead peers are enough.

## How it showed

On the virtual network, the longest that a peer stayed suspect after its return, over 22 moments of return and several choices of paths (P40):

| Suspects | One of its eight paths dead | Two | Three |
|---|---|---|---|
| 1 | 0.19 s | 0.29 s | 0.39 s |
| 16 | 0.29 s | 0.49 s | 0.69 s |
| 26 | 0.59 s | 0.89 s | 1.09 s |
| 41 | 0.69 s | 1.09 s | 1.49 s |

## Cause

More than ten watched peers [share their probes](../fixed/bug-returning-suspect-is-refused.md), down to one each in 400 ms (rule F2). A probe tries one path.

## What was tried

With 300 ms, two dead paths take 0.89 s, but three still take 1.09 s. And 40 dead peers then draw 1,328 packets in 10 s, where the test that bounds the flood allows 1,040. It was not kept.
No order of paths helps: that bound allows under three probes a second, and any two in a row may take the dead paths.
Two dead paths need three probes in every second, which for 40 peers is 1,200 in 10 s. So no schedule passes both tests.
To cover any seven dead paths, each suspect needs ten probes a second, however many there are.

## Test

An expected failure in `crates/proto/src/tests/failover.rs`: `a_suspect_that_returns_behind_two_dead_paths_is_served_within_a_second_beside_dozens_of_others`.

    cargo test -p lanebreak-proto --lib two_dead_paths
