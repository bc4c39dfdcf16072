# A review of the cache's dated facts

An independent review attacked [the new design](../decisions/a-caches-past-is-dated-facts.md) as of aa933326, and checked its proofs. It used the command and the Python package, unchanged, as separate processes.
Each server had its own `/dev/shm`, and libfaketime set the wall clocks. Every find went away with its trigger left out.

## Finds

| Name | What happened | On 0e476101 | Now |
|---|---|---|---|
| cache-3 | With one clock a minute ahead, and a restart without the file, replaced and cleared values returned | No | [Mended](../bugs/fixed/bug-a-clock-that-was-ahead-brought-back-a-caches-old-values.md) |
| cache-14 | The same after the first mend, if a third server brought the later date | No | Both scenes are mended. [A rest is open](../bugs/open/bug-a-clock-that-is-behind-can-let-removed-cache-values-return.md) |
| cache-15 | After the second mend, a clock's jump and a paused server's return emptied a newcomer | Yes, with no jump | [Open](../bugs/open/bug-a-clock-that-is-ahead-can-empty-a-caches-new-server.md) |
| cache-8 | A successor with its file did not pass on a clear | Yes | Mended |
| cache-7 | An old file vouched for a time in which another host had its address | Yes | [Open](../bugs/open/bug-cache-clients-that-share-no-server-keep-old-values.md), with proof 6 |
| cache-1, cache-2 | A restart no longer parted a server from its last cache. One cache's clear emptied the other | No | [Mended](../bugs/fixed/bug-a-restarted-server-carried-one-caches-view-into-another.md) |
| cache-6, cache-10 | A flipped bit in a file, or another member's file, stopped stores for good | No | Mended |
| cache-5 | One store that listed the servers by name, not address, cost them all their immutable values | Half of them | Mended |
| cache-9 | A paused server lost its values to another's restart beside a client, and a later break between jobs | No | Mended |
| cache-4, cache-11 | A paused server lost its values when another left, or moved to a new address | Yes | Both scenes are mended. [A rest is open](../bugs/open/bug-a-paused-cache-server-loses-its-values-if-it-misses-an-edit-and-its-clients-end.md) |
| cache-13 | With `timeout=2` and a dead member, a change of clients cost a service its ordinary values | No | Mended |
| cache-12 | In a roll with no rest, an edit's traffic grew with the square of the servers | Not tried | [Open](../bugs/open/bug-a-caches-edits-grow-dearer-in-a-roll-that-never-rests.md) |

## The proofs

No proof has a wrong step. But most show less than their bugs cost, or rest on more than they say.

| Proof | Verdict |
|---|---|
| 1 | It holds between P69 and P270. But its writers share no server with the reader, which property 1 excepts, so only P270 forces the miss. The entry's second loss, beside clients that may only look up, has no proof |
| 2 | It holds, and extends to any number of servers, since the list may have been B alone. So one death among 640 hides the ordinary values of 639. That a list of names loses them when it drops B is a choice: a list of addresses hits there |
| 3 | It holds if a store must succeed under a list that has lost a silent member. The proof leaves that unsaid |
| 4 | It holds. cache-3 and cache-8 lay outside it |
| 5 | It holds only if B has not restarted, which cache-2 showed. The loss is not confined to ordinary keys: one clear in the small cache costs the large one its immutable values too |
| 6 | It holds. It chooses the old value, as property 1 allows for clients that share no server |

So none of the four properties holds in full: each has an exception that no proof covers, which the decision lists. The first three held in the random histories below, and the fourth for restarts and single edits.

## What held

- A new recorder looked for lost and old values, of both kinds of key, under addresses, names and a service. It played kills with and without files, pauses of servers and clients, one-way cuts, edits and skewed clocks.
  In 24 runs of 40 or 45 s, with 1,662 events, none of 111,006 hits was old and none of 9,599 values was lost. It spared one client where proofs 1 and 2 apply, and one server under edits. It found none of the bugs above.
- kv-1 to kv-5 and history-9 to history-11. The earlier review's first recorder found nothing in 3 runs, and its second nothing in one, with Python hosts only.
- `rolling_restart.py 640`, also with the default timeout: 166 s, and no miss. The count of work for 4,096 servers passed.
- After the mends, each scene that is called mended held on d37dda06. Just before that commit, so did kv-1 to kv-6, history-9 to history-11, and 12 more runs of the new recorder. The 640 servers were not run again.

## The tests that had changed

| Test | Verdict |
|---|---|
| A death between two clients of a list of addresses is now an expected failure | Weaker, and R182 with it. Proof 2 covers it |
| Waits of 2 s for 1.5 s; the unaware client's fixed list; the reader's exact count; the handlers of delete and clear | As strict |
| The model excuses a witness that is silent or has left | Looser. The open entry on clients that share no server describes those histories |
| The ignored long walks have 20,000 seeds for 100,000 | Looser. They have their 100,000 again, but have not been run that far |
| The exhaustion trials do not judge the other caller after a stall | Looser only on a stalled machine |

## Leads

These were only read.

- A server that catches up on one missed delete may never hear of an earlier-dated one that another client is still recording.
- A claim that repeats a missed delete outdates a store of that key which is on its way, though the store succeeds.
- With a long `timeout`, a member that falls silent just after its greeting holds up a round until the others' attestation lapses.
