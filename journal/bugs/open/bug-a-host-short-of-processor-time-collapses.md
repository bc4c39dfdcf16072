# A host that is short of processor time fails more calls than it must

Found as: a stress trial, and `lanebreak mesh`; an independent review of 0e476101, limits-4

Kind: Calls that fail though their load fits

Users see: Under a tight CPU quota, a host fails calls that TCP carries. A mesh that is offered more than its cores can carry fails far more than the excess.

## How it showed

`lanebreak figures quota --quick` makes 84,000 calls, and one of its four hosts has a quota. Each cell is one run on ten cores of a shared VM, but for our 12%.

| Quota, % of a core | 9 | 12 | 16 | 22 |
|---|---|---|---|---|
| Calls that failed | | 11,948 to 19,506 | 6 | 0 |
| over TCP | 0 | 0 | | |

Calls then also end late: after up to 2.9 s, which includes the wait for the throttled runtime. The first release failed a third to a half of the calls at 12%.

`lanebreak mesh crowded` carries about 210,000 calls a second over either transport. At 260,000, for 3 s, 234,415 of our calls failed and 74,064 ended late. TCP had 34,990 and 483,873.
`lanebreak mesh hot` has [collapsed too](../../decisions/a-steps-timeline.md#the-drivers-policies), but only with a trial's switch. That was not traced.

The review gave one host of four 9% of a core by a control group. In three runs 21,797 to 27,711 of 107,996 calls failed, and over TCP none, whose slowest took 0.3 s.
With steps alone, TCP failed no call at 5% of a core, and Lanebreak failed calls at 8%. At those limits a call costs the throttled host about 4 us over TCP, and 7 here. The cipher, copies and a growing heap each take 6 to 15%.

## Cause

While a host keeps up, a call costs it about what TCP's does. With a backlog both get cheaper, and TCP much more so: it has one read and one write for hundreds of calls, and no state for each.
Our call has a slot, a timer, a saved answer and several allocations, which a backlog pushes out of the processor's cache. No function outside the kernel has over 4% of the collapsed mesh's time.
Growing and trimming the heap took about a quarter of the throttled host's time.

A call that will be shed has paid most of that cost by then, so each further call offered takes time from those that could succeed.

## What was tried

- [Each of the driver's and the controller's rules was switched off](../../decisions/a-backlog-in-rounds.md#a-cpu-quota). Between 9,802 and 18,000 calls still failed.
- [Longer waits for company](../../decisions/longer-holds.md) left 7,140 failures under the quota, and 349,595 in the mesh.

[A saturated caller now refuses steps as they are made](../../decisions/a-host-that-is-short-of-time.md), and its passes are bounded. That bounds its backlog at about 1.2 s of work, since a load that fits may need so much. It still finishes far less than 85% of its best.
A backlog of 0.4 s did much better, but refused loads that fit. The profile of a saturated host is flat, with a fifth of the time in the C library's allocator and copies, so the rest needs cheaper code.

[The limit now aims lower while its backlog makes calls dearer](../../decisions/signs-that-mislead-a-caller.md). At twice their load, 64 processes on four cores settle at 45,000 to 54,000 calls a second, for 19,000 to 37,000.
They carry at least 75,000 at their best, so that is two thirds at most. At four times the load, they finish about 4,000 a second, and over TCP 35,000: merely making and refusing those calls filled the cores.

[A pass now starts no more calls than it can send](../../decisions/a-pass-finishes-what-it-starts.md). A mesh of 48 then keeps most of its rate at up to 1.7 times its capacity. At five times it finishes almost nothing.

At 7% of a core, the review tried keeping the gate's tables, more slabs, no takeover by the background thread, and TCP's settings for the allocator. Each failed about as many calls as before. With no gates, 8,054 to 13,931 calls ended unknown, for none.
[Its changes for long calls](bug-a-mesh-of-pages-spends-its-cores-on-messages-that-wait.md#what-was-tried) left 17,628 failures at 9%. [A backlog's small batches](bug-a-backlog-makes-short-calls-no-cheaper.md) and [a mesh at four times its capacity](bug-an-overloaded-mesh-never-shuts-its-door.md) have entries of their own.

## Test

`lab/sim/tests/sim/quota.rs` has two expected failures. In the second, hosts that carry 8,000 calls a second complete about 3,300 when they are offered 24,000.
The simulator charges for packets, bytes and tasks, and not for cache misses. So a fix must also be judged by the two commands above.

    cargo test -p lanebreak-sim --test sim quota::
