# Bounds on what a member can make a server hold

## The problem

`docs/security.md` said that every table had a bound. A review found two that had none, and tests written to confirm them found three more. The protocol's tests had
always drained the outbox at each turn, so they could not see it grow.

| One member | Before | After (eece777) |
|---|---|---|
| 2,000 probes for 10 responses of 8 KB, while the server cannot send | 209 copies of each wait | 1 |
| The same on real sockets, for 2.5 s | another caller's calls time out | none fails; the heap grows by 19 MB |
| 100 requests for 1 MB, never granted; `memory_bytes` is 32 MB | 100 MB | 16 MB, or 24 if all the handlers had started |
| 40 one-way requests of 1 MB, whose handlers go on running | 40 MB | 16 MB |
| 5,000 empty requests, answered later with 8 KB each; `memory_bytes` is 128 MiB | 41 MB, and no limit at the answer | 16 MiB |
| Unfinished heads on eight sessions | another caller's call fails | it takes under a millisecond |

## One rule

A fixed share for each peer, as the heads had, fails at the fifth peer, or the fifth session of one. All three pools now use the dynamic threshold of shared-buffer
switches (Choudhury and Hahne, 1998): a party may take more while it holds less than `alpha` times what is free. With `n` greedy parties, `1 / (1 + n * alpha)` of the pool stays free for a newcomer.

## Long responses

| Option | Why, or why not |
|---|---|
| Count their lengths | 50 callers of one 64 MB shard would count as 3.2 GB, and the main job would be refused |
| Count only those that nobody else holds (`Bytes::is_unique`) | it is never true of Python's buffers or of mappings, and a cache's evicted value would be held uncounted |
| Count the union of their address ranges | exact for overlapping slices, but each costs as many steps as it overlaps, and a member chooses the slices |
| **Count each address and length once** | chosen. Different slices of one buffer count separately, and a small slice of a large buffer counts as small |
| Count in the protocol's server | each express thread would have a part of the limit, and count a shard again. Nor does the protocol know when a handler starts |
| **Count in the endpoint, by a guard inside the `Bytes`** | chosen. The charge ends when the memory is let go, whichever lane does that and why |

A response's size is not known when its request is let in, so one check is not enough. 10,000 small reads are all let in before the first has run. So there are three: when
the request arrives; when its handler is to start, which is the last moment for "not executed"; and when the response comes, for handlers that had all started. The last has a
higher threshold, three quarters against a half, because it wastes work and tells the caller "executed". Making the handler wait for room was no option: the memory exists by then.

Short responses are bounded in length, so the protocol sets room aside for one when it lets a call in.

## The outbox

One copy for each call is not enough. A member that raises its floor with each request frees the call, and leaves the response in the queue. So each session has a share, of
about what the socket's buffer would take, and the rest is dropped as a port would drop it. The answer is saved, and its caller asks again. A copy is known by its priority too,
or one that is starved at 6 would keep the next from 7.

## Checking the check

`siege/member.rs` speaks the protocol from its specification, against a real endpoint. With the ledger's limit lifted the heap grows by 478 MB, where the bound is 168 and 55 were
seen. Its first two versions passed with the outbox's bound removed: they made so many requests that most probes were for calls that had not been let in. With one request
in a thousand frames it fails as it should.

## What is not shared fairly

A member with many ports is many peers. Nothing shares the table of sessions, the workers or the queue for them. That needs an identity for each host, and fair queueing of handlers.

## A failure that stands

Of the seeds from 0 to 43, the last fails. Its member announces requests of 4 MB and sends no chunk of them, and the bulk lane's admission then refuses another caller's 200 KB as
overload. Admission refuses newcomers whatever their size:

    LANEBREAK_SEEDS=43..44 cargo test -p lanebreak --test siege many_more -- --ignored
