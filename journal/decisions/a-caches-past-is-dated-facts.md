# A cache's past is a set of dated facts

## The problem

An independent review of 0e476101 found that [the six rules](a-cache-believes-only-its-witnesses.md) emptied healthy servers in an ordinary rolling restart, gave old values under a list of addresses, and stalled with 640 servers.
A view named processes, so each restart was news. News had no date, so it voided every value up to its delivery. And what was remembered of it was bounded, so each hole was news too.

The model had never seen a loss, since it looked only for old values. 512ffc19 gave it a check: the list stays, one client runs, two servers restart, and the third must keep its values. Of 1,000 histories, these lost some:

| Bounds on what is remembered | Restarts alone: service, names, addresses | With silences |
|---|---|---|
| 1 | 981, 981, 981 | 977, 977, 794 |
| 2 | 880, 880, 880 | 898, 898, 606 |
| As released | 0, 0, 0 | 559, 559, 273 |

What must hold:

1. No replaced, deleted or cleared value is returned, but between clients that share no server, and for an immutable value whose removal no server recalls.
2. An immutable value is lost only by eviction, its server's restart, a delete or a clear.
3. While the list stays, so is every value.
4. The work for a restart or an edit grows no faster than the number of servers.

## The design

A *seat* is a name and an address. A *view* is the listed seats, and facts about the past:

| Fact, with a date | What it voids |
|---|---|
| Rival: this name was a member until then | Older ordinary values, wherever that name outbids their server |
| Bypassed: this seat's keys were changed behind its back until then | Its older ordinary values |
| Deleted, Cleared: this seat missed a removal | That immutable value, or all its older values |

Views merge by taking each fact's later date, so news may come late, twice and in any order. A client derives the facts from what each server says of itself: which view it has, and when a writer last used that.
So a paused server that returns with an old view voids nothing that was stored after it fell silent. While the list stays there are no facts, and a restarted server is simply sent the view.

1. **Claim.** A client changes a key only if every server that it reaches gives the key to that owner. If need be it has them all take its merged view. A reader applies the merged facts itself.
2. **Remove.** A server that is out of the list keeps its values while it answers, and a client removes each key there first. If a key's last owner is silent, the client waits a handover of 1.5 s.
3. **Attest.** Running clients tell each server that it has missed no fact. Ordinary values from before a time for which nobody has said so are hidden. Under a fixed list they count again if the other members remember that time.

Why no old value returns: suppose that a key of A's is changed elsewhere. If the writer reached A, then A has the fact or has lost the key. Otherwise every server that it reached showed the new view for a handover before the change.
A client that looks more often than that, and shares one of them, has seen it. It then attests A only once A has the fact. If no client looked, A has a gap, and only members that remember the gap can close it. One of those has the view.

A server remembers from its start, or from its predecessor's if it finds that one's file in `/dev/shm`. Without the file it serves at once, and only cannot speak for the time before.

A successor inherits a view and no seat, so it holds nothing until a client claims it. Beside a running cache, its view brings in another lineage only if it was in use while that cache already listed the server. So a restart still gives a server to another cache.

Three things are kept from before, because fixed bugs need them: sparing a server that a stray list leaves out, lineages that keep two caches apart, and a service's wait before it changes a key that may have moved.

### Clocks

Dates are those of a hybrid logical clock, which starts at the host's wall clock and jumps to any later date that it hears. So one host that was ahead leaves its cache ahead for good.
A successor's clock runs on from its file. But a server that starts without one, or is cut off while the others jump, dates things too early.
So the dates of a server's own past move with each jump. And a client moves up each fact that some view lacks, by as much as the servers that have it were behind.
Values' dates do not move, so [a silent server's return can then cost a newcomer its values](../bugs/open/bug-a-clock-that-is-ahead-can-empty-a-caches-new-server.md). By reading, so can that of a machine whose clock stood still while it was suspended.
That is exact to the length of a pass, so a change that followed a store by less can still seem earlier. Such a pair is by clients that shared no server.
A fact that is copied into another view after the jump [keeps its early date](../bugs/open/bug-a-clock-that-is-behind-can-let-removed-cache-values-return.md), which is an exception to property 1 without a proof.

It was a wrong guess that wall clocks hardly matter: [one that was ahead gave old values](../bugs/fixed/bug-a-clock-that-was-ahead-brought-back-a-caches-old-values.md). Two other cures were weighed and not built.
Moving all of a view's facts up at every jump would void good values whenever a host that is ahead joins. Dating all of another lineage's facts at the join would cost immutable values where clocks agree.

## What no design can do

Each proof is two histories in which every process that is asked has seen the same, and which need opposite answers. All assume that servers cannot call each other, that clients share nothing but servers and a list, and that the list has no history.
"No client" means that none ran for a handover. A is the key's server in each.

| | Must hit | Must miss | Chosen |
|---|---|---|---|
| [1](../bugs/open/bug-a-services-cache-misses-after-a-second-with-no-client.md) | A service had no client, and nothing happened (P69) | It passed to other servers and back, and clients that never met A changed the key there (P270) | Miss, for ordinary keys |
| [2](../bugs/open/bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client.md) | The list {A, B} had no client. B died, was paused, or restarted with nothing (P71) | A was cut off, the list became {B}, and the key was changed. Then B did the same, and the list was put back (Q110) | Miss, for ordinary keys |
| [3](../bugs/open/bug-cache-clients-that-share-no-server-keep-old-values.md) | B is dead, beside a running client of {A, B} (P71) | That client is cut off from B, and one that is cut off from A uses {B} (Q110) | Hit |
| [4](../bugs/open/bug-an-immutable-value-outlives-a-clear-that-no-server-recalls.md) | The first history of 1 or 2, with an immutable key (R178) | The second, with a delete or clear as the change (Q108) | Hit |
| [5](../bugs/open/bug-a-cache-of-one-server-can-empty-another.md) | B served another cache alone, and then joined A's list (P69) | The list went {A}, {B}, {A, B} (Q110) | Miss, for ordinary keys |
| [6](../bugs/open/bug-cache-clients-that-share-no-server-keep-old-values.md) | The list {A, B} had no client, and B restarted with its file (P71) | While B was down, another host had its address, and the key was changed there under the list {B} (Q110) | Hit |

In 2, A receives nothing in either history, B says nothing or has nothing to say, and the last client is new, or was paused throughout. A restart *with* the file is not covered, and costs nothing.
Nor is a restart or death beside a running client. In 1 no file helps, since the other servers are in neither list. These two are the proven exceptions to property 3.

In 3 a miss would let any dead server empty the cache. The two clients share no server that answers both.
Nor do they in 6, where a miss would let any plain restart between two jobs empty it. The miss was built, and failed both tests of such restarts.

One case lies between 2 and 3: the list {A, B} becomes {A} while no client runs, and B is gone. It may have been {B} in between. That writer shares no server with the last client, and an edit must move only B's keys (P74).
Both kinds of list keep what they did before: one of addresses hits, and one of names misses.

Three more exceptions have no proof. Property 2 fails for [a delete that cannot be noted key by key](../bugs/open/bug-a-delete-can-cost-an-absent-cache-server-its-other-immutable-values.md), property 3 for [a pause while a name moves to a silent address and clients take turns](../bugs/open/bug-a-paused-cache-server-loses-its-values-if-it-misses-an-edit-and-its-clients-end.md), and property 4 for [a roll that never rests](../bugs/open/bug-a-caches-edits-grow-dearer-in-a-roll-that-never-rests.md).

## Options

Only the last two were built.

| Design | Why not |
|---|---|
| Mend each find | kv-1, kv-2 and kv-5 have local cures. kv-3 needs views without processes, and kv-8 the end of counts for each pair, which is this design's core |
| A generation that the list's owner states | It needs a setting, and today's programs must be safe without one. So it would come on top of a design like this. In the key, it also loses every value at each edit |
| Views without processes, compared by digest, but undated | A server that returns with an old list may have taken changes or not. Without a date, a newcomer must lose its values (kv-2) or risk old ones |
| Dates as ages, converted at each hop | Each hop makes a fact a little later, and two clients never agree on a digest |
| Remove each key at all its past owners, with no facts | After any edit, stores cost a second call for good. A silent owner still needs a fact |
| The file holds only the list's digest | It would do for attestation, but would lose the removals that a silent server has missed |
| Follow the file's view to its other servers | A restart could then no longer give a server to another cache. So an inherited view counts only as said above |
| A successor inherits its predecessor's seats | It was built first. [The old cache kept the server](../bugs/fixed/bug-a-restarted-server-carried-one-caches-view-into-another.md), and a wrong file stopped its stores |
| **Dated facts** | |

## The check

    cargo test -p lanebreak-cache --lib model_tests

The model runs the real ledger and survey. It keeps the old checks for stale hits, and now also plays deletes, clears, immutable keys and files. `losses.rs` checks properties 2 and 3, with every bound at 1, at 2 and as it is.
Its wall clocks differ in some walks, but all run at one pace. Its stores are instantaneous, and a server has one name. It found these wrong guesses:

- That a gap can be closed by whoever is a member now. A witness that had forgotten was first dropped from the list, and the rest then vouched for the gap. A gap from before a departure now stays.
- That a witness is a name. The name had been pointed at another server, with a long memory of nothing.
- That clients' word for one list can run on into the next. A new client inherited it across the change.
- That a stale view anywhere is a reason to miss. A reader that alone knew of a dropped server missed for good. Only members' views count.
- That each pass can choose anew whom to ask. Three former members whose views had dropped each other were asked in turn, and no round ended.
- That a spared server may take [any delete](../bugs/fixed/bug-a-delete-went-to-a-server-that-had-just-left-the-list.md).

On real processes, the review's two recorders played kills, wiped files, pauses and one-way cuts. The first, which checks for wrong values, found none in 12 runs of 45 s. The second, which checks for losses too, found neither in 3 runs of 60 s.
It had Python hosts only, which are those that use the cache.

## Work

    cargo test -p lanebreak-cache --lib that_holds_up -- --ignored --nocapture

One client's calls, bytes and comparisons of members, and the busiest server's bytes:

| Servers | A restart | A member leaves | Server, for a restart |
|---|---|---|---|
| 64 | 128, 28 KB, 0.03 million | 192, 53 KB, 0.06 million | 1.6 KB |
| 2,400 | 4,800, 1.0 MB, 2.4 million | 7,200, 2.0 MB, 4.1 million | 49 KB |
| 4,096 | 8,192, 1.8 MB, 4.3 million | 12,288, 3.4 MB, 7.5 million | 84 KB |

Comparisons have the logarithm of sorted lists on top. An edit of *d* members sends *d* times as much. A cache's very first store sends each server the whole list, which is 330 MB for 4,096.

    python crates/python/bench/rolling_restart.py 640

That restarted 640 real servers in turn, on four shared cores, in 148 s. No load missed, of 25,600 on the way and 5,120 at the end, and the slowest refill of a server took 0.27 s. Nothing larger has run on real processes.

## What it costs

The share of loads that hit, in the review's random histories of 45 s, which have a fault or an edit every 0.65 s. Both versions played the same seeds, on a busy machine.

| Members, four seeds each | Hits before, % | Now | Stores that failed before, % | Now |
|---|---|---|---|---|
| A list of addresses | 59, 63, 64, 61 | 60, 64, 65, 62 | 19, 14, 13, 19 | 20, 15, 13, 18 |
| A service | 43, 43, 52, 48 | 38, 41, 49, 43 | 29, 25, 23, 14 | 37, 29, 26, 23 |
| A service whose clients lag | 65, 51, 58, 58 | 64, 49, 60, 55 | 9, 24, 13, 15 | 10, 28, 13, 18 |

So a service that is edited every two seconds, amid faults, loses two to five points of its hits. That was not traced. [In speed](../runs/what-the-first-fixes-cost.md), single keys and large values are level, and batches of small keys may be 17% slower.

- A list of addresses now misses in history 2, where it hit.
- An idle client with such a list sends heartbeats.
- Once a list has been edited, the delete of an immutable key goes to each server that may have held it. If one of those is silent, it takes a round with all servers.
- A server writes 48 bytes to its file at each writer's heartbeat.
- Clients and servers of 0.2.0 do not work with these, and each says so.
- **The crate did not get smaller.** Its source grew from 3,629 lines to about 4,500. The file, the clock, and removals key by key are new, and nothing that a fixed bug needs could go.
