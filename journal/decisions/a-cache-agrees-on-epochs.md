# A cache's clients and servers agree on epochs

## The problem

Over a service whose members change, a key could move from server A to B and back. It then had A's old value, whatever had been stored or deleted on B.
The guide said to use such a cache only for keys that name their contents, which left a wrong answer one mistake away.

A key moves back in two ways: a member returns with its memory, as after a failed readiness probe, or a member that had joined leaves again.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Each client clears a server that it has seen return | A client that starts later has seen nothing. A thousand clients clear it a thousand times |
| The members' hash is part of each key | Every change loses the whole cache, and the old values return with the old members |
| Servers forget unless clients keep confirming them | A restart of all engines, which is when a cache is most wanted, empties it |
| Servers follow the service themselves | They need an option, and their own name as clients spell it |
| **Servers remember a numbered membership, and clients hold a lease on it** | |

A client asks every member for its epoch, takes the latest, and begins the next if its own members differ. A server that enters the next epoch forgets the keys that come to it from members that left.
One that has skipped an epoch, or was no member, forgets all. The other keys keep their values.

The lease of one second makes this hold for a client that never saw the change. An epoch begins at least a lease after the one before, and while it is new, a key that it moved cannot be changed.
Without the first of these rules, clients that disagree on the members would begin epochs faster than servers hear of them, and each skipped epoch empties a server.

## What it costs

- A client that is in use makes one more short call to each server a second, and that batch waits one more round trip. A client with a fixed list makes none.
- Stores of the moved keys fail for one or two seconds.
- There is no quorum. If every server and client that knew of an epoch is gone, a server from before it is believed.

`crates/cache/tests/members.rs` has both ways of moving back, and three clients that change their members at random while a model checks each load.
