# An address is trusted for a process, and not for a time

## The problem

Pods draw their addresses from one pool. After two of them had swapped, [calls ran on the wrong one](../bugs/fixed/bug-a-call-followed-its-address-to-another-server.md) for 29 s. No call failed, so nothing prompted a lookup.

## The options

Only the last was built. The others were ruled out by the case beside each.

| Option | Fault |
|---|---|
| A hello says which name it is for | A server does not know its names. It would need a setting, and a new wire |
| Look names up more often | It only shortens the time in which calls go wrong |
| Look up when a session is closed or replaced | A caller that has been idle for 30 s has no session, and nor has a new endpoint that shares an old service. A call that waits for the handshake would leave before the lookup |
| End a call whose session is newer than its lookup, and send it again | A plain name keeps no copy of its call. And a backup is first called just when its peer is dead, so its leg would be refused while the other waits out the deadline |
| **Hold such a call in the express lane, and release it to the name's present address** | One more event and one more command |

## Why it is right

A process that had an address before a lookup began, and still has it when the request arrives, had it throughout the lookup. The session shows both ends of that: when it was opened, and that the request is accepted in it.

A welcome already carried an `incarnation`. All partitions of a server now give the same one, so a name knows a process again in a further session. Without that, each endpoint, partition, key rotation and idle half minute would cost a lookup.
A server of the previous release has one for each partition, which costs only such lookups.

## Where it gives way

- **A resolver that fails or is silent.** Nothing can then tell a restarted member from a stranger. P164 says that the last members stay, so they do.
- **A name's very first answer** serves the calls that waited for it, if the server answers their first hello. That is as much as a TCP connection has, and spares a first call a second lookup.
- **`dns:` that lists nobody** keeps its members, but calls only the processes that it has met.
  At first it refused only a process that was known to have followed another. The audit's scene `pools` then had 128 of 9,967 calls run on a stranger, against 3,303 of 15,216 before any fix.

## One resolver

Plain names, members and `dns:` share `names/resolver.rs` and `names/check.rs`. They still schedule their lookups apart: a name looks up on demand for one endpoint, and a service in the background for many.
To delete hickory and look up at a fixed period would have been shorter, but the guide promises that a TTL is kept.
