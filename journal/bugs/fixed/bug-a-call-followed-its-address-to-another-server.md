# A call followed its name's old address to another server

Found as: an independent review, once-1 and once-2

## How it showed

Two named members restarted and got each other's addresses. For 29 s, puts by key were confirmed by the wrong member, and were then missing (once-1).
A name was deleted and another server got its address. That server answered the name's calls with no end (once-2).

## Cause

An address was trusted for 30 s, or until a call failed. A restart between two calls fails none. And both copies of the lookup kept an address that answered, even after the resolver had denied the name.

## Fix

Rule S10. The express lane holds a call whose session is newer than the lookup of its address. The name is looked up again, and the call goes where it now leads, or ends "not executed".
[The decision](../../decisions/an-address-is-trusted-for-a-process.md) has the designs that lost.

The check is where every request leaves, so it covers plain names, listed members, `dns:`, backups, `connect`, a stream's first call, the proxy, and the cache's calls through its service.
`dns:` had the same fault for as long as its TTL. Transfers and the cache's later calls go by address, and have checks of their own.

A plain name drops its address at a denial. A member keeps it only while the same process answers there.
Records may lag behind a restart, so after one a name is looked up again from 200 ms on, backing off to 30 s.

A caller can know no more than its resolver. While that gives the old address, fails or is silent, a new process there is taken for the name's, as P164 demands.

## Test

`crates/lanebreak/tests/services/reused_addresses.rs`: its first seven tests failed before the fix. The eighth shows that a restart still costs no call while the name server fails. The ninth is for a hole that the audit found in the first version.
`crates/proto/src/tests/holds.rs` checks the protocol's part, and the audit's scene `pools` plays five names on four addresses.

    cargo test -p lanebreak --test services reused_addresses
    lab/audit/run pools

## Cost

The first call to each process by a name waits for one more lookup. With a silent resolver that is 200 ms for a plain name, and a second for a member. A call by a name allocates once more.
While its name is denied, a member that has never been called cannot be.
