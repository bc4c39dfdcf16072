# While DNS still gives an old record, a name's calls can reach whoever has that address

Found as: an independent review, what is left of once-1, hedges-3, tenants-1, tenants-8 and second-4

Kind: Wrong answers

Users see: If a server's IP address passes to another server with the same key while DNS still gives the old record, calls to the first server's name run on the other server until DNS is updated. That can also happen while DNS is down or takes over half of a call's timeout, if a caller with no session is routed to a standby that has had the address all along.

What to do: Use [certificates](../../../docs/certificates.md#identities), with which a call checks the name. Or give [each service its own key](../../../docs/roles.md#a-key-for-each-service). A server of another service then refuses the calls.

Proof: A server that restarts at its old address must get calls at once. A different server at that address shows the caller the same things: the same DNS answer, a new process and the right key. That holds only while servers are not told their own names. A certificate tells them, and a shared key does not.

Other tools: Plain TCP also connects to whoever has the address. TLS refuses only if the two servers have different certificates, which is like giving them different keys.

## Cause

The name is [looked up again](../../decisions/an-address-is-trusted-for-a-process.md), and the resolver says that the new process is the one meant. A restart in place looks just the same, and P161 says that it costs no error.

No rule can tell the two apart. In both, the resolver gives the same answer, and a process that the caller has never met welcomes it with the right key. Nothing else reaches the caller, since a server does not know its names.

A standby that has an address on an interface cannot know when the routers began to send it there. [The other floating addresses](../fixed/bug-a-floating-address-led-to-a-stranger.md) are mended.

## What was tried

| Design | Result |
|---|---|
| A welcome has a hash of the host's name. If the name was that of its server's host, a successor on another host is not believed for 30 s | Built, and [taken out](../fixed/bug-a-servers-own-word-on-its-age-was-misused.md). It cost a replaced host 30 s of errors, and there were three ways past it |
| Look the name up again after 0.2 s, and ever more seldom. `dns:` now does so too, whatever its TTL | Kept. It ends the error soon after the cache has the new record |
| Doubt every successor whose host's name differs | Not built. A container that is made anew has a new host name and often its old address, so each such restart would cost 30 s |
| Wait out the TTL after every restart | Not built. It breaks P161 for every name |
| A setting that tells a server its names | Not built. It leaves the default as it is |

An independent review pointed out that the proof assumes that a server cannot know its names. The proof now says so. Its cure is the setting above. Three sources of a server's names that need no setting were thought through, and not built:

| The server | Fails because |
|---|---|
| Looks up the name that the caller has dialled | Its resolver has the same stale record |
| Looks up its own address in reverse | Few zones have such records, and a service's name is not among them. It would refuse good callers |
| Compares the name with its host's | That is the first row above, which was built |

Services with [a key each](../../../docs/roles.md#a-key-for-each-service) never reach each other's servers.

## Test

`a_stale_record_does_not_lead_to_a_stranger` in `crates/lanebreak/tests/services/reused_addresses.rs`. Outside the mark, calls must follow the new record within seconds, though the TTL is 300.
