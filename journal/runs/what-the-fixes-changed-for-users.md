# What the fixes before the first release changed for users

[The journal](../bugs/fixed) has each bug, and the README [those that are open](../../docs/known-issues.md). These are the changes that somebody who used 416700f or an earlier commit will notice.

**Speed.** The fixes were made for correctness, and have [a price](where-the-fixes-ended.md#what-the-fixes-cost). The P99 of the README's step in a flood is a quarter to two fifths longer, at the same goodput.
In test builds, small gRPC calls through the proxies are about 15% fewer, and a Tokio handler on a runtime that is full of other tasks serves about a quarter fewer calls.

**Formats.** Wire version 2 does not talk to version 1, so update all peers together, or [move them over by ports](../../docs/deploying.md#stopping-and-upgrading).

- A request states its deadline on its server's clock, which the WELCOME and a new frame, CLOCK, tell. Another, CLOSED, tells which calls a closing server never took.
- A new session's WELCOME is tied to the address that its hello came from, unless the hello asks otherwise. Behind NAT it does after a while, so a new session waits 100 to 300 ms there.
- A stream's calls have an envelope of their own, and move a chunk in parts of 1 KiB to 1 MiB. A stream to a plain method, or a plain call to a stream, ends `UnknownMethod`. One ping serves up to 127 streams.
- A transfer's claims and offers have new fields, and its server has two new methods: one withdraws a commit, and one says why a transfer waits. A failed sync has the status 507.
- vLLM's digests and SGLang's keys cover more of the engine's settings, and an adapter's path. Engines that differ in them recompute, and the caches of SGLang and LMCache start cold once.

**Calls**

- A session with no room answers *overloaded*, and a request larger than its server's memory ends *too large*. Tens of thousands of slow calls may run at once.
- Retries to a silent peer back off. A suspect is probed every 100 to 400 ms, outside the retry budget, so thousands of suspects cost thousands of packets a second.
- Removing a key stops the calls under it, which end *unknown*. After SIGHUP a changed key file takes effect in 0.1 s, and not at once.
- A long message that newer ones keep passing gets the link sooner, so those wait longer. Behind a lasting backlog a waiting message gets a packet only every 150 to 360 ms, which is a known issue.
- A tower service is awaited before its request counts as started. An error of its `poll_ready` is *not executed*, and no longer reaches the caller. A request that gets no worker in time ends *not executed*, up to 50 ms early.
- `connect` keeps its timeout. A name keeps its last address while the resolver is down, and one of over 260 bytes is refused. Lookups that hang may take 4,096 threads, and not 512.
- Short messages are copied when they are handed in, unless their `Bytes` is unique. `Request::into_body` copies a body that is shorter than its metadata.
- With `panic = "abort"`, Tokio runtimes read no sockets unless you say `Builder::tokio_has_io`.
- An endpoint binds over no other program's port. Starting on a port that a neighbour has borrowed needs `/proc`.
- A request that was held on its way does not start after its deadline. That needs clocks that run at about the same rate, but not that they agree. A session that makes no call for 20 minutes is replaced.
- A step forward of the wall clock costs a busy socket only the packets that it holds just then.
- A long request that has waited at its caller, and cannot finish in time, is withdrawn as early as any other, so that it ends *not executed*.
- A call that crosses a close ends *not executed*, even if one packet of the goodbye is lost. A hedged call keeps its backup's error, though its caller was paused.
- A cut of the window that lowers no delay is undone, and calls to a peer that loses little are not shed for another's overload. Nor are a quiet caller's to one that answers far sooner than the bottleneck.
- A caller's own pause is not taken for a queue.
- A host that is behind with hundreds of long messages stops giving way to other threads, and gives turns less often.
- A long message gets past senders that keep a slow link of their own full. On a long path, one that is short of time recovers sooner from a loss.
- Each outgoing interface has bulk sockets of its own, and each express port a reserve for when dead neighbours fill its socket. Both ask netlink.
- A burst of short answers to one caller is kept in a reserve of the whole endpoint, which by default may take 224 MiB more. `held_bytes` reads higher, since it counts the tables of calls too.
- A caller that is behind with its timers gives a call up 20 ms after its timeout, and not 50.
- Endpoints may close each other from inline handlers. One of those closes returns before its ports are free.
- A drain waits up to two seconds for the handlers of one-way messages.
- The endpoints and transfers that a child of `fork` makes wait for no lock of ours that its parent held. In Python, its first warning is logged.
- `stats` and `suspects` wait for no lock, and a waker that blocks holds up no other call.

**Streams and gRPC**

- A tonic upload whose producer stops after its call was dropped no longer looks whole to its handler. Nor can the responses of a handler that returns just as its server gives the stream up.
- Requests or responses whose producer is dropped by the shutdown of their Tokio runtime no longer look whole. Nor does an upload through an `Upstream` whose runtime shuts down, though for grpcio only a standby covers a shutdown within a message, on a shared connection, or while the server is behind.
- Responses end only when their handler returns. A trailer may have 2 MiB, and a stream's metadata 1 MiB. A stream whose smallest part cannot cross for a minute ends with `Doubt::Stalled`.
- A stream whose sender is dropped, or whose server drops its first call, ends *unknown*, with `Doubt::BrokenOff`. It used to say *executed*, though its handler might not have begun, and on a busy host it could even end cleanly.
- A unary call is one Lanebreak call up to 64 KiB and 0.3 s, and not 1 MiB and 0.7 s.
- An outcome that a handler passes on from another call becomes *unknown*. `grpc-timeout` is the time that is left.
- `proxy out` gives each call a connection of its own, which takes a descriptor in the server too, and ends the calls of a server that ignores it for 1.4 s. It sends uploads to gRPC's C core in a way that lets it [show a cut](../../docs/grpc.md#what-a-call-is-promised).
- After a pause of `proxy out`, a backlog of short messages no longer holds up other calls for seconds.
- `proxy out` cuts an upload to gRPC's C core before a message of over 16 MiB that it cannot copy for its standby, and the call is `UNKNOWN`. Such messages share 1 GiB, so a few of hundreds of MiB at once can fail, and one of over 1,040 MiB always does. So does one beyond `ulimit -f`. `--no-standby` lets it pass.
- One cut upload in some thousands no longer looks complete to grpcio by chance.
- With its first such upload, `proxy out` starts `proxy standby`, which cuts them if the proxy dies, also within a long message. An upload for whose standby there are no descriptors, or whose standby a sandbox forbids, is not executed. `--no-standby` does without it.
- `proxy in` takes 4,096 connections and 32,768 calls, and holds each message back until it is whole, for which it may take 1 GiB more. It drops a request's trailers.
- A gRPC call's path and metadata may have 1 MiB, and what calls have beyond 8 KiB each comes out of 32 MiB that they share.

**Transfers, the cache and the commands**

- A push whose order cannot be known fails as `Superseded`. New errors are `Unsynced` and `Restarting`, and `Transfer::may_have_committed` says whether a cancellation may have come too late. A store's own `Draft` should call `publish`, or a push that waits for its commit fails as `Superseded`.
- Servers on several hosts of a network file system see each other's pushes at once, where an earlier push could replace a later one, and a pull could give an old object. Each attempt there has a draft of its own, since locks may not be shared: upgrade all of them. [Some cases remain](../bugs/fixed/bug-hosts-that-share-no-locks-share-a-draft.md#what-remains), and only FUSE was tried. A transfer there lists its folder twice, and copies its draft to resume.
- Devices, pipes and sockets are refused as destinations, and pipes and the files of `/proc` as sources.
- A file is read twice where a write could escape its times, as on tmpfs, where a push takes about half as long again. Elsewhere its sender takes a brief lease, and may get a `SIGURG`. On a network file system the second reading bypasses the cache. It also works where syncs are forbidden or skipped, if `FIEMAP` or direct reads are allowed.
- A resumed draft is read back from the disk, and one of another owner or with other permissions is not resumed from. Where file times are whole seconds, a push takes up to a second longer.
- [Some waits of a transfer](../../docs/transfers.md#how-long-a-transfer-waits) that had no end now end as `Stalled`: after ten minutes in which a crowded path loses most of its packets, and after an hour of a sync, or of refusals by a peer that serves nobody.
- A transfer waits for file descriptors. The commands that serve raise their limit on those, and outlive their log.
- A broken path ends a transfer in about 30 s, even in a crowd. A sound one waits out a flood, a pause of its own host, a lost ping, and a server that drains and restarts, even twice in quick succession.
- A transfer by name moves on from a dead address, gets its pace back on a long path, and backs off on a crowded link. Dropping a push that failed in its commit withdraws that commit.
- A server whose own folder has been renamed or replaced refuses transfers, and no longer writes into the old one. `cp` passes over a name's dead address.
- A pull to a path that ends in `/` is refused. A child of `fork` no longer keeps a closed draft locked. Pulls to relative paths, and closed cache clients, hold far fewer descriptors.
- A push does not replace a link to a folder within the served one, even when descriptors are short, if the link stays inside or begins with the served path, as given or as it really is. It follows none out of the served folder. On Ctrl-C or SIGTERM in its commit, `cp` first tells the server.
- In the cache, a store that was given up no longer undoes a later store, delete or clear. Of a key that a batch stores twice, the last value stays. A change that ran before a restart is not called "not executed", and a delete that meets a restart fails for keys that it may have removed unseen. A server may be bound in a child of `fork`.
- A cache's client writes no short value to its buffer after `close` has returned.
- The metrics port takes 32 connections, each for one request.

**Python**

- `stream` and `arrivals` raise `errors.CutShort` when asked for more after an error or an abandoned wait, and are no longer generators. A stream's handler starts once its client has finished sending, and refuses a second request.
- A message in more than 4,194,304 pieces is refused. `errors.Unsynced` is new.
- A transfer that is cancelled after its rename succeeds, and the cancellation takes effect at the task's next `await`.
- The vLLM connector refuses non-causal models and `without_keys`, and recomputes a prompt of over 1,048,576 blocks.
- `LanebreakLMCacheConnector` adds an engine's settings and a request's adapter to LMCache's keys. With LMCache's own connector, its servers share nothing unless they are given a `tag`.
- The connectors tell weights and adapters apart by a hash of their whole files and configuration, or by a hub's commit, the files of it that are loaded, and most edits in its cache, even if they are undone during the loading. Each process hashes them as it starts, twice if it loads them, at about 1.5 GB/s. An engine that was given new weights, or reset under LMCache, shares with no other until it restarts.
- Weights that cannot be identified (from an object store, `dummy`, or changed as the engine started) share no KV unless the engines have one `weights_tag`. The package brings a plugin for vLLM and SGLang, which looks at the files before they are loaded: list `lanebreak` in any `VLLM_PLUGINS` or `SGLANG_PLUGINS`.
- A stream that is cut by the shutdown of its server's event loop fails, and no longer looks complete.
- On an event loop, no handler begins after its deadline or after `close`. A call whose task is cancelled before it begins is *not executed*, and such a stream waits again. A plain function runs in a task too, which costs its loop about a third more, or 13 us a call.
- `arrivals` that another thread closes end only once their requests' buffers are free.
- A `Lent` message is returned even if its call is refused for a bad `timeout`, or for another message of its step.
- Closing an endpoint, a cache's client or an LMCache connector frees its descriptors. A Python `Cache`'s `server_of` then raises `Closed`.

**The lab**

- `recovery` exits 1 if a rule is broken, and `survey` if a message stalls. `generate` has [harder seeds](../../lab/sim/README.md#random-workloads), from ten million on.
- [The audit](../../lab/audit/README.md) judges real processes under faults against the promises.
