# A cache's server believes what it holds only while its witnesses can vouch for it

[Dated facts](a-caches-past-is-dated-facts.md) have replaced these rules, which lost values.

## The problem

[Epochs](a-cache-agrees-on-epochs.md) were an agreement among clients with no quorum, on a counter that restarts. An independent review found eight bugs in and around them, three of which gave old values.
They had four causes: a member was a name and not a process; a member that left was never told; silence counted as consent; and numbers from before a restart outranked those after it.

Servers cannot settle this among themselves. They do not know the service or their own names, and `deploy/cache.yaml` lets them send nothing. So clients must carry the word.

## The rule

A *view* lists the members' names, and the process that has each. Views have no order, and there is no agreement on one. Each server counts the views that it has entered, and remembers how far it has heard of each other server's count.

1. **Claim.** A client changes a key at a server only if every server that it can reach is in a view that gives the key to that one. It has them enter its view if need be, former members too.
2. **Forget.** A server that enters a view, or hears that another has, forgets the keys which that view gives to others. The same goes for the view of a server that was silent as it entered its own.
3. **Hear.** A client uses a server only within a lease (1 s) of checking that it has heard of every view that the others have entered.
4. **Doubt.** The others in a server's view are its *witnesses*. If for a lease no client has told a server that it is still a member, it hides what it holds until each witness has been heard.
5. **Wait.** A key whose last owner cannot be reached is changed only after a lease and two heartbeats (1.5 s), which is a *handover*.
6. **Attest.** A client of a service believes a value only if clients have seen the service give its key to that server ever since, with no break of a lease. It changes a key only once they have seen that for a handover on end.

In rules 4 and 6, the lease counts [from when the next heartbeat was due](../bugs/fixed/bug-a-pause-of-under-a-second-emptied-a-services-cache.md).

Rule 6 alone is enough while a service's clients have the same members. Before a key of A's is changed on B, the service has given it to B for a handover. Nobody attested it at A meanwhile, so A's spell has a break, and no client believes the older value.
A client attests for all the time in which it has run with the same members, so a pause or cut of a server costs no value. The server only keeps the record, and each client sets its own floor by it, so no lookup removes anything.

The other rules are for fixed lists, and for clients that disagree. Suppose that a key of A's is changed elsewhere. If the writer reached A, then A forgot the key. Otherwise suppose that it reached one of A's witnesses, W, which knew of A's view. W entered the writer's view, and the writer waited.
A reader's check of A is younger than that wait. If W answered it, A heard of the view, and forgot the key. If W was silent or had restarted, A went a lease without being told that it was a member, and hides the key.

Six details limit what a stray client or server may cost:

- A server that a view leaves out is [spared](../bugs/fixed/bug-a-store-with-a-shorter-list-empties-the-servers-left-out.md) rule 2 for as long as it answers. A client removes each key there before it changes it.
- Each view inherits a *lineage* from the one before. Rules 1 to 3 do not follow a view of another lineage, so [two caches](../bugs/fixed/bug-two-caches-emptied-each-other-over-one-reused-address.md) stay apart.
- Only a store, delete or clear claims a view, or else a client that sees its own members change after the servers agreed with it. So a lookup with a wrong list removes nothing.
- A role that may only read cannot deliver news, since it could make them up. It asks for no value from before it found the server behind, until a writer has delivered them.
- A member that is silent to a writer for 0.75 s [loses its seat](../bugs/fixed/bug-a-pause-beside-a-dead-cache-server-cost-a-healthy-one-its-values.md), but not its keys. It is no witness until it is back.
- Rule 4 does not apply to a server that fixed lists name by its address, since nothing can lead its clients elsewhere. If such a list is edited and edited back, it has only the other four rules.

## What no rule can do

Each of these is two histories that look the same to every process that is asked, and need opposite answers.

| | One history | The other | Chosen |
|---|---|---|---|
| [1](../bugs/open/bug-a-services-cache-misses-after-a-second-with-no-client.md) | A had no client, and must hit (P69) | Clients that never met A used B meanwhile, so A must miss (P270) | Miss for a service, and hit for a fixed list |
| [2](../bugs/open/bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client.md) | B died while no client was open, and A must hit (P71) | A was cut off, its keys were changed on B, and then B died (P270) | Miss |
| [3](../bugs/open/bug-cache-clients-that-share-no-server-keep-old-values.md) | A and its client are a healthy cache | That client is behind, and others use B alone | Hit |

## Options

| Design | Why not |
|---|---|
| Patch the epochs: identities, a lapse, and word to those that left | The numbers still restart, and clients that begin epochs at once still empty servers |
| Each request carries the members' hash. A server forgets after a lease with no matching request, and changes wait a lease after a new hash | It does cure history 1, by choosing the miss. But it empties every cache that is idle for a second, and every server at each change. A new cache's first store waits. It still misses a name that is pointed away and back while another client keeps the old server's lease alive |
| Believe a majority of the witnesses | It would narrow history 2 to two servers. But a writer must be able to go on with a minority, as after scaling four servers down to one, so the two need not meet |
| Use the time at which a `file:` was last changed | DNS has no such time. A new pod's copy of the same file looks just like a rollback, so each restart of the engines would empty the cache |
| Gossip a growing set of views | It cannot be cut short without losing one that a silent server has yet to hear of. Counts for each server can: one that is too far behind forgets everything |
| Rules 1 to 5 | They chose the hit in history 1 |
| Rule 6 alone | Clients with cached DNS records disagree for seconds, and would give each other old values. Fixed lists would have to miss after every idle second |
| **The six rules** | |

Rules 1 to 5 were built first, and then the sixth. The other designs were not.

## The check

`crates/cache/src/ownership` has no I/O, so the model runs the real code: four servers, three names of which one can be pointed elsewhere, and clients that are new, idle or may only read.

    cargo test -p lanebreak-cache --lib model_tests -- --include-ignored

- Every history of a change and a change back under any two silences or restarts, 181,632 in all. The ignored test allows three faults and any last members, or two changes.
- Random histories of 600 steps, in which clients' messages interleave and each client has its own cuts. In one family all follow one source. In the other each has any members that it likes, but one server is common to all. Each is played with services and with fixed lists.
  Each ends by checking that every store succeeds, and that every client finds it.

Services are checked with no excuse, and so are fixed lists that share a server. Only a fixed list of names that shares none has one, for history 1.
The model does not combine clients that disagree with cuts that leave them no server in common, which is history 3. Its stores are instantaneous.
The excuses that are told of below are now only that list's, and the one for lineages is only that of the ignored walks of fixed lists that disagree. That brought out [one bug](../bugs/fixed/bug-a-vacant-seat-was-filled-without-a-wait.md), and a seed for [an open one](../bugs/open/bug-cache-clients-that-share-no-server-keep-old-values.md).

Each of rules 1, 2, 4 and 5, and the reader's floor, was taken out in turn, and the model found a stale hit each time. The audit's scene `witnesses` checks real processes, and broke P270 20 times on the epochs.

The first random walks had too few faults to notice that rule 4 was gone. With more, 15 of 120,000 failed, all by partitions with clients on both sides.
Three were a bug: a server that was cut off goes on in a view that the others have already heard of, so after the heal they kept keys that it had changed since. That added the second sentence of rule 2.
In the other twelve the writer reached only a witness that had never learnt that it was one. That is history 1, and the model's excuse was widened to say so.

One more walk of 200,000 had a client pause between hearing a witness and telling the server. Testimony now expires after a lease.

With lineages the excuse was widened once more: a client of another lineage is another cache's. That also covers clients that begin one cache at the same moment with different lists, for as long as they disagree.

The model missed [a stale hit](../bugs/fixed/bug-a-batch-stored-on-a-keys-former-owner.md) that a review found, since it placed each key by the members of the moment.

Reading the traces showed another bug. A reader kept its floor after a writer had delivered the news, and so missed that server's older values for good.

A wrong guess: that the servers are settled two seconds after the last fault. The model found that a client which alone knows of a former member delivers that news only once the servers are in its own view, which costs some values a second time.

## What it costs

Measured from Python on four shared cores, once each, so the times are rough.

| | Epochs | Now |
|---|---|---|
| Lookup, load and store of one small key, four servers | 57, 106, 210 µs | 64, 110, 229 µs |
| A new client's first store, 4 and 100 servers | 7, 35 ms | 7, 80 ms |
| An idle client's share of a core, 4 and 100 servers | 0.05% | 0.3%, 2.5% |

- A client has one more thread. Its work at each heartbeat grows with the square of the servers.
- A fixed list now takes part too. A batch that needs a round may wait once for another server's silence: 0.25 s with a list of addresses, and otherwise `timeout`.
- Clients need servers of this version, and say so. Older clients with a fixed list work as before, but those with a service miss until they are upgraded. Serving both would mean keeping the epochs, old values and all.
- Histories 1 and 2 lose values that were kept before. Under a service, the first change after a second with no client waits 1.5 s, which the table does not include.
