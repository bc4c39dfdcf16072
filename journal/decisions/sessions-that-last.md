# Sessions last, because watermarks outlive their server

## The problem

A caller trusted a session for 750 ms, and then repeated the handshake before a call. That is what made a restart cost no call: once a request has left, only its server could say that it never ran.
Among 19,200 peers a pair speaks every 3.4 s, so four calls in five paid a round trip and two packets.

To send at once, a caller needs a proof, from the successor, that the old server has not run the call and never will.

## Proofs

`crates/proto/tests/model/successors.rs` has three servers on two hosts, any of them alive at once, and gives any packet to any of them any number of times. It was written before the code.

| Proof | Result |
|---|---|
| **Receipt.** The request has reached the new server, which was up before it left | **Runs a call twice**, even with perfect clocks. A and B are alive; the request reaches A, which runs it; the address moves; a duplicate reaches B; B attests; the call runs again |
| **Tenure.** The new server got the old one's port, in the same kernel, before the request left | Holds against any network, but "before" compares two durations. **Runs a call twice if the caller's clock stands still**, as in a paused virtual machine: A runs the call and dies, B starts, and the call seems younger than B |
| Tenure by both ends' clocks | Not built. It would take two stalls to break, but Once would depend on clocks for the first time. It also proves nothing about calls that are sent while no server is up, so a crash would cost more calls than before |
| **Watermark.** The old server wrote down the highest number that it accepted, in memory that outlives it | **Holds** in 1,539,647 states. No clock or address is involved |

A successor that speaks only of itself cannot prove it. If one packet is enough for a live server to run a call, then a caller that hears only from B cannot tell a dead A from one that ran the call and was cut off.

The model finds a second run for each of eight mistakes: reading without the lock, accepting after unlocking, raising the watermark after the start, letting it fall, matching a session by its name alone,
taking a missing one for zero, a stale copy that survives a reboot, and an error of one. The fifth is why a hello carries `previous_check`, and the seventh why the file must be on tmpfs.

The watermarks are a mapped file, so a call pays one store. A `pwrite` for each call would cost a system call. The price of the mapping is that whoever truncates the file kills the process.

## When a session lasts

A handshake still buys something. If the server is dead for good, or its successor lacks the watermarks, a call that has waited for one ends "not executed" or succeeds, and a call that has left ends unknown. So the handshake stays wherever it is cheap or likely to matter:

| Rule | Reason |
|---|---|
| An end has over 256 sessions | Fewer cause at most 340 handshakes a second |
| The server has the host's IPC namespace, and was not dialled by an alias | A restarted container has a fresh `/dev/shm`, and an alias moves between machines |
| The silence is under 10 s | A host takes longer to reboot. With a mean gap of 3.4 s, one call in twenty is checked |
| The request is short | The bulk lane has taken a long one's buffer, so it cannot leave again. A round trip is little to it |

A congested caller was already spared its handshakes, and still is. The estimate of how many calls would need one (`lapses.rs`) went. What is left is [an open bug](../bugs/open/bug-a-successor-without-watermarks-costs-a-call.md).

## Measured

`lanebreak bench --only fleet`, one run each, on ten cores of a busy VM. The old design is the same build with a read-only `/dev/shm`. Each of the 19,200 callers has its own protocol state.

| | 5,625 calls a second: old | new | 56,250: old | new |
|---|---|---|---|---|
| Packets a call | 3.60 | **2.11** | 2.22 | 2.02 |
| Median call, us | 200 | 126 | 116 | 133 |
| The server's processor time a call, us | 103 | 78 | 38 | 39 |
| Paused for 1 s: failed; back in | 0; 476 ms | 0; 93 ms | 0; 822 ms | 67; 1,445 ms |
| Killed for 1 s: failed; back in | 396; 219 ms | **0**; 258 ms | 24,792; 890 ms | **217**; 1,026 ms |

The cost is a server that dies for good. At the lower rate a call used to leave, and so end unknown, only if its session had been used in the past 750 ms: 396 above.
Now each caller's first call in the next 10 s can, which by calculation is about 15,000 of the 19,200. The same calls fail either way.

## Idle sessions

Each use of a quiet session left a stale entry in the timer heap for a minute. A session now has one entry for its expiry, which calls leave alone.
Expiries share one waking in 5 s, and sweeps one in 50 ms.

Tried and undone: two sweeps after a lone call, for four. The simulated `paused-200` then failed 20,000 calls on each of three seeds, where it fails none. The cause was not traced.
That load fills every core, and the guess is that a server's overdue timers earn its socket earlier turns.

The new fields took an idle peer over its limit of 2,000 bytes. The replay window now gets its 136 bytes of bits only once a packet comes out of order.

## Goodbyes and drains

- A goodbye goes to every session, since a quiet one may now be used unchecked.
- A CLOSED names the watermark, and not the end of the duplicate table. So it also speaks for calls that a drain refused, if the refusal was lost.
- A call that crossed a goodbye used to wait for its deadline or a successor before it said "not executed", too late to be sent elsewhere. It now ends at once.
- A drain waits for acknowledgements, and not for a fixed time.

## Withdrawn for large fleets

Sessions no longer last because an end has many: [that broke the promise about restarts](../bugs/fixed/bug-a-large-fleet-lost-calls-to-a-replaced-server.md). The watermarks stay, for calls that a crash cuts off and for congested callers.
