# The cache's calls

## A value travels alone

A message is one buffer. To put a key in front of an 8 MB value, the client would have to copy the value. Putting a
hash of the key in the call's 64-bit method would allow a collision to return wrong bytes. So a client offers a batch
of keys in one short call, gets a ticket for each, and sends each value to its ticket's method. Loading has the same
shape: one short call for the lengths, then a call for each hit, straight into its buffer. This was reasoned, not
compared: it costs one short round trip for a batch.

That first call is also what makes misses prompt. It waits 0.3 s, where a value has to be allowed two seconds.

## Streams

Two endpoints move bulk on one thread at each end. `lmcache bench l2` with 8 values of 8 MiB, on loopback, in MB/s,
three runs each, the server with eight lane threads:

| Client endpoints | store | load |
|---|---|---|
| 1 | 497, 1,802, 1,729 | 1,135, 1,459, 1,483 |
| 2 | 2,026, 2,252, 1,872 | 1,398, 2,843, 1,828 |
| 4 | 2,838, 3,177, 2,747 | 4,275, 3,369, 3,161 |
| 8 | 2,998, 3,492, 3,369 | 3,485, 4,156, 3,494 |
| Redis, one run each with 1, 2, 4, 8 workers | 1,012, 1,117, 1,229, 1,294 | 757, 845, 782, 789 |
| The same with 4 I/O threads | 1,001, 1,138, 1,255, 1,280 | 840, 894, 878, 824 |

So on loopback, where cores are the limit, one stream is not twice as fast as Redis, and the lead comes from using
more cores. On a real link the default is a stream for every 25 Gbit/s, and the streams divide the link's rate.

Random ports put several streams on one server thread. Choosing ports that fall on different threads took a round of
stores from about 20 ms to between 11 and 18. It did nothing that we could see for loads, which stayed near 16 ms.

## Cold memory

The 497 above looked like noise, until a later run stored at 1,246 MB/s, level with Redis. Both were first runs after
a pause. Runs on busy and on free cores differed far less. Waiting four seconds before each run made it the rule, which
fits a virtual machine that hands free huge pages back to its host. Runs made back to back had been flattered by the
memory that the last one freed. Milliseconds for each round of 64 MiB after the warm-up, each run after a pause:

| | run 1 | run 2 | run 3 | run 4 |
|---|---|---|---|---|
| Nothing | 38, 54, 71, 70, 57 | 51, 45, 54, 65, 53 | 13, 17, 59, 68, 42 | |
| Claim 1 GiB while idle; give it back as values arrive | 29, 9, 31, 24, 10 | 33, 43, 14, 15, 10 | 27, 22, 10, 17, 11 | |
| The same, giving 256 MiB ahead when a burst begins | 11, 10, 11, 11, 11 | 20, 19, 15, 15, 14 | 18, 15, 14, 15, 16 | 13, 12, 17, 10, 11 |

The last is `server/headroom.rs`. It relies on the kernel reusing freed pages first, and does nothing for a burst
beyond 1 GiB into an empty cache. A full cache needs none of it, since evicted values give their buffers to new ones.
An arena of our own would be surer, but would strand memory when the sizes of values change. The benchmark now pauses
before every run.

## Beside Redis, before both lanes were rebuilt

    scripts/check-lmcache --seconds 1.5     # needs redis-server, and installs about 7 GB

It runs `lmcache bench l2` with eight values of 8 MiB, which verifies its data. Then it times lookups of eight keys through LMCache's
adapter while two other clients load 8 MiB shards as fast as they can. Redis 7.0 runs without persistence. On loopback,
on a 32-core VM, over three runs of three rounds, before both lanes were rebuilt:

| | store, MB/s | load, MB/s | lookup P99 under load, ms | the others' load, MB/s |
|---|---|---|---|---|
| **Lanebreak** | 4,499 to 6,159 | 5,515 to 6,921 | 0.53 to 0.69 | 14,181 to 15,562 |
| Redis | 1,433 to 1,530 | 862 to 1,092 | 112 to 133 | 1,005 to 1,087 |
| Redis, 8 I/O threads | 1,358 to 1,624 | 988 to 1,077 | 109 to 123 | 1,157 to 1,219 |

Redis answers only a hundred lookups in that test, so its P99 is nearly its worst. Lanebreak's lead in MB/s comes mostly from
eight streams, and so from cores: on 16 that were busy with other work, stores were only 1.5 to 2.2 times as fast as Redis's.
Across a link that either can fill, expect a lead in lookups alone.

Last, the script kills one of three servers while shards are being loaded, and checks that the other two servers' shards still arrive byte-exact.

## One endpoint after all

With stripes, one endpoint uses all its bulk threads for one server, so the client no longer has one for each stream. Sixteen values of 8 MiB on loopback, in GB/s, three runs each in turn:

| Cores | Store: several endpoints | one | Load: several | one |
|---|---|---|---|---|
| 32 | 3.5 to 4.2 | 9.4 to 10.0 | 6.8 to 7.0 | 7.5 to 8.8 |
| 8 | 3.3 to 5.1 | 4.2 to 5.0 | 3.4 to 4.3 | 4.4 to 4.5 |
