# Methods that are declared idempotent

**The problem.** Among 19,200 endpoints a pair talks once in three seconds, so four calls in five first pay a handshake: 3.9 packets a call, and two round trips.
The handshake is what keeps *not executed* true across a restart (P28), and [no protocol can drop it and keep that](sessions-that-last.md#proofs). But most of a step is lookups, which may run twice.

## The rules

- A declared call leaves at once in any known session, unless the monitor has its peer as silent. It shares no bundle with others, and raises no watermark. After a restart it is sent again.
- **Until its server has said that it has the call, a silence ends it as it would a call that waits for a welcome**, but as *unknown*. That is 100 ms for a service's call, which the service then sends again, and suspicion for another.
- Through `any()` or `or_next()` it has a backup. Its legs may reach one server.
- Once a copy may have run, the call never ends *not executed*. The lane keeps that for its own copies, and the call's slot for a service's.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who declares | The caller, for a method, when it binds. HTTP and protobuf also make it a property of the method | The server, in its WELCOME. That may be no longer than its HELLO, and a successor might declare less. A form for one call, which could be passed on by mistake |
| Which services have replicas | Those called by `any()` or `or_next()`, by which the caller already says that any member can answer | A backup for every call by key. The next member may lack the key, and its miss would be a wrong answer |
| A call that has left for a dead member | It gives up after 100 ms, as the handshake that it skipped would have | Waiting for its deadline. Declaring a method would then have cost calls whenever a pod returned at a new address |
| One that the server is working on | It stays through a silence | Giving up too. A pause would restart a slow handler, which might then lack the time |
| gRPC | `idempotency_level` gives a Go client's call a backup among replicas | Skipping its handshake. A unary call is a stream, which has its own rule against a second run. tonic's generated code does not keep the option |
| Pings | Not declared | They are idempotent, but their *not executed* is how tools tell an absent peer from a slow one |

## The rival: a fence on the kernel's clock

A prototype on bcfcbf23 spared *every* call the handshake. It follows Liskov's at-most-once messages, with the kernel's monotonic clock as the stable storage.
A WELCOME names its server's kernel, namespaces and address, and says when the port was bound. A server runs no request that claims to have left over 10 ms in its future.
So a call that claimed a time 10 ms after a successor's bind, in the same kernel, cannot have run at the predecessor.

A model check of 6.8 million states found Once to hold under loss, duplicates, moved and floating addresses, stalls and skew. It fails only if a snapshot sets a host's clock back while a caller's clock stalls.

| One caller among 19,200 peers, on four busy cores | bcfcbf23 | The fence | TCP |
|---|---|---|---|
| Packets a call | 3.86 | 2.26 | 3.35 |
| CPU a call, caller + server, us | 39 + 44 | 31 + 30 | 23 + 26 |
| Step P50, ms | 1.7 | 1.5 | 0.9 |
| *Unknown*, of 617 calls begun over 100 ms after a crashed server's successor was up: in the same namespace, with no watermarks | 4 | 0 | |
| The same, with the address moved to a new namespace | 2 | **273** | |
| A server of 19,200 callers is killed for 1 s: failed calls | 0 | **5,288** | 2,412 to 3,002 |

**It was not chosen, because it weakens P28** for every call: a replaced pod is a new namespace, and each caller then loses its first call there. It also makes Once depend on a clock.
A declaration saves the same packets for the calls that matter, and a crash then costs them nothing.
