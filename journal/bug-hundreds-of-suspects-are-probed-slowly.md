# Beside hundreds of other suspects, one that returns is refused for over a second

Found as: W14

Status: open

## How it showed

With 240 other suspects and no other calls, a peer that had been back for a second was still suspect. Calls to it that fail fast go on failing until it is probed.

## Cause

Probes wait for the retry budget, which gives a caller with no successes 100 tries a second (rule F2). So a round of 240 suspects takes 2.4 s.

## What was tried

No fix yet. A suspect to which a call has just failed fast could go first. If hundreds are all called, the promise needs more than 100 probes a second, which `hundreds_of_suspects_get_no_more_probes_in_all_than_ten_do` forbids.

## Test

An expected failure in `crates/proto/src/tests/failover.rs`.

    cargo test -p lanebreak-proto beside_hundreds_of_others

## Cost

None yet.
