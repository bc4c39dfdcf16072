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

## A resolver that is down

At first the last answer then served for any process, to keep P164, and [strangers were called](../bugs/fixed/bug-a-failing-resolver-lets-a-stranger-be-called.md). Now none does for a process that came after it.

| For a process that the caller has never met | Fault |
|---|---|
| Call it | A service's first call reaches a stranger. With a denial alone, the audit's scene `pools` had 128 of 9,967 calls do so, against 3,303 of 15,216 before any fix |
| Refuse it | An outage of DNS takes away every healthy member that has not been called yet |
| Tell its age by the clock in its welcome | That has 32 bits of microseconds, and says nothing of an address that the host gained later |
| Give the welcome a field for its age | A hello must be as long, and every packet of a caller is padded to that |
| **Put it in the watermark's bits, which are free on first contact** | |

To believe that age outright spared a first call its second lookup, but [sent calls to a standby](../bugs/fixed/bug-a-servers-own-word-on-its-age-was-misused.md) with healthy DNS. So it counts only when the lookup fails. The clock stands in where there is no age.
A call that has waited for the lookup gives a server that answers its first hello the benefit of that round trip. That is still less than a TCP connection gives.

What is left is [a resolver that gives an old record](../bugs/open/bug-a-stale-record-lets-a-stranger-be-called.md).

## One resolver

Plain names, members and `dns:` share `names/resolver.rs` and `names/check.rs`. They still schedule their lookups apart: a name looks up on demand for one endpoint, and a service in the background for many.
To delete hickory and look up at a fixed period would have been shorter, but the guide promises that a TTL is kept.
