# A busy mesh repairs an outage too slowly

Found as: the scoreboard's `meshes`

Kind: Restarts, failover and the rest

Users see: If busy uplinks are cut for 0.8 s, some calls that were lost are not repaired in time, and end *unknown*. At 80% of the uplinks' rate, up to 2% of all calls fail.

## How it showed

`meshes:733` leaves about 130 of 69,240 calls unknown, and any small change moves that between 30 and 400. It is the only one of 44 fresh seeds that leaves any. The first release left none on those, though it failed 418 calls.
With every mesh at 80% and an outage of 0.8 s, 13 of 18 seeds fail 6,838 calls in all, of which 391 end unknown.

## Cause

The outage's losses and the burst that follows cut the windows. A lost request needs two round trips, a probe and a copy, in a window of a few slots, and the full uplink drops many copies again.
Callers that lost less go on sending new calls meanwhile.

## What was tried

| On those 18 seeds | Failed | Unknown |
|---|---|---|
| As it is | 6,838 | 391 |
| An old call's retry has more room, in three forms | 5,616 to 8,063 | 385 to 423 |
| Losses that are counted after a silence are ignored | 9,899 | 1,190 |
| Lost hellos do not count | 10,157 | 960 |

[Leaving out the losses of a peer that was silent for 200 ms](../../decisions/a-host-that-is-short-of-time.md) failed 160 or 358 calls of `meshes:733`, for 148.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_busy_mesh_repairs
