# Some sudden overloads leave thousands of short calls unknown

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: If short calls to many peers overload a link at an exactly even pace, thousands can end *unknown*, where they could have been shed. So can those behind a very deep buffer, if some have short timeouts.

## How it showed

Callers offer one port 6,000 calls a second, and it then falls to 2,000. About 22,000 to 30,000 calls fail. These ended unknown, on one seed:

| Buffer; callers | At d6b6849f | With [the mends of shut windows](../../decisions/windows-that-stay-shut.md) |
|---|---|---|
| 100 ms; 1, 4, 20 | 596, 940, 665 | **2,444, 2,454, 3,324** |
| 10 ms; 4 | 415 | **2,378** |
| 10 ms; 20 | about 12,000 | 10,035 |
| 3 s; 1 | 11,214 | 11,214 |

An exactly paced overload of an uplink to twelve peers leaves about 3,700 unknown in both. With peers drawn at random it leaves 12.

An independent review showed it on real processes (record-6). Four callers offered 6,000 calls a second, and the port fell from 100 to 18 Mbit/s. Of 23,241 failures, 9,363 were unknown. Of 9,000 steps, 2,865 failed whole and 1,936 [in part](bug-a-step-can-be-shed-in-part.md).

## Cause

- With the smaller buffers, a peer's window keeps the slots for its usual rate, which the port no longer carries. Twenty callers overflow the smallest buffer even without that.
- The deepest buffer is probably filled beyond the calls' deadlines for the same reason: no delay holds a window below its usual rate.
- With exact pacing, the same peers' packets are probably always the ones dropped, so those peers seem dead. The last two were not traced.

## What was tried

| The usual rate's slots | 100 ms; 1, 4, 20 callers | Cost |
|---|---|---|
| Are not kept | 596, 940, 665 | A light caller's P99 at a port that others fill is 248 ms, for 88 |
| Are kept up to 32 | 692, 221, 3,059 | A buffer of 25 ms leaves 487 unknown, for 174 |
| Are kept until calls wait 0.4 s or are shed | 842, 589, 653 | The same, and four callers behind 10 ms leave 3,756 |

Other traffic at a port is more usual than a port that loses two thirds of its rate, so the slots were kept.

[A window now gives them up](../../decisions/a-host-that-is-short-of-time.md) once it has counted that they are lost. That mends record-6, which has 29 unknown outcomes, and the test's buffer of 100 ms.
A much deeper buffer fills before it overflows, and [is now found by a trial](../../decisions/signs-that-mislead-a-caller.md): 475 calls end unknown, for 10,821. The exactly paced overload is as it was.
Its test's port has a coarse clock, but a finer one leaves 3,570 calls unknown, for 3,678.

Deep buffers are mended only [while no call has a timeout of under 1.8 s](../fixed/bug-the-trial-of-a-deep-buffer-shed-hasty-calls.md).

## Test

An expected failure in `crates/proto/src/tests/sudden_overloads.rs`.

    cargo test -p lanebreak-proto --lib sudden_overloads
