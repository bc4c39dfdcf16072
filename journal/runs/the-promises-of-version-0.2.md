# The promises of version 0.2, as an independent review read them

A copy of that review's list. Other entries cite its numbers: P and Q are the project's own, and R, C and D are the review's.

This is what the brief and the documents promise at commit 0e476101. It comes from reading only: nothing here was run.
Part 1 is the project's own list. Part 2 is what that list leaves out or states more weakly. Part 3 is the conditions and limits, which are not part of the promises. Part 4 is the contradictions.

## 1. The project's list

This is docs/promise-list.md, with links as plain text. It has 191 lines numbered P and 91 numbered Q.

This page numbers everything that the manual promises, so that the audit can give a verdict on each line. Other tests cover what the audit does not.

**A number never changes, and no line may be weakened or dropped.** A line that the code does not keep is a bug, and no condition in a guide excuses it.

A line that lets a call run at most once, or never be sent again, does not bind a method that its caller has declared idempotent.

### The five

What you may rely on explains these and the next two tables.

| | Promise |
|---|---|
| P1 | A message is delivered only whole and byte-exact, or not at all. |
| P2 | Every RPC ends within 2 seconds, with a response or an explicit error. Nothing hangs silently. |
| P3 | A live server executes each RPC ID at most once. RPCs cut off by a crash or restart return "outcome unknown" and are never silently re-run. |
| P4 | Under 50-to-1 incast with no crashes, RPCs of 2 KB or less stay under 10x their unloaded round trip at P99. |
| P5 | Every message keeps making progress. No transfer is starved while its receiver is up. |

### Calls

| | Promise |
|---|---|
| P6 | P1 to P3 hold through crashes, restarts, pauses and partitions, and while packets are lost, repeated, reordered or damaged |
| P7 | No clocks are compared, so they may differ or be stepped |
| P8 | A message may have 0 bytes to 256 MiB, and a larger one is refused |
| P9 | A request or response may be kept for as long as its holder likes |
| P10 | A lent buffer that is its owner's again is never read or written |
| P11 | A call with a shorter timeout ends within that and 100 ms. Lookups of names, handshakes and waits at the caller count |
| P12 | A call whose caller is stopped at its deadline ends when the caller wakes |
| P13 | A handler never starts after its deadline |
| P14 | A running handler is told of its deadline (within about 20 ms) or of a cancellation; a Tokio or asyncio one is dropped |
| P15 | "Not executed" means that the handler has not run and never will |
| P16 | A response, or "executed", means that it ran, once. A one-way message succeeds only when its handler has started |
| P17 | A call runs only on the endpoint that it was addressed to |
| P18 | A handler's error reaches its caller with its code and text, as "executed"; a panic fails only its own call |
| P19 | Metadata reaches the handler unchanged |
| P20 | A step gives each call its own result, in order, and one failure stops no other |
| P21 | No message goes 500 ms without a new byte |
| P22 | A load that fits (TCP would finish every call in 1.2 s) gets no errors. Busy cores, jitter and competing TCP only slow it |
| P23 | Beyond what fits, the receiver finishes what fits (the project's measure is 85% of it), and refuses the rest |
| P24 | With a known link rate, the fewest long messages that make the rest fit are refused at once, with a hint of when to retry |
| P25 | Under an overload of short calls steps are shed whole, and those that do not cross the bottleneck go on |
| P26 | A tower layer can wrap either side, and a call is a future on any executor |
| P27 | A blocked runtime, or a thread that stops in the library, delays no call's end |
| P200 | A striped message arrives whole, and no key and nonce seal two of its packets, whatever happens to its paths and its packet size |
| P202 | Over 8 KiB of a message leaves only under its receiver's credit |
| P210 | A server that keeps being late, by up to 90 ms, changes no path, shrinks no window, and soon draws no retry |
| P211 | On a near network whose hosts are on time, one lost packet costs a step under 5 ms |

### Restart and drain

| | Promise |
|---|---|
| P28 | A restart costs no call that begins a second after the server is back |
| P29 | A drain finishes the calls that have begun, in about two seconds at most |
| P30 | A draining server answers new calls "not executed" |
| P31 | A close tells recent callers, whose next calls wait for the successor or end "not executed" |
| P32 | On SIGTERM the serving commands drain and exit 0; a second signal ends them at once |
| P33 | Closing an endpoint ends its calls and frees its ports |
| P34 | After a restart, the rush of hellos does not hold up open sessions |
| P220 | If a server crashes and its successor finds its watermarks, short calls that it never accepted succeed there, once |
| P221 | A short call that is declared idempotent takes two packets after up to 10 s of silence |
| P281 | Such a call succeeds at the successor of a server that crashes, with or without watermarks. Once a copy may have run, it never ends "not executed" |
| P222 | A call that crosses a goodbye ends not executed at once, even a session's first |
| P223 | A drain lasts until each answer is acknowledged, or its deadline has passed |

### Failover

| | Promise |
|---|---|
| P35 | With a backup, a dead or cut-off peer costs no call: the first success wins |
| P36 | A hedged call runs at most once on each host, and its "not executed" is true of both |
| P37 | Hedges stay within 4% of hedged calls and 40 in a burst, but for those away from a dead peer |
| P38 | A call that fails fast ends at once, "not executed", if its peer is suspect |
| P39 | Only 2 s of silence make a suspect, and the caller's own pause does not count |
| P40 | A suspect is served again within a second of its return |
| P41 | A quorum gives the first n responses, fails only when it is out of reach, and a dead peer costs it nothing |
| P42 | Arrivals give each result once, as it ends, with its index; a dead peer holds up only its own |
| P43 | Calls and long messages get round a dead path by themselves |
| P44 | A wrong key ends a call with `KeyMismatch` in a quarter of a second |

### Services

| | Promise |
|---|---|
| P160 | A call through a service ends in time and, unless it has a backup, runs at most once. It is sent again only after it was not executed |
| P161 | Members that drain and restart in turn, within a call's time, cost no error. Nor do new members |
| P162 | Every caller places a key alike, by the published rule. A call by key goes to no other member unless it asks to. Only the keys of a member that comes or goes move |
| P163 | With backups, one member that is killed or cut off costs no error |
| P164 | The last known members outlive their resolver or file. A service with none ends its calls "not executed", with the reason |
| P165 | A slow step is reported with each call's peer, method, and time at the caller, on the network and in the handler. Labels of metrics are bounded and escaped |

### Streams

| | Promise |
|---|---|
| P45 | A stream's handler runs at most once, and its error's outcome is true |
| P46 | Items (up to 256 MiB) arrive whole and in order, none repeated or skipped; what was read is the start of what was sent |
| P47 | A stream that was cut short never looks complete, at either end |
| P48 | It ends at its timeout |
| P49 | With no timeout it lasts as long as both ends live. A pause of under 0.9 s is ridden out |
| P50 | If one end dies, restarts or is cut off, even one way, the other ends it within two seconds |
| P51 | An overload at the client slows an open stream, and does not end it |
| P52 | A reader that stops, stops its writer and no other stream; each end holds 2 MiB, an item and a megabyte each way |
| P53 | Dropping the client's receiver, or its unfinished sender, drops the handler |
| P54 | A handler's error reaches the client after the items before it |
| P55 | A full (16,384) or draining server refuses a stream as "not executed"; a drain lets those in progress finish |
| P224 | Streams go on when their client's NAT changes its IP address |

### Transfers

| | Promise |
|---|---|
| P56 | Nobody sees a part of an object. After an error the destination has its old contents or all of the new |
| P57 | A push or pull that succeeded is in place, and stays until a later push |
| P58 | It is on disk by then: the file and every folder on its path are synced |
| P59 | A pull whose object is replaced gives one version; a push whose file or array changes fails |
| P60 | A push never replaces what a later push wrote, however long it stalls and however often the server restarts |
| P61 | A push goes on if nothing else touches its name, or the object is removed, or its commit was done but not answered |
| P257 | Key files and served files that 0.1.0 stored open whole, whatever drafts lie beside them |
| P62 | A resumed or repeated transfer sends only the pieces that differ |
| P63 | A server that is back within about 1.5 s is no error |
| P64 | Load is never a transfer's error |
| P65 | It fails within 2 s of its peer falling silent, and after about 30 s if nothing gets through |
| P66 | No name reaches outside the served folder; `--read-only` refuses pushes |
| P67 | Cancelling or dropping a transfer stops it, and the result still comes |
| P145 | P56, P57 and P60 hold on ext4, tmpfs, NFS 3, NFS 4.2 and 9P, with rivals on several hosts that are killed or paused |
| P146 | A replacement is never more readable than the file that it replaces, and neither is its draft. It keeps the mode, group and ACL |
| P147 | A file that is open or mapped for writing is refused, and a writer that comes later fails the push |
| P148 | `cp` waits up to 60 s for a server that stops answering, and resumes |
| P149 | A folder that is renamed in the instant of a commit keeps its old file under another name, and the transfer fails as `Displaced` |
| P150 | A turn that a dead host has left fails other hosts' pushes, naming what to remove. Removing it loses no confirmed file, even if that host was only paused |
| P151 | A server that cannot look up its folder's path refuses transfers |
| P185 | A copied folder appears whole or not at all, as one version, and replaces nothing |
| P186 | A peer that is slow, dead or wrong costs those who pull a folder only time |
| P187 | A host that pulls a folder serves no other bytes, and no name or link leads outside a folder |

P147 to P150 refine P56, P61 and P65, and the audit judges P65 with `--wait 0`. Memory maps on other hosts can break P59.

### The cache

| | Promise |
|---|---|
| P68 | A hit is a whole value that was stored under that key; a buffer of another length gets a miss |
| P69 | A store that succeeded gives the key that value, until it is replaced, deleted or evicted |
| P70 | When a batch completes, nothing touches its buffers |
| P71 | A dead server means misses for its own keys only |
| P72 | A batch finds a dead server out after `timeout`, or in two seconds if values were moving; later ones miss at once |
| P73 | A restarted server is empty |
| P74 | A key has one server, and changing the list moves only the keys of the server that came or went |
| P75 | The least recently used goes first, and a lookup is a use. Keys have up to 1,024 bytes, values 1 byte to 256 MiB |
| P76 | A lookup does not wait behind other clients' shards |
| P155 | A cache client refuses a server's name that has several addresses of one family, and stays with its server if the name gains some |
| P270 | Under a service whose members change, a key that moves back never has a value that was replaced, deleted or cleared meanwhile |

### gRPC

| | Promise |
|---|---|
| P77 | A handler runs at most once. `UNAVAILABLE` and `not-executed` mean that it has not run, so retrying them is safe |
| P78 | Messages arrive whole and in order |
| P79 | Requests or responses that were cut short never look complete |
| P80 | A call ends at its deadline |
| P81 | With none it lasts while both ends live; a pause of under 0.9 s is ridden out |
| P82 | If one end dies, restarts or is cut off, even one way, the other ends the call in two seconds, and the handler is dropped |
| P83 | All four kinds of call work, with metadata, trailers, deadlines and cancellation |
| P84 | A reader that stops, stops its writer and no other call, within the bounds of P52 |
| P85 | The transport's statuses, and their `lanebreak-outcome`, are as in the guide's table |
| P86 | All that holds through the proxies, which pass 14 interop cases, and on SIGTERM finish their calls and refuse new ones |
| P152 | A grpcio server with the interceptor never takes a cut upload for a whole one: not after a cancellation, a deadline, a dead client or proxy, or a message over its limit |
| P153 | `proxy out` refuses every call to a C core without the interceptor, as not executed, and names the line to add |

To keep P79, `proxy out` gives no call to a grpcio server that lacks the interceptor.

### Python

| | Promise |
|---|---|
| P87 | Calls from threads and from asyncio keep P1 to P3, and each exception's class tells the true outcome |
| P88 | Once a call has returned, raised, or been cancelled or interrupted, nothing reads or writes its buffers. That needs no word from the peer |
| P89 | `Lent` calls `on_return` once, whatever became of the call; a handler's buffer is read for two seconds at most, and a writable one is copied at once unless it is `Lent` |
| P90 | Cancelling a task cancels its call and the handler's task |
| P91 | A request that waits for a handler's thread is not executed if its caller gives up |
| P92 | Lists of buffers and `Pages` are one message, however each end cuts it; a buffer that cannot be used in place is refused |
| P93 | Streams and long calls keep P45 to P55, even with a blocked loop or a held GIL; an item is copied when it is yielded |
| P94 | Transfers keep P56 to P67 |
| P95 | Packets move while Python holds the GIL; threads may share an endpoint; Ctrl-C ends a wait |
| P96 | The interpreter may exit while daemon threads call or serve; a forked child gets `ForkError` |

### C and Go

| | Promise |
|---|---|
| P250 | In C, whatever is submitted completes once, and its buffers are then never read or written, whether it succeeded, failed or was cancelled. In Go the same holds once a call returns |
| P251 | No panic leaves the C library. A null pointer or an unusable value is an error, and stops its step before any call has left |
| P252 | Rust, Python, C and Go call and serve each other, by calls and by streams, with the same outcomes under a kill and a restart |
| P253 | A Go call ends with its context, which reaches its handler's, and holds no thread while it waits |
| P254 | A unary call of grpc-go has the same metadata, status, deadline and interceptors on Lanebreak as on HTTP/2 |
| P255 | The C library's threads take none of the program's signals, a signal ends `lb_poll`, and a stack of 64 KB is enough |
| P256 | A unary call of grpc-go that has begun outlasts a pause of its server of up to 8 s, and ends at once if that server stops |

### Connectors for vLLM, LMCache and SGLang

| | Promise |
|---|---|
| P97 | A vLLM decoder reads only blocks that were offered for its prompt; altered parameters get nothing |
| P98 | It never reads them after they are reused, and a restarted engine is not taken for the old one |
| P99 | Nothing writes to a decoder's blocks once they are freed |
| P100 | If the prefill host dies the decoder recomputes, after about two seconds, and later requests do not wait |
| P101 | A waiting request renews its lease, and one that ends or is aborted gives its blocks back at once |
| P102 | Unsupported engines are refused at the start, and unequal ones recompute and say why |
| P103 | LMCache's and SGLang's pages come back byte-exact or miss; only engines that lay pages out alike share them |
| P154 | Engines share KV only if their tensors, as loaded, are the same, whatever the path or format. Unknown weights share nothing |

### Security and roles

| | Promise |
|---|---|
| P104 | Every packet is encrypted and authenticated: an outsider cannot read or change a message, or learn its method |
| P105 | An outsider cannot run a handler, or run one again by a replay |
| P106 | An outsider cannot have a call run or answered by another server, end a call, or take over a live session |
| P107 | An outsider cannot hold memory or displace a session in use (replays: 16,384 sessions, under 20 MB) |
| P108 | An outsider gets back no more than it sent |
| P109 | No packet causes a panic, a hang or memory without bound, with or without the key |
| P110 | A member cannot make a call run twice, or spoil the bytes of others' sessions |
| P111 | Safe Rust and plain Python cannot reach undefined behaviour |
| P112 | No nonce is used twice, even by two restored copies of a process, and nothing decrypted from a forged packet is left where the application can read it |
| P113 | An endpoint with no key does not start unless it is told to; `Debug` prints no key; removing a key expels its holders |
| P140 | An address gets no more than has come from it until it has been validated, in either lane |
| P180 | A handler sees the role that its own endpoint's keys give to the caller's key |
| P181 | Under a policy, a method that is not allowed never runs, as a call, a one-way message, a stream or with metadata, and ends not executed |
| P182 | No call of a removed key starts more than a second after the file changed, and other roles lose no call |
| P183 | A peer that was given a role is never called with another role's key |

### Bounds on memory

| | Promise |
|---|---|
| P114 | Calls hold at most twice `memory_bytes`, 64 MiB to 1 GiB more, and 64 MiB for each serving partition; one peer gets only its share |
| P115 | What a member holds is freed within seconds of its stopping, and its sessions within a minute |
| P116 | An idle peer costs under 2 KB, and an idle endpoint nothing; threads and sockets do not grow with peers |
| P117 | Buffers go back to the system after ten idle seconds |
| P118 | Whatever one peer sends, `lanebreak serve` stays within four times `--memory` and 112 MiB, and serves its other peers |
| P119 | A `MemoryStore` takes at most its limit and 1 MiB; a transfer has four pieces of 2 MiB under way |
| P120 | A cache stays within `--memory`, 64 MiB and its values in flight |

### Operations

| | Promise |
|---|---|
| P121 | A rotation of keys in three steps fails no call |
| P122 | Every endpoint follows its key file within a second, and keeps its keys while the file is unusable |
| P123 | It needs no root, kernel module, coordinator or socket option; what is refused, it does without, and warns once |
| P127 | Ends of different wire versions do not talk, and the error names both |
| P128 | `ping` and `doctor` work against any endpoint, and `doctor` exits 1 only if calls would fail |
| P130 | The metrics and the guides' examples are as described |
| P141 | Endpoints with and without a later feature call each other, with short and long messages |
| P143 | An error for a silent peer quotes the kernel, if that refused the packets. `doctor` says whether ECN survives the path |
| P144 | Endpoints on one host share their link, and P1 to P3 and P5 hold on it. One that is killed or paused, or a counter that is spoilt, fails and stalls no other's call |
| P184 | `/readyz` fails while the endpoint drains or a handler is stuck |
| P230 | The threads of an idle endpoint's lanes never wake, and a lone call wakes its server about twice |
| P231 | With `Polling::Busy` a reader stays awake while there is traffic, sleeps without any, and leaves a contended core to others |

### Networks

| | Promise |
|---|---|
| P124 | Calls work behind a firewall that admits only two ports, and beside neighbours that hold the other fourteen |
| P125 | An endpoint on a wildcard answers at each address of its host, and behind a relay at its aliases |
| P126 | Packets are never fragmented, and a session uses the smaller MTU |
| P129 | Without priority queues an incast still fits the port's buffer, and the shortest message still goes first |
| P131 | A host that only calls needs no firewall rule beyond replies, and may be behind NAT. P1 to P3 hold there, also for streams |
| P132 | A NAT that rebinds costs a call a round trip or two, and so fails and stalls none |
| P133 | P1 to P3 hold while packets shrink, also for a long message that has begun |
| P134 | A session keeps to both hosts' routes. If a hop drops large packets, even in silence, it finds what passes and goes on, long messages included |
| P135 | A session grows to jumbo frames if the path carries them |
| P136 | If a hop drops marked packets, a session stops using DSCP and ECN, and goes on |
| P137 | If port P+1 is closed, short calls work, and long ones fail with an error that names the port |
| P138 | Only the two ports that an endpoint listens on are fixed |
| P139 | Callers follow a server that moves behind an alias, and one call may end unknown. Without an alias, the error says what is wrong |
| P142 | A caller on `0.0.0.0:0` reaches IPv4 and IPv6 peers |
| P201 | A source port that gets no answer carries no data of a stripe |

P138 leaves P124 no other ports to hold, and P134 and P135 let the size of P126 fall or rise.

### More that guards data, answers and access

The guides promise these too. The audit does not judge them by number.

| | Promise |
|---|---|
| Q4 | When a receiver crashes with grants out to hundreds of senders, none hangs and no call runs twice |
| Q11 | A refused request is "not executed", a refused response is "executed", and a pull that is shed at its caller is "not executed" |
| Q13 | After `cancel` the result still comes, and says truly whether the handler ran |
| Q15 | A one-way message is delivered at most once, whether or not anyone waits for its result |
| Q17 | Each call of a step may have its own metadata, which replaces the endpoint's and costs at most 75 more bytes |
| Q18 | A request that is cancelled while its tower service is not ready, or whose service fails in `poll_ready`, is not executed |
| Q19 | A `Job` that is dropped unstarted, or a request that runs out of time waiting for one of the 512 workers, is not executed |
| Q21 | In Rust a `Payload` and a `Scatter` are one message, however each end cuts it |
| Q32 | `drain` also waits for the handlers of one-way messages, for up to two seconds |
| Q34 | With its watermarks missing, a successor runs no call again, and those calls end "unknown" |
| Q35 | Watermark files hold no keys or messages, and are removed automatically |
| Q38 | A handler's error counts as an answer, and starts no second call |
| Q39 | If both legs of a hedge fail, the outcome is "executed" if either's is, else "unknown" if either's is, and the error names the first peer |
| Q41 | No result is lost if the future of `Arrivals::next` is dropped |
| Q46 | A stream or a transfer stays with its first member, and `member(name)` goes to no other |
| Q48 | A call that waits for a member until its deadline ends "not executed", and with `fail_fast` it does not wait |
| Q50 | A listed host name keeps its keys when its address changes, and is looked up at least every 30 s |
| Q51 | `members_for(key, n)` gives the owner and then the members that backups use, and the rule of placement never changes |
| Q54 | A clean end of the responses means that the handler succeeded |
| Q56 | Dropping the future of `recv` loses no item, and an error comes after every earlier item and then comes again |
| Q57 | Only an error from `open` can be "not executed" |
| Q58 | A stream to a plain method, or a plain call to a stream's method, is not executed |
| Q59 | In Python, reading on after a cancelled wait for an item or an arrival raises `CutShort` |
| Q60 | A client that sends a Python handler more than one request gets `HandlerFailed` |
| Q65 | After an error the destination keeps its old contents, except after `Unsynced`, `Displaced`, or a push cut off within its commit |
| Q66 | Once `cancel` has returned, a pull replaces no file, and a push tells its peer not to |
| Q67 | A transfer that is cancelled after its destination was replaced ends as if it had not been, and Python's Ctrl-C or `progress` error carries a note |
| Q68 | A transfer's error is "not executed" only if no commit had been asked for |
| Q69 | A leftover draft is never trusted, so a resume cannot mix two versions |
| Q70 | A push fails if another program replaces the object meanwhile, except in the instant before the rename |
| Q71 | A push fails as `Superseded` if a later push begins or one of unknown order finishes, and it keeps its place through `resume` |
| Q74 | A replacement has no set-ID bits, keeps its owner if the receiver is root, and takes no permission from the sender |
| Q75 | No symbolic link reaches outside the served folder |
| Q76 | A server refuses transfers while its folder's path no longer leads to that folder |
| Q77 | A transfer replaces only regular files and symbolic links, never a device or a pipe |
| Q78 | A file is refused if no change to it could be detected: another user's in shared memory, an unsealed memfd, one in `/proc`, or one on an overlay over tmpfs |
| Q79 | A file in tmpfs that changes through a map does not arrive as a mix |
| Q81 | After `Unsynced`, `resume` sends the object again |
| Q82 | On NFS a replaced file's name does not vanish in a commit, and a kill there loses nothing |
| Q83 | On SMB a commit that fails because the old file is open keeps both files in the hidden folder |
| Q84 | Several endpoints may serve one `Folder` |
| Q95 | A copy to a name that exists succeeds only if that folder holds exactly this version |
| Q96 | If the source folder changes, a pull delivers one whole version or fails as `Changed`, and a push fails. A file in it that is open for writing is refused |
| Q98 | A link arrives as the file that it leads to, and must be relative and stay within the folder, except in a pushed hub snapshot |
| Q99 | A running pull keeps to the folder that it began with when a link at the source is switched |
| Q100 | A puller serves only verified pieces, and only to callers that hold its key and, under roles, `transfer.pull` |
| Q106 | A late store never undoes a later store, delete or clear |
| Q107 | After a failed store the key has its old value or the new one, and of a key that comes twice in a batch the last value stays |
| Q108 | Every batch gives a result for each key in order, and `clear` tells whether every server forgot its values |
| Q109 | After a cache's or connector's `close`, no buffer is read or written |
| Q110 | A key that moves to any server never finds an older value there, and misses for at most two seconds once clients agree |
| Q111 | Clients that spell the servers alike place keys alike, in any order of the list |
| Q115 | Under LMCache, engines that differ in data type, rotary scaling, LoRA adapter or weights share nothing |
| Q116 | After new weights, any reset of the prefix cache, a pause or a sleep, an LMCache engine shares nothing until it restarts |
| Q117 | What other connectors store is private to their LMCache server, unless the servers have the same `tag` |
| Q118 | SGLang engines share pages only if they agree on every setting that the guide lists |
| Q119 | After new or released weights, an SGLang engine caches nothing until it is cleared, and shares nothing until it restarts |
| Q120 | The digest also covers the model's configuration, quantization, code and any draft model with KV, and vLLM's adapters count by name, path and files |
| Q121 | Under a `weights_tag`, readable tensors are still compared, and so are the model's path and revision |
| Q122 | An engine that has discarded its weights offers and stores no KV |
| Q123 | The vLLM connector refuses `without_keys`, and a `remote_host` without the key gains nothing |
| Q127 | If a handler passes on a transport status from its own call, its client gets `UNKNOWN` |
| Q128 | If the client is lost, the handler's requests end with `ABORTED` |
| Q129 | Servers in Go, Java and tonic need nothing to tell a cut upload from a whole one |
| Q130 | The interceptor also protects a grpcio server that has no proxies before it |
| Q131 | `proxy out` adds no false bytes, no time to an upload's deadline, and no limit on a streamed message's length |
| Q138 | In `step_into`, and in a C step, a buffer to fill may overlap only its own call's request |
| Q142 | If `lb_step` or `lb_submit` returns an error, no call was made and no result written |
| Q143 | Any thread may call any C function, and arguments that are not lent are read before it returns |
| Q144 | If `lb_step_or_submit` sets `has_completed`, no completion follows |
| Q146 | After `lb_close` what was submitted still completes, and after `lb_free` all results are written and all loans are over |
| Q147 | A response of `lb_respond_lent` is not read after its token comes, and may lie in the request's body |
| Q148 | A request counts as executed once `lb_poll` or `lb_start` gives it, and `lb_expire` never withdraws a one-way message |
| Q152 | `lb_drain`, polling until it completes, and `lb_free` lose no call |
| Q155 | A Go error matches exactly one outcome and one kind, and also its context's error |
| Q158 | An `lbgrpc` handler runs at most once, and a failed call's status says whether it did |
| Q161 | `GracefulStop` refuses new calls as not executed, and waits for those that have begun |
| Q162 | Once a server has a rule, everything else is denied except pings, and an empty `allow` in C allows nothing |
| Q163 | The rules `cache.*`, `transfer.pull`, `transfer.push` and `lanebreak.doctor` each admit only that operation |
| Q164 | A gRPC call outside `/package.Service/Method` or `/package.Service/*` gets `PERMISSION_DENIED` |
| Q165 | A client cannot set the metadata `lanebreak-role`, and `lbgrpc.Role` reports false for a call by HTTP/2 |
| Q166 | Within a second of a key's removal its sessions end, with the calls under way |
| Q167 | If a role loses its last key, calls made as that role end "not executed" |
| Q168 | If the function given to `permit_if` panics, the call is forbidden |
| Q169 | A member can forge nothing in a session whose packets it has not seen |
| Q170 | A message is delivered only when every chunk is authentic, and a forged hint never makes an outcome false |
| Q171 | Each row of the table of what a member can hold is a bound, and a few greedy peers leave room for a newcomer |
| Q172 | Without keys, a checksum still keeps damaged packets out |
| Q174 | The admin port keeps at most 32 connections, each for one request and ten seconds |
| Q175 | `lanebreak keys` and `lanebreak_key_info` show the same roles and fingerprints |
| Q176 | With the manifest, routers may only look keys up, and engines may also load and store, as a user that is not root on a read-only file system |

## 2. Promises that the list leaves out or states more weakly

Each is a promise as its source words it. Parts 3 and 4 name those that are known not to hold.
The guides were read whole. Of the C header, the Go comments, the docstrings and the rustdoc, only what changed since bcfcbf23 was read in full. Their older promises are carried over from the list for 44806875.

### The brief

| | Promise | Source |
|---|---|---|
| R1 | With 50 senders that each push 16 MB at one receiver, a port buffer of 1 MB does not overflow. | brief (a failure to prevent); docs/deploying.md |
| R2 | A lost grant or data packet does not stall a message until a timeout of the call. | brief (a failure to prevent); docs/protocol.md G4, G5 |
| R3 | A message of 64 MB finishes under steady shorter traffic. | brief |
| R4 | A sender sends only a message's head unasked, and the receiver grants the rest, shortest remaining first, until a longer one is short of time. | brief; docs/promises.md |
| R5 | The lab has a software switch for each rack, with eight priority queues, a fixed buffer and a fixed rate on each port. | brief; docs/lab.md |
| R6 | The design carries 2,400 hosts in racks of 40, each with 45,000 calls a second beside bulk. | brief; docs/scale.md |

### Certificates

| | Promise | Source |
|---|---|---|
| R7 | With certificates, no holder can pass for another identity, pose as its callers, or read others' traffic. | SECURITY.md; docs/certificates.md |
| R8 | A private key that leaks opens no recorded traffic, and a pair key ends after an hour or with either certificate. | docs/certificates.md |
| R9 | A busy pair agrees its next key in the background, and a warm call costs what it does with a shared key. | docs/certificates.md |
| R10 | Rust, Python, C, Go and the commands all take `certificate`, `private_key`, `ca`, `crl`, `server_identity` and `shared_keys`. | docs/certificates.md |
| R11 | A setting that is not given comes from the environment, so a program that says nothing of keys needs no change. | docs/certificates.md |
| R12 | A program that gives keys and no certificate setting ignores those variables, and an endpoint with a certificate ignores `LANEBREAK_KEY_FILE` unless `shared_keys` says otherwise. | docs/certificates.md |
| R13 | Keys may be P-256, P-384, P-521, Ed25519 or RSA of 2,048 bits or more, as PKCS #8, PKCS #1 or SEC 1, in a chain of up to eight. | docs/certificates.md |
| R14 | A certificate that lists extended key usages needs `clientAuth` to call and `serverAuth` to serve. | docs/certificates.md |
| R15 | An identity is the SPIFFE ID, or else the first DNS name in lower case, and never the common name, an IP address or one of several URIs. | docs/certificates.md |
| R16 | A handler of a call or a stream sees its caller's identity in every language, and no client can set `lanebreak-identity`. | docs/certificates.md; docs/go.md; crates/c/include/lanebreak.h |
| R17 | A caller with a certificate has no role, and one with a shared key has no identity. | docs/certificates.md |
| R18 | A rule matches the SPIFFE ID or any DNS name of a certificate, and has no wildcard but a lone `*`. | docs/certificates.md |
| R19 | A call, step, stream or transfer that demands an identity runs only at a server that has it, and otherwise ends "not executed". | docs/certificates.md; crates/lanebreak/src/endpoint/certificates.rs |
| R20 | A call by a DNS name, to a member listed by name, or through a `dns:` service runs only at a server whose certificate has that name, even while DNS is stale. | docs/certificates.md; README.md |
| R21 | If either end refuses the other, the call ends `Untrusted` and not executed in about 0.25 s, says which end and why, and never falls back on a key. | docs/certificates.md |
| R22 | An endpoint follows its certificate's files within a second, whether they are written in place, renamed or behind a swapped link. | docs/certificates.md |
| R23 | A renewal loses no call, stream or transfer, and nor does a change of CA in the guide's three steps. | docs/certificates.md |
| R24 | A missing, empty or damaged file leaves the last good version in use, and at the start fails with the file's name. | docs/certificates.md |
| R25 | A new certificate that is not yet valid or lacks a usage, or a CA file that would not vouch for the endpoint, waits with `lanebreak_certificate_trouble` at 1. | docs/certificates.md |
| R26 | When a certificate or an issuer expires, callers stop using it at once, servers end its sessions and streams within four seconds, and its holder's `/readyz` fails. | docs/certificates.md |
| R27 | When a CRL lists a certificate or an intermediate CA, or a CA leaves the file, its sessions and streams end within two seconds, and no others do. | docs/certificates.md |
| R28 | A server that wakes from a pause reads its key or certificate files before it starts a call. | docs/certificates.md; docs/roles.md |
| R29 | A bad file holds up no CRL, and a CRL counts after its `nextUpdate`. | docs/certificates.md |
| R30 | In the move from keys, no call between two neighbouring stages fails. | docs/certificates.md |
| R31 | In stages 1 and 2, no key passes for a certificate in a policy, and no certificate for a key. | docs/certificates.md |
| R32 | A first call takes about 2 ms on loopback, and a restarted server takes back about 1,000 callers a second for each of up to eight cores. | docs/certificates.md |
| R33 | A dead server draws no TLS, and no call waits for handshakes unless it needs a new key. | docs/certificates.md |
| R34 | Strangers hold at most 256 connections, each for 5 s and 24 KiB, and their failures cost a tenth of a core for one address and a quarter for all. | docs/certificates.md |
| R35 | A server keeps at most 131,072 pair keys, and the identity that has the most loses its oldest. | docs/certificates.md |
| R36 | The four metrics of certificates give the expiry, trouble, handshakes and pair keys. | docs/certificates.md |
| R37 | The manifests give the caches certificates from cert-manager, and a client checks the name by which it calls. | deploy/certificates.yaml |
| R38 | No TCP connection causes a panic, a hang or memory without bound, with or without a key or certificate (P109 has only packets). | SECURITY.md |

### The fallback to TCP

| | Promise | Source |
|---|---|---|
| R39 | Callers reach a server that has `tcp=True` or a certificate while UDP is blocked, with no setting of their own. | docs/tcp.md |
| R40 | A server with neither leaves its TCP port to the program. | docs/tcp.md |
| R41 | Whole, Ends, Once and Moves hold over TCP, and the first three hold across a change of carrier. | docs/tcp.md |
| R42 | Keys, roles, streams and transfers work over TCP as before, packets stay sealed, and `request.peer` stays the same. | docs/tcp.md |
| R43 | When UDP is blocked, calls wait under a second, once for each peer, at round trips of up to 50 ms. | docs/tcp.md |
| R44 | Each lane falls back alone, so short calls stay on UDP if only port P+1 is blocked. | docs/tcp.md |
| R45 | Over TCP, short calls do not wait in a socket behind pages or longer messages. | docs/tcp.md |
| R46 | When UDP passes again, a busy caller returns within about a second, and an idle one within five. | docs/tcp.md |
| R47 | After a restart or a broken connection the caller connects again, and calls end as they would by UDP. | docs/tcp.md |
| R48 | If nobody listens on TCP, the error says to give the peer `tcp=True`, and a wrong key gives the same error as by UDP. | docs/tcp.md |
| R49 | A dead peer gets at most two SYNs a second from each caller, four if it was on TCP, and ten in the first second after a break. | docs/tcp.md |
| R50 | An overloaded or slow peer gets no connection, and a paused one gets one at a time from each caller. | docs/tcp.md |
| R51 | Another program at the TCP port is sent one byte in each connection, and nothing more. | docs/tcp.md; CHANGELOG.md |
| R52 | With `tcp_fallback` false an endpoint's calls never go by TCP, and a setting in the program comes before the environment's. | docs/tcp.md |
| R53 | A connection carries packets only after both ends have proved a key. | docs/tcp.md |
| R54 | Connections take at most half of a server's `ulimit -n`, and unread data at most 8 MiB for each and 128 MiB in all. | docs/tcp.md |
| R55 | A fallback shows in the caller's log, `lanebreak_tcp_fallbacks`, `doctor` and `has_fallen_back`. | docs/tcp.md |
| R56 | The fallback works through a proxy that passes bytes on unchanged. | docs/tcp.md |

### Idempotent methods, failover and services

| | Promise | Source |
|---|---|---|
| R57 | No call is ever repeated unless its caller has declared its method idempotent. | docs/failover.md; go/endpoint.go; crates/python/lanebreak/errors.py |
| R58 | One-way messages, streams and transfers ignore the declaration, and so still run at most once. | docs/failover.md |
| R59 | A declared call of any length is sent again if its server crashes and is back in time, unless a response of over 8 KiB had begun outside a service (P281 has only short calls). | docs/failover.md |
| R60 | A declared call whose member dies moves or waits as an unsent call does, unless the member has said that it is working on it. | docs/failover.md |
| R61 | A declared call through `any()` or `or_next()` has a backup, unless it reads into a buffer. | docs/failover.md |
| R62 | With one of three members dead, every call of the README's examples is answered. | README.md; docs/getting-started.md |
| R63 | A hedged call that is not declared never runs twice on one server with two addresses, or on its successor. | CHANGELOG.md; docs/failover.md |
| R64 | By default a call to a suspect ends at once as "not executed", and with `wait_for_ready` it waits until its deadline. | docs/failover.md |
| R65 | By default a call waits for a member that is restarting, until every member that it may go to is suspect. | docs/failover.md; docs/services.md |
| R66 | After the caller's own pause, a call tries a suspect twice before it fails. | docs/failover.md |
| R67 | Transfers and the cache wait for a suspect within their own limits on silence. | docs/failover.md |
| R68 | If a successor finds its watermarks, a crash costs only the calls that had reached the old process, whatever the two processes' numbers of cores (P220 has only short calls). | docs/promises.md; docs/deploying.md |
| R69 | A backup is called after the 98th percentile of recent hedged calls, or at once if the peer is silent or the first call ends "not executed" or "unknown". | docs/failover.md |
| R70 | The loser of a hedge, the rest of a quorum, and the rest of a dropped `arrivals` are cancelled. | docs/failover.md |
| R71 | One answer clears a suspect, and a suspect is forgotten 30 s after the last call to it. | docs/failover.md; crates/lanebreak/src/endpoint/mod.rs |
| R72 | After a failure, a call by name uses the name's next address. | docs/failover.md |
| R73 | If the resolver fails or takes over 200 ms, its last answer is used, unless it said that the name does not exist. | docs/failover.md |
| R74 | When another process has a name's address, no call runs there until a new lookup has confirmed it. | docs/failover.md |
| R75 | A short name keeps to its search domain, so a failure in one zone never sends calls to another. | docs/failover.md |
| R76 | Members can also drain and leave without failing a call (P161 has only restarts and new members). | docs/services.md |
| R77 | `any()` and `or_next()` move from a member that drains or is silent for 0.1 s, and move once if refused as overloaded. | docs/services.md |
| R78 | A change of a members file is noticed within 0.5 s, and one of DNS at its TTL (1 to 300 s) or within 0.5 s while calls wait. | docs/services.md |
| R79 | A `srv:` service has the host and port of each SRV record with its name's lowest priority, ignores weights, and takes several names with commas. | docs/services.md |
| R80 | A `srv:` service notices changes as a `dns:` one does, and works in Rust, Python, C, Go and `proxy in`. | docs/services.md; crates/c/include/lanebreak.h; go/peer.go; `proxy in --help` |
| R81 | `changes`, `changes_async`, Go's `Changes` and `lb_service_watch` give the members now and after each change, and miss none, though several may come as one. | docs/services.md; crates/c/include/lanebreak.h |
| R82 | `any()` picks the one of two random members that has fewer open calls and streams. | docs/services.md |
| R83 | Making a service blocks for at most two seconds, and a service may have 65,535 members. | docs/services.md |
| R84 | A step of 20 ms or more is logged with its three slowest peers, at most once a second. | docs/services.md |

### Calls, pages and overload

| | Promise | Source |
|---|---|---|
| R85 | A message that waits its turn gets a packet about every 50 ms (P21 says only 500 ms). | docs/promises.md |
| R86 | What the links can carry in time gets no errors (P22 asks that TCP finish in 1.2 s). | README.md |
| R87 | On a link of unknown rate, long messages that do not fit are refused just before their deadline as overloaded, with a hint of when to retry. | docs/promises.md |
| R88 | A call or transfer goes on without being polled, and dropping it cancels it. | rustdoc of `lanebreak`; docs/transfers.md |
| R89 | A `Status` has a 16-bit code and up to 1,024 bytes of text, and any other error arrives as its text with code 0. | docs/calls.md |
| R90 | Beyond `handler_queue` (65,536) waiting requests, more are refused. | crates/lanebreak/src/endpoint/builder.rs |
| R91 | Calls and answers made within `together` or `lb_together` leave when it ends, and those for one peer share packets. | crates/c/include/lanebreak.h |
| R92 | A panic in a waker or a destructor goes no further. | docs/architecture.md |
| R93 | One congested or silent peer holds up no call to another. | docs/protocol.md R6, R7 |
| R94 | Needless retries add at most a tenth to the load. | docs/protocol.md R5 |
| R95 | `close` also frees the endpoint's descriptors, and dropping the last clone closes it. | crates/lanebreak/src/endpoint/mod.rs |
| R96 | If the application's threads are blocked, a background thread takes over, usually within 20 ms. | docs/deploying.md |
| R97 | Pulls of 8 KB to 4 MiB and pushes of up to 1 MiB stay on the calling thread. | CHANGELOG.md |
| R98 | A lone pull, or a push of up to 128 KiB, takes one round trip. | CHANGELOG.md |
| R99 | A page travels at the lowest priority, and no step queues behind single calls for pages. | docs/architecture.md; docs/protocol.md E |
| R100 | Among pages the shortest goes first and none starves, and a sender sends at most three times a page's length. | docs/protocol.md E1 |
| R101 | A page that fails twice, or meets a backlog, is taken over by the bulk lane and still arrives whole. | docs/architecture.md; docs/protocol.md E3, E5, E8 |
| R102 | Calls that leave together share packets, but a slow one holds up no other's answer. | docs/architecture.md |
| R103 | An overloaded server keeps finishing calls, in every language. | CHANGELOG.md; docs/deploying.md |
| R104 | A step that is refused for its caller's own processor ends as overloaded and not executed. | docs/promises.md |
| R105 | Blocking handlers that sleep, or have computed for 100 ms, make room for others, up to 512 threads. | docs/deploying.md |
| R106 | A lost acknowledgement does not keep a lent response until its deadline. | CHANGELOG.md |

### Streams

| | Promise | Source |
|---|---|---|
| R107 | An overload at either end only slows an open stream, unless no data gets through for a minute (P51 has only the client). | docs/streams.md |
| R108 | A trailer may have 2 MiB and metadata 1 MiB, and a longer trailer fails the stream. | docs/streams.md; crates/stream/src/ends.rs |
| R109 | A handler's panic fails only its own stream. | rustdoc of `lanebreak-stream`; go/stream_serve.go |
| R110 | A cancelled Python generator is closed at its next `yield`. | docs/streams.md |
| R111 | A blocked event loop or Tokio runtime at either end does not end a stream. | docs/streams.md |
| R112 | A large item delays no other stream's small ones, though all streams to one server share a trunk. | docs/streams.md |
| R113 | With a `silence`, a stream outlasts a pause of either end, or an outage, of that length, in every language. | docs/streams.md; docs/c.md; docs/go.md |
| R114 | A death is noticed within 7.1 s with a silence of 5 s, and within 34.3 s with one of 30 s. | docs/streams.md |
| R115 | With a long silence, a restarted server is noticed once it is back, and one that closes tells its clients in 100 ms. | docs/streams.md |
| R116 | An idle server gets 2.5 calls a second from a client, however many streams that has. | docs/streams.md |
| R117 | A drain tells the handlers of streams, and after its timeout cancels the rest, whose clients get "unknown". | docs/streams.md; docs/c.md; docs/go.md |
| R118 | A stream is never opened again by the library, and its `peer` is the server that took it. | docs/streams.md |
| R119 | A stream to a server whose streams are of another release is not executed. | docs/streams.md |
| R120 | A lost packet delays an item by at most 45 ms and a round trip, or 0.45 s after an idle second. | docs/streams.md |
| R121 | A Rust client's futures run on any executor. | docs/streams.md |
| R122 | A trunk reaches only streams that its client was allowed to open. | crates/stream/src/wire.rs |
| R123 | A waiting stream does not start after its key has been removed. | CHANGELOG.md |
| R124 | In C, `LB_PROGRESS_ENDED` from a receive means that the other end finished well, and an error comes after all earlier items and then again. | crates/c/include/lanebreak.h |
| R125 | In C, an item that is sent is copied, and one that is received lasts until the next try or `lb_stream_free`. | crates/c/include/lanebreak.h |
| R126 | In C, `lb_stream_cancel` from any thread wakes whoever waits, and `lb_stream_free` cuts short a stream that has not ended. | crates/c/include/lanebreak.h; docs/c.md |
| R127 | In C, a stream counts as executed once `lb_stream_accept` gives it, and its token comes only if it is cut short. | crates/c/include/lanebreak.h |
| R128 | In C, `lb_poll` gives `LB_STREAM_TOKEN` once for each stream, and a waiting try's token when it is worth trying again. | crates/c/include/lanebreak.h |
| R129 | In C and Go, one thread or goroutine may receive on a stream while another sends. | crates/c/include/lanebreak.h; go/stream.go |
| R130 | In Go, a loop over `Stream` that ends with no error has had every item, and leaving it or ending its context cancels the handler. | go/stream.go |
| R131 | In Go, a handler's `Receive` gives `io.EOF` only after the client's `Finish`, and an error if the requests were cut short. | go/stream_serve.go |
| R132 | In Go, a handler's context ends when its stream is cancelled, times out or loses its client, and `Send` fails with `ErrStreamEnded` if nobody will read. | go/stream_serve.go; go/stream_ends.go |
| R133 | In Python a generator function may be decorated, a `partial` or an object's `__call__`, and `lanebreak.streaming` declares any other. | docs/streams.md |

### Transfers, folders and their commands

| | Promise | Source |
|---|---|---|
| R134 | With `--version ID`, a copy delivers exactly those bytes or fails, whatever any writer does, and anything else fails as `OtherVersion`. | docs/checkpoints.md |
| R135 | `lanebreak id` covers every path, empty folder and byte, and no time, permission or the folder's own name, so a copy has its source's ID. | docs/checkpoints.md |
| R136 | The command, Python and Rust give the same ID, and it holds for a copy with the same `--exclude` and `--as-is`. | docs/checkpoints.md; crates/cli/src/id.rs |
| R137 | A push, a pull and `lanebreak id` fail as `Incomplete`, and name the file, for each case of the guide's table at any depth. | docs/checkpoints.md |
| R138 | After `Incomplete` nothing appears at the destination, the same command works once the save is whole, and `--as-is` copies it anyway. | docs/checkpoints.md |
| R139 | A single safetensors or `torch.save` file that is cut short is refused too, unless it is in memory. | docs/transfers.md |
| R140 | An excluded file is not opened, and no change to it counts. | docs/checkpoints.md |
| R141 | Patterns match as in a `.gitignore` at the folder's top, with `!` and `{a,b}`, up to 4 KiB in all. | docs/checkpoints.md |
| R142 | A copy that fails as `Changed` names the file that changed. | docs/checkpoints.md |
| R143 | A pull delivers its pinned version if files or the whole folder are removed, or another folder takes its name (Q96 allows `Changed`). | docs/checkpoints.md |
| R144 | No rename or removal hides a write to a pinned version. | docs/checkpoints.md |
| R145 | A pull takes a new version once that has lasted five seconds, and new links or permissions fail no copy. | docs/checkpoints.md |
| R146 | A source lets go of a pinned version's files five seconds after the last call for it. | docs/checkpoints.md |
| R147 | `lanebreak clean` removes only drafts of copies that were given up, on the same mount, and lists each as removed or kept. | docs/checkpoints.md; `clean --help` |
| R148 | `lanebreak clean` keeps the draft of a running copy, of a pull that waits for its server, and of a push heard from in the past 30 s. | docs/checkpoints.md |
| R149 | A new file or folder, and its draft, is never more readable than its source, and gets its mode within the umask, without set-ID bits. | docs/transfers.md; docs/checkpoints.md |
| R150 | What replaces a link gets its target's rights at most, and is private if the link led out of the served folder. | docs/transfers.md |
| R151 | A process neither serves nor lets a peer replace a key file or a certificate's file that it has read, by any name or link, and a pulled folder leaves it out. | docs/security.md |
| R152 | A push fails if the old file was rewritten meanwhile, even with its length and time kept. | docs/transfers.md; CHANGELOG.md |
| R153 | A push that has begun moves only to its own server or one of the same folder, and never commits to a clone or a snapshot, unless the name has lost its address. | docs/transfers.md; CHANGELOG.md |
| R154 | A transfer follows its server's name or member to a new address, and fails if a volume on its way is missing or another. | docs/transfers.md |
| R155 | A pull through one of two NFS mounts never delivers a cut file. | CHANGELOG.md |
| R156 | A draft is read back from the disk before its commit, and what was lost or overwritten is sent again. | docs/transfers.md |
| R157 | `Cancelled` means that nothing was replaced, and a server begins no rename later than two seconds after a push's last request. | docs/transfers.md |
| R158 | A role that may not pull resumes only its own drafts. | docs/transfers.md |
| R159 | A second `serve` on one endpoint fails, and `replace_store` swaps the store. | docs/transfers.md |
| R160 | A push continues if an earlier push finishes, unless the server had forgotten that one. | docs/transfers.md |
| R161 | A pull whose object is replaced continues with the new one (P59 allows either version). | docs/transfers.md |
| R162 | A later writer of a file that is being sent is not delayed, unless the sender is stopped, and then for at most 45 s. | docs/transfers.md |
| R163 | Ctrl-C and SIGTERM cancel `cp`, and `cp` waits only two seconds for a server that never answered. | docs/transfers.md |
| R164 | A hung disk does not delay a cancellation, unless the rename has begun. | docs/transfers.md |
| R165 | After 16 attempts and 30 s without progress, restarts end a transfer as `Restarting`, and replacements as `Changed`. | docs/transfers.md |
| R166 | Drafts go at the next commit, or when the disk is full, and a full store or disk refuses pushes. | docs/transfers.md |
| R167 | A server holds 256 drafts and 512 requests, one peer 128 and 32, and further transfers wait. | docs/transfers.md |
| R168 | Each further flooding peer adds at most 64 MiB to `lanebreak serve`. | docs/transfers.md |
| R169 | An object may have any size, transfers share a link about equally, and short calls pass them. | docs/transfers.md |
| R170 | A resume does not copy its draft on ext4, XFS, tmpfs, or the same mount of btrfs, ZFS or an overlay. | docs/transfers.md |
| R171 | After a kill, the same `cp -r` resumes the copy. | docs/checkpoints.md |
| R172 | Unchanged blocks come from the three most similar folders beside the new one, and are not sent. | docs/checkpoints.md |
| R173 | Pullers that cannot reach each other take everything from the source, and if the source dies they go on from their peers. | docs/checkpoints.md |
| R174 | A finished puller serves for at most a minute, and the source sends little more than one copy. | docs/checkpoints.md |
| R175 | A folder may have 100,000 entries and 3 TiB, and pipes, sockets, devices and names that are not UTF-8 are refused. | docs/checkpoints.md |
| R176 | A server offers 16 folders at once, and accepts 64 pushes with 128 MiB of manifests. | docs/checkpoints.md |
| R177 | A destination that ends in `/` is the folder to copy into, and any other is the copy's name. | docs/checkpoints.md; `cp --help` |

### The cache and the engines

| | Promise | Source |
|---|---|---|
| R178 | A value under `lanebreak/immutable/` survives times with no client, the silence of other servers, and its server's absence from the list. | docs/cache.md |
| R179 | `clear` and `delete` reach an immutable value on an unlisted server: at once if it answers, and otherwise through the others when it returns. | docs/cache.md |
| R180 | A client of a service that has itself called `clear` never gets a value from before that. | docs/cache.md |
| R181 | The connectors use immutable keys only where a key holds the digest of the weights, and both kinds of key can share servers. | docs/cache.md |
| R182 | Under a fixed list of addresses, ordinary values last from one job to the next. | docs/cache.md |
| R183 | In Python a failure counts as a miss, and the logger says why. | docs/cache.md |
| R184 | Values in flight take at most 4 x min(256 MiB, `--memory`) for each lane thread, and an idle server claims at most 1 GiB. | docs/cache.md |
| R185 | `stats()` and `lanebreak_cache_*` give occupancy, hits, misses, evictions and bytes moved. | docs/cache.md |
| R186 | A trainer's `load_weights`, a change of a parameter in place, and a reset of vLLM's prefix cache each count as new weights. | docs/cache.md |
| R187 | Tagged prefill and decode engines share only while they have had the same number of updates. | docs/cache.md |
| R188 | The connector works with unmodified vLLM 0.32 to 0.36 and a proxy for `NixlConnector`, and the LMCache one works under `MultiConnector`. | docs/vllm.md; docs/cache.md |
| R189 | A prefill host that answers but serves nothing costs six seconds, and each recomputed request is logged with the reason. | docs/vllm.md |
| R190 | A decoder calls only the address that a prefill engine has signed, or one in `prefill_hosts`. | docs/vllm.md |

### gRPC

| | Promise | Source |
|---|---|---|
| R191 | tonic needs one changed line at each end, `Routes`, interceptors and layers work as usual, and either proxy works with tonic at the other end. | docs/grpc.md |
| R192 | A server takes 16,384 calls, and `proxy in` 32,768 on 4,096 connections. | docs/grpc.md |
| R193 | A proxy buffers at most 16 MiB for each call and 1 GiB in all, and long metadata shares 32 MiB. | docs/grpc.md |
| R194 | `proxy in` spreads calls over all addresses of a name, or all members of a service. | `proxy in --help` |
| R195 | A unary call of up to 64 KiB each way that is answered in 0.3 s is one Lanebreak call. | docs/grpc.md |
| R196 | `proxy in` makes a call again only if it was not executed, for two seconds or `--wait`. | docs/grpc.md; `proxy in --help` |
| R197 | A successor of a killed `proxy in` with the same address and user ends every retry of a policy as `UNKNOWN` for 150 s. | docs/grpc.md |
| R198 | Trailers, status details, cancellation, limits on messages and `WaitForReady` work in `lbgrpc` as before, and streams and unchanged clients stay on HTTP/2. | docs/go.md |
| R199 | An `lbgrpc` call ends within 12 s of its server's death, and a handler learns of its client's death within 5 s. | docs/go.md |
| R200 | `lbgrpc`'s policy holds by HTTP/2, through `ServeHTTP` and behind a listener's TLS, and a key gets past no client check unless `KeysReplaceCredentials` is set. | docs/go.md; CHANGELOG.md |
| R201 | An `lbgrpc` handler finds a certificate's identity in `lbgrpc.Identity(ctx)`. | docs/go.md |
| R202 | With a grpc-go that lacks a private field, `NewClient` and `Serve` return an error, and nothing is served. | docs/go.md; go/lbgrpc/server.go |

### Python, C and Go

| | Promise | Source |
|---|---|---|
| R203 | With `lanebreak.otel`, each call, step and stream has a client span, and each handler runs in a server span below it, with threads or asyncio. | docs/calls.md |
| R204 | The trace travels as a W3C `traceparent` in the metadata, and a call with metadata of its own keeps that. | docs/calls.md |
| R205 | Under gevent or eventlet, a wait lets other greenlets run, and handlers and callbacks run as greenlets. | docs/python.md |
| R206 | Each run of a Python handler or callback has context variables of its own. | docs/python.md; CHANGELOG.md |
| R207 | A request of an `AsyncEndpoint` or of `arrivals`, or one that a generator yields to a step, is copied as it is handed over. | docs/python.md |
| R208 | `bytes`, a message that has arrived, a `Lent` message and a buffer to fill are not copied, if they have over 8 KiB. | docs/python.md |
| R209 | A buffer that is not contiguous, an array of objects and a read-only buffer to fill are refused. | docs/python.md |
| R210 | A pull of a `MemoryStore`'s array that is changing gets one version, or raises `ObjectChanged`. | docs/python.md |
| R211 | If a handlers' loop closes, its streams fail, new requests end `Draining` and `/readyz` fails, until another loop uses the endpoint. | docs/python.md |
| R212 | A child of `fork` keeps none of its parent's ports, and may make its own endpoint. | docs/python.md |
| R213 | A Python step returns a failed call's exception in its list, and a message may have 4,194,304 pieces. | docs/python.md |
| R214 | A Go handler's response is copied as soon as it returns, and after `request.Lend`, `onReturn` runs once however the call ends. | docs/go.md; go/serve.go |
| R215 | After `lb_cancel` the step completes soon, with no word from any peer. | crates/c/include/lanebreak.h |
| R216 | Each way to answer frees the request even if it fails, and the caller then learns that there was no answer. | crates/c/include/lanebreak.h |
| R217 | `lb_watch` gives its token if the caller gives up before the answer, and otherwise never. | crates/c/include/lanebreak.h |
| R218 | `lb_descriptor` suits level- and edge-triggered loops, and several threads may poll at once. | crates/c/include/lanebreak.h |
| R219 | Calls go on after `lb_service_free`, no text of an `lb_error` is NULL, and the numbers of `lb_kind` never change. | crates/c/include/lanebreak.h |
| R220 | `time_left_us`, and Python's `time_left`, say how long the caller still waits. | crates/c/include/lanebreak.h; crates/python/lanebreak/_native.pyi |
| R221 | A Go handler's panic fails only its call, its `Request` may be kept, and `Close` cancels the handlers' contexts. | go/serve.go; go/endpoint.go |
| R222 | A Go program has the library linked in, and needs nothing installed. | docs/go.md |

### Keys and operations

| | Promise | Source |
|---|---|---|
| R223 | `lanebreak revoke` comments out all keys of a role, or one by its fingerprint, and their holders are shut out within a second, even if it was the last key. | docs/roles.md; docs/known-issues.md; `revoke --help` |
| R224 | `lanebreak revoke` keeps the file's owner, rights, links and other keys, and fails if no key matches. | crates/cli/src/keys.rs |
| R225 | A removal from a key file counts even if another line is bad, and a bad file adds no key. | docs/roles.md |
| R226 | A name that leads to a service's former member is never called in another role. | docs/roles.md; CHANGELOG.md |
| R227 | A stream or a transfer keeps the role in which it began. | docs/roles.md |
| R228 | A long call that the policy forbids is refused before it is moved, unless its handler judges by the body. | docs/security.md |
| R229 | Endpoints work in gVisor, and programs do not crash under Valgrind. | CHANGELOG.md; docs/deploying.md |
| R230 | Streams, gRPC calls and transfers each count once in their own metrics, and not in `lanebreak_calls_total`. | docs/deploying.md |
| R231 | SIGHUP makes a command read its key file at once, and `set_keys` rotates with no call lost. | docs/deploying.md |
| R232 | `/healthz` is 200 while the endpoint is open, and `/readyz` is 503 after `set_ready(false)` but not for one-way messages or running streams. | docs/deploying.md |
| R233 | A server never waits for its log, and `LANEBREAK_LOG=off` silences it. | docs/deploying.md |
| R234 | Packets carry DSCP 56, 48 and 0 as in the guide's table, and `--dscp` sets others. | docs/deploying.md |
| R235 | Up to 64 endpoints on one interface together do not overflow the switch's port (P144 says only that they count). | docs/deploying.md |
| R236 | An endpoint has about 70 descriptors however many peers it has, and an idle session sends nothing. | docs/deploying.md; docs/scale.md |
| R237 | The Dockerfile builds an image that runs the command. | deploy/Dockerfile |

### Upgrading, the lab and the documents

| | Promise | Source |
|---|---|---|
| R238 | Old and new servers can run side by side on different ports while callers move, and calls between the versions end "not executed" (P127 gives no outcome). | CHANGELOG.md |
| R239 | Key files, served files and unfinished copies of 0.1.0 need no change (P257 leaves out unfinished copies). | CHANGELOG.md |
| R240 | A program of 0.1.0 needs no change beyond the three steps and the changelog's tables. | CHANGELOG.md |
| R241 | Later releases keep wire version 4. | docs/protocol.md W11 |
| R242 | It builds with Rust 1.95 and Go 1.26, runs on CPython 3.10, and `scripts/test` installs what its checks need. | README.md; docs/go.md; docs/getting-started.md |
| R243 | With no settings, a step of 36 calls has a P99 of about 1.3 ms in the flood at 9.1 Gbit/s, which is under tuned TCP's. | README.md; docs/performance.md |
| R244 | The lab runs without root, scales down and says so, and exits 1 for a broken promise other than Fast and 2 for bad input. | docs/lab.md |
| R245 | The simulator gives the same result for the same seed. | docs/lab.md |
| R246 | The README's list includes every known way to lose data or get a wrong answer. | README.md |
| R247 | Each known case that breaks a promise is among the known issues, and has a test. | docs/promises.md |

## 3. Conditions, warnings and limits that stand in for a fix

This compares with the previous release, bcfcbf23. None of these excuses a breach of part 1 or 2.
Each has one of three judgments, made from the documents and the journal:

- **Fault under default settings** (21): a wrong result, data loss, leak, crash or hang that an ordinary user could hit.
- **Weakens the brief** (20): one of its five promises, or its load, is not kept in that case.
- **Ordinary limit** (41).

### A. Added or weakened since bcfcbf23

| | What it says | Source | Since bcfcbf23 | Judgment |
|---|---|---|---|---|
| C1 | A value under an immutable key can come back after `clear` or `delete` has succeeded. Restart a server before you put it back. | docs/cache.md; docs/known-issues.md | ADDED (a640e359), after a review saw `clear` miss such values. The journal says that bcfcbf23 did not have this fault. P270, Q108 and Q110 are WEAKENED in effect. | **Fault under default settings**: a wrong result. The connectors use such keys by default, so cleared KV can return. |
| C2 | Handlers that share a buffer must return a copy made under the lock. `with lock: return array` and `defer pool.Put(buffer)` can send another call's bytes. | docs/python.md; docs/go.md; README.md | ADDED (cba3e289), after a review got wrong bytes in ten runs of ten. The old guides forbade any reuse. The new ones invite it. | **Fault under default settings**: a wrong result and a leak between callers, from a common idiom. |
| C3 | A cache can lose confirmed values when one server restarts while another is cut off. | README.md | ADDED (2159e090), after the audit broke P69. It has no cause, test or known issue. | **Fault under default settings**: loss of stored values. No hit was wrong. |
| C4 | An `lbgrpc` method with any `idempotency_level` gets a backup through `Any` or `OrNext`, and may run on two members. Remove the option if it must run once. | docs/go.md; CHANGELOG.md | ADDED (ef1ed31b). Q158 is WEAKENED in the guide, and not in the list. | **Fault under default settings**: a second run that the caller did not ask for. `IDEMPOTENT` also marks writes, and a late copy can undo a later write. It needs a service. |
| C5 | Do not push over a file that a program has mapped for writing. A write as the push begins is replaced. | docs/transfers.md; docs/known-issues.md | ADDED (a552b09c), after a review. It is what is left of a wider bug of bcfcbf23. Limits Q70. | **Fault under default settings**: lost data, in a narrow window. `cp` does the same. |
| C6 | 48 hosts that pull and push pages fail 1,400 to 7,700 calls of 335,000, and TCP none. | docs/performance.md | ADDED (e9550760), after failing runs. It has no test. | **Weakens the brief**: this is close to the brief's load, and breaks P5 and P22. |
| C7 | A call can end tenths of a second late on starved cores or after a pause. | README.md | ADDED (2159e090), after the audit and the overload runs. An overloaded mesh ended 13,818 to 32,972 calls late. The old README said this only of Go. | **Weakens the brief**: it breaks the two seconds of P2, with default settings. |
| C8 | No line about running at most once binds a method that is declared idempotent. Two copies may run together, and one after the call has ended. | docs/promise-list.md; README.md; docs/failover.md | WEAKENED (ef1ed31b): P3, P16, P36 and P160. "Lanebreak never repeats a call that may have run" left the README. It is by design. | **Weakens the brief**: the brief says "never silently re-run". It is opt-in, but the first examples use it, and the cache declares its reads. |
| C9 | P221's two packets now need a declared method. Other calls take four after 750 ms of silence. | docs/promise-list.md; docs/scale.md | WEAKENED (ef1ed31b). The open bug against the old P221 was closed by the new wording. | **Weakens the brief**: among 2,400 hosts, an undeclared call to a quiet peer takes two round trips. |
| C10 | A pull of a folder that changes may fail as `Changed`. It used to take the new version. | docs/promise-list.md Q96; docs/checkpoints.md | WEAKENED (e770e74c), with the cure for a half-removed folder. The audit's rule was loosened to match. | Ordinary limit: an explicit error replaces a wrong result. |
| C11 | P202 no longer limits bytes ahead of a grant to one session. A server may lease 128 KiB ahead. | docs/promise-list.md; docs/protocol.md E6, E7 | WEAKENED in part, as the journal says. The exception for lone calls is gone. | Ordinary limit: the receiver still gives the credit. |
| C12 | A call to a suspect peer now fails at once. Ask for `wait_for_ready` to wait. | docs/failover.md; CHANGELOG.md | WEAKENED (bc7d09ff): it used to wait, and succeed if the peer returned. The audit's relayed scenes then failed, and their clients were told to wait. | Ordinary limit: the outcome is true. But the journal says that no audited call used the default. |
| C13 | A caller that is short of processor time may refuse steps before it has 1.2 s of backlog. | docs/promises.md; CHANGELOG.md | WEAKENED (14594297). The bound of 1.2 s was dropped. | **Weakens the brief**: a load that fits can get errors, against P22. |
| C14 | A step's calls to a throttled peer are shed while its other calls run. Avoid CPU quotas. | docs/deploying.md; docs/known-issues.md | ADDED on purpose (fb062b9f), after 6,805 of 12,000 steps were shed in part. The audit saw 364 of 1,527 with no throttled peer. | **Weakens the brief**: calls fail under a quota that TCP bears, and P25 is broken. |
| C15 | Behind a backlog, a request that has waited 1.25 s may be refused in favour of a younger one. | docs/deploying.md | ADDED (3e628df3), after overload runs. | Ordinary limit: the outcome is true, and such a load does not fit. |
| C16 | With certificates, a restarted server takes back 1,000 callers a second for each core. The rest end "not executed". | docs/certificates.md; docs/promises.md | ADDED (1af54c0e, d9a0f1b2), with a run of 19,200 callers. P28 is WEAKENED in the guide only. | **Weakens the brief**: a small server in the brief's fleet fails calls for seconds after a restart. |
| C17 | With certificates, a call by address accepts any certificate from the CAs. Use a CA that issues only to your fleet. | docs/certificates.md | ADDED with the feature (464f4a8f). | Ordinary limit, but it is the default for addresses: any member on the path can answer. `server_identity` is the safety option. |
| C18 | A CA file that is cut between two certificates looks like one with a CA removed. Replace it by a rename. | docs/certificates.md | ADDED (464f4a8f). | **Fault under default settings**: a slow write in place can end the sessions and streams of a whole CA. It needs certificates and two CAs. |
| C19 | Failed handshakes from one IP address get its connections closed unread, a member's too. | docs/certificates.md | ADDED (464f4a8f). | Ordinary limit: one bad pod behind a shared address can shut out its neighbours. |
| C20 | A CRL must exist from the start. No CRL is fetched, and there is no OCSP. Leave seconds between a renewal and a revocation. Old pair keys are not wiped. | docs/certificates.md | ADDED with the feature. | Ordinary limit. |
| C21 | The vLLM connector needs a shared key even with certificates. | docs/certificates.md | ADDED with the feature. | Ordinary limit. |
| C22 | The first wait for TCP is under a second only up to a round trip of 50 ms. From 200 ms first calls can fail. | docs/tcp.md | WEAKENED (a2f5ea4b) from 500 ms, after a review failed it. The project's own check calls this "not justified". No test. | Ordinary limit: such round trips are outside a datacenter. |
| C23 | Connections that are dropped in silence are found one by one, so a long message can fail. | docs/tcp.md | ADDED (6843414b), after a pull of 6 MB failed in 5 trials of 89. No test. | **Weakens the brief**: it breaks Moves, which the same page promises over TCP. |
| C24 | Fast needs UDP. A change of carrier may stop a message for a second. Over 100 cut-off peers slow the return of one. A hop that drops large segments stalls a connection. | docs/tcp.md; docs/promises.md | ADDED with the feature (6d67b6a4, cde8b647). Limits P4, P21 and P40. | Ordinary limit: these calls failed outright before. |
| C25 | A caller that gets no answer by UDP connects to its peer's TCP port, and sends a byte to whatever is there. `tcp_fallback=False` prevents it. | CHANGELOG.md; docs/tcp.md | ADDED, and on by default. | Ordinary limit: but an `lbgrpc` server's HTTP/2 listener is such a program. |
| C26 | A declared call that reads into a buffer gets no backup. | docs/failover.md | WEAKENED (a9cc898d), after 11 such calls timed out in 10 kills. The project's own check calls this "not justified", and against P163. No test. | Ordinary limit: the error is explicit, but P163 is not kept. |
| C27 | A declared call ends "unknown" if a response of over 8 KiB had begun, or if its quiet peer is dead. | docs/failover.md | ADDED (f0ede0ca, ef1ed31b). | Ordinary limit. |
| C28 | A backup is not called if it may be the same server, or started during the call. | docs/failover.md; docs/known-issues.md | WEAKENED (906473ba): P35 and P163. It cured a call that ran twice. Tests became expected failures. | Ordinary limit: "unknown" replaces a second run. |
| C29 | A name that leads to a former member is refused for a minute, and for good if the service lists nobody. | docs/roles.md; docs/known-issues.md | ADDED (8c581e3a), after a review saw a member shown another role's key. | Ordinary limit: refusals replace a hole. |
| C30 | Beyond 64 open calls, a frozen process behind `proxy out` takes up to 0.35 s more for each 64 to find. Set deadlines. | docs/grpc.md; CHANGELOG.md | WEAKENED (c2a334b6): P82 and P86. It closed the bug of idle calls that filled cores. | **Weakens the brief**: at 16,384 calls that is about 90 s of silence. It needs several processes on one port. |
| C31 | Behind `proxy out`, a wrong `content-length`, or over 16,384 names, ends a call `UNKNOWN`. | docs/grpc.md | ADDED. bcfcbf23 dropped some of 25,000 trailers in silence. | Ordinary limit. |
| C32 | An inline Rust handler may now get requests of up to 256 KB on the reading thread, and two of one caller's at once. | CHANGELOG.md | ADDED (176c08ca). It is under "Smaller changes", and not among the upgrade steps. | Ordinary limit: but an old handler that is slow on long requests now holds up short calls. |
| C33 | A request of the wrong kind runs a decorated generator's decorator, and raises `HandlerFailed`. A decorator must use `functools.wraps`. | docs/streams.md; docs/known-issues.md | ADDED (180b1300, 42ab5825). Q58 is WEAKENED in effect. | Ordinary limit: the outcome is true. |
| C34 | Under gevent, patch first. A call that is not patched stops all handlers, and so does making an endpoint or a service. | docs/python.md; CHANGELOG.md | ADDED (6d48f884). The guides' own servers had waited in `signal.pause()`. | Ordinary limit: but a server from the old guide hangs under gevent. |
| C35 | Other threads must leave a blocking call's request alone, and nobody may touch a `Lent` one. | docs/python.md | Old rule, now narrower (a9d970ab). | Ordinary limit. |
| C36 | In gVisor a call moves 10 to 35 MB/s, so one of 32 MB can fail. Set `mtu` to 9000. | docs/known-issues.md | ADDED with gVisor, after measurement. | **Weakens the brief**: there, the brief's larger shards cannot be pulled by a call. |
| C37 | A host that pushes to many peers through a slower hop delays its short calls by up to hundreds of milliseconds. Pull instead, or set `link_gbps`. | docs/scale.md; docs/known-issues.md | ADDED (62fbb996), after runs on separate machines. | **Weakens the brief**: short calls queue behind bulk with default settings. |
| C38 | Between VMs, the main job's flood P99 is 463 ms, against 52 ms quiet and TCP's 324 ms. | docs/scale.md | ADDED (f90531f2), from those runs. TCP failed 47% of its shards, and Lanebreak 1%. | **Weakens the brief**: on separate machines, a step did wait behind the flood. |
| C39 | Calls that fit can fail: many 10 KB pushes at 10 Mbit/s, over three slow senders, or a hop that begins to drop packets. Peers that return together slow all steps. | docs/known-issues.md | ADDED as open bugs, after reviews and failing runs. | **Weakens the brief**: P5, P21 and P22. Most need slow or poor links. |
| C40 | On a crowded link a long message can go 100 to 500 ms without a packet. | docs/known-issues.md | WEAKENED: two tests that had passed became expected failures, one here and one for slow senders. | Ordinary limit: no call fails here. |
| C41 | With a long silence, a death is noticed late, a lost packet can delay an item by 1.8 s, and a rotation needs pauses. | docs/streams.md | ADDED with the option (8d5ba373). Limits P50. | Ordinary limit: it is opt-in. |
| C42 | Only some incomplete checkpoints are refused. A missing `rank3.pt`, an empty `.pt` or a mix of two saves passes without `--version`. | docs/checkpoints.md | ADDED (63e912d0). It narrows an old bug. | Ordinary limit: the fault that remains is C53. |
| C43 | A version is not pinned on a network file system, beyond 4,096 entries, or after a restart. A pin holds space and the mount for five seconds. | docs/checkpoints.md | ADDED (e770e74c). The journal says that every review of pins found a wrong success, and that the last four cures were not reviewed. | Ordinary limit: the pull then fails as `Changed`. |
| C44 | On a network file system, `lanebreak clean` removes a file's draft after a minute without a write, and keeps a folder's. | docs/checkpoints.md | ADDED (12dada6d). | Ordinary limit: but a stalled copy that is still running can lose its draft. |
| C45 | A copy of a key file is served like any file. If a key file lay in a served folder, rotate its keys. | docs/security.md; CHANGELOG.md | ADDED (52b55178), with the cure for a served key file. | Ordinary limit: but `cluster.key.bak` in a served folder gives every role's key to any puller. |
| C46 | A new file gets its source's mode. A part of a checkpoint needs `--as-is`. Hosts must spell a shared mount alike. | CHANGELOG.md; docs/transfers.md | ADDED (a0bcb6c5 and others), as upgrade steps. | Ordinary limit. |
| C47 | After a host dies within a rename on NFS or FUSE, pulls of that name fail until someone copies the old file back. | docs/transfers.md; docs/known-issues.md | Old sentence, ADDED as a bug. Its test was weakened. Limits Q82. | Ordinary limit: no bytes are lost. |
| C48 | Any reset of vLLM's prefix cache, a pause or a sleep stops the sharing. To go on, give both engines a `weights_tag`, and reset both. | docs/vllm.md; CHANGELOG.md | ADDED, as a cure for shared KV after a change of weights. | Ordinary limit: but the advice leads users to the tag, which can give wrong tokens (C63). |
| C49 | A traced call that has its own metadata begins a new trace. Only Python has tracing across the network. | docs/calls.md | ADDED with the feature. | Ordinary limit. |
| C50 | 17 ways to lose data, answer wrongly, open a hole or crash are now "limits", listed apart from "bugs". | docs/known-issues.md | WEAKENED (a85b5171). bcfcbf23 called all of its own such cases open bugs. A review found that five of 13 hold only by a choice. | **Weakens the brief**: some break P1, P3 or P16, and are no longer counted as bugs. |
| C51 | The README no longer says that `lab incast` misses Fast where a hypervisor takes the cores, or that SMB had only a brief trial. | old README.md | DROPPED. The audit of 0.2 says that Fast was "not shown to hold": one of 12 measurements passed, three missed and eight were not judged. | **Weakens the brief**: P4 is the brief's main promise. |
| C52 | The promise that many copies of a folder take little longer than one is gone, with its figures. | old docs/checkpoints.md | DROPPED. The guide now speaks only of what the source sends. | Ordinary limit. |

### B. Already there at bcfcbf23

| | What it says | Source | Since bcfcbf23 | Judgment |
|---|---|---|---|---|
| C53 | A folder whose writer pauses is copied half-saved, as a success. Rename it into place, or give `--version`. | docs/checkpoints.md; README.md | Old. The safety option `--version` was ADDED, and is off by default. | **Fault under default settings**: a wrong result from a plain `cp -r`. rsync does the same. |
| C54 | Another user's or host's file whose writer pauses for five seconds arrives cut short. | docs/transfers.md | Old. Limits P147. It also covers a container's overlay. | **Fault under default settings**: a wrong result. |
| C55 | Do not send a file that is written through a map on another host, or in a sandbox that fakes leases. | docs/transfers.md | Old. The like warning about clones is gone, with its bug. | **Fault under default settings**: a mix arrives as a success. It is rare. |
| C56 | Do not run `rm -r` on a draft. It can empty the finished folder. | docs/checkpoints.md | Old. `lanebreak clean` was ADDED as the safe way. | **Fault under default settings**: lost data, in a narrow window. |
| C57 | `send` can succeed before its handler starts, and a crash then loses the message. | docs/known-issues.md | Old. Breaks P16. | **Fault under default settings**: a confirmed message is lost. It needs a stall and a crash. |
| C58 | Give gRPC clients no retry policy. A killed or paused `proxy in` shows `UNAVAILABLE` for calls that ran. | docs/grpc.md | Old. | **Fault under default settings**: a common retry runs a handler twice. |
| C59 | While DNS is stale or down, a call by name can run on another server with the same key. | docs/failover.md; README.md | Old. Certificates were ADDED as the safety option. | **Fault under default settings**: a wrong result with one cluster key, which is the default. |
| C60 | A grpcio server needs the interceptor. With `--server-checks-uploads`, or behind a second proxy, a cut upload can look whole. | docs/grpc.md | Old. Limits P79. | **Fault under default settings**: a wrong result behind a second proxy. Otherwise it needs the flag. |
| C61 | All cache clients should have the same list. Those that share no server can get replaced or deleted values. | docs/cache.md | Old. | **Fault under default settings**: a stale hit, if all servers are replaced at once. |
| C62 | Under a service, ordinary values miss after a second with no client. A silent server can lose its older values. One cache can empty another. | docs/cache.md; docs/known-issues.md | Old. Immutable keys were ADDED as the way round the first two. Limits P69. | **Fault under default settings**: loss of stored values after an ordinary pause. No hit is wrong. |
| C63 | Engines go on sharing KV after other code changes weights in place, or under a false `weights_tag`. | docs/cache.md | Old. | **Fault under default settings**: wrong tokens, where a trainer shares the process. |
| C64 | An emptied or cut key file revokes no key. | docs/roles.md | Old. `lanebreak revoke` was ADDED as the safe way. | **Fault under default settings**: the key goes on working, with a warning. |
| C65 | A key file that is rewritten in place can shut keys out. Rename it instead. | docs/known-issues.md | Old. | Ordinary limit: calls end with a true outcome. |
| C66 | An outsider on the path can have responses sent elsewhere, and falsify `Request::peer`. | docs/security.md | Old. | Ordinary limit: responses stay sealed, and QUIC has the same limit. |
| C67 | Build each Tokio runtime with `enable_io`, or a panic hook hears a panic. | docs/deploying.md; docs/known-issues.md | Old. | **Fault under default settings**: a crash, if the hook exits. |
| C68 | Two restored copies of a process can each run a call. | docs/security.md; docs/promises.md | Old, and now a known issue. Repeated nonces were cured. | Ordinary limit: no transport can prevent it. |
| C69 | Running `cp` or `push` again is a new push, which replaces whatever is there. | docs/transfers.md | Old. `cp --help` still says only "Run it again to resume". | **Fault under default settings**: a retry can undo a later push. |
| C70 | A `Store` of your own lets any pusher read its drafts, and several endpoints must not serve one `MemoryStore`. | docs/transfers.md | Old. | Ordinary limit. |
| C71 | A server can pose as any role that it accepts. With no rules every key may call everything. Shared keys have no forward secrecy. | docs/roles.md; docs/security.md | Old. Certificates were ADDED as the cure. | Ordinary limit. |
| C72 | Fast needs priority queues and free cores. P99 has reached 18 times the unloaded round trip with priorities, and 28 without. | README.md; docs/promises.md; docs/known-issues.md | Old. | **Weakens the brief**: the brief asks for no free cores. |
| C73 | Moves binds only loads that TCP finishes in 1.2 s. Calls still fail on starved cores, under a quota, in loss or jitter, and after an outage. | docs/promises.md; docs/known-issues.md | Old. Two bugs of hosts that are short of time were closed. | **Weakens the brief**: the brief starves no transfer. |
| C74 | An overloaded receiver finishes less than fits, unless `link_gbps` is right. | docs/known-issues.md | Old. The audit of 0.2 broke P23 in 14 floods of 30. | **Weakens the brief**: it is the brief's incast, beyond the link's rate. |
| C75 | Floods of small long messages, and processes that share no `/dev/shm`, can overflow a port. | docs/known-issues.md; docs/deploying.md | Old. The manifest mounts no shared folder. | **Weakens the brief**: the brief names that overflow as a failure. |
| C76 | A busy Go program's call can end hundreds of milliseconds late. | docs/go.md; docs/known-issues.md | Old. | **Weakens the brief**: P2. |
| C77 | A transfer that gets nowhere can wait ten minutes or an hour. An orphaned child can lock a draft for an hour. | docs/transfers.md; docs/known-issues.md | Old. Limits P64 and P65. | **Fault under default settings**: a hang of up to an hour. |
| C78 | A handler is told of more time than it has. | docs/known-issues.md | Old. Limits P14. | Ordinary limit. |
| C79 | Without its watermarks, a successor can cost a later call. | docs/promises.md | Old. Limits P28. | Ordinary limit: the outcome is true. |
| C80 | The memory of a burst of short messages is not given back. | docs/known-issues.md | Old. Breaks P117. | Ordinary limit: it is used again. |
| C81 | In `lbgrpc`, TLS, balancers, retries and stats handlers have no effect on unary calls. A death takes 12 s to notice. | docs/go.md | Old. Binary logs and channelz were ADDED to the list. | Ordinary limit. |
| C82 | Never tried: production, a real switch or fast NIC, a GPU, the manifests on a cluster, and an outside review of the handshake. | README.md; the guides | Old. | Ordinary limit. |

## 4. Contradictions

Those about the code come from reading it. Reproduce each before you mend it.

### A document says what the code does not do

| | What is wrong |
|---|---|
| D1 | **`lbgrpc` cannot serve with a certificate.** docs/go.md and `lbgrpc.Identity` promise the caller's identity. `Serve` opens its endpoint at its HTTP/2 listener's address (go/lbgrpc/server.go). An endpoint with a certificate always binds TCP at that address (crates/lanebreak/src/lanes/tcp/mod.rs), so the bind must fail. The same holds for `TCP` and `LANEBREAK_TCP=true`. No test gives `lbgrpc` such a certificate, and no guide warns of it. |
| D2 | **The manifest's wildcard matches nothing.** deploy/certificates.yaml asks for `*.lanebreak-cache`. rustls-webpki needs two labels after a wildcard, and crates/tls/src/demands.rs uses its check. So a client that lists `lanebreak-cache-0.lanebreak-cache:7400` gets `Untrusted`. Full cluster names, as `srv:` gives, are not in the certificate either. The manifest's test calls by address. |
| D3 | **The cache checks its server's name only in a batch's first call.** docs/certificates.md says that a call to a member listed by name runs only at a server with that name. The values then go by address (`store`, `fetch` and `fill` in crates/cache/src/client/remote.rs), which accepts any certificate from the CAs. Transfers keep the name with `in_role_at`, and the cache does not. |
| D4 | **A folder's pullers do not apply the source's policy.** Q100 and docs/checkpoints.md say that, under roles, a puller serves only callers with `transfer.pull`. It asks its own endpoint's policy (crates/transfer/src/folders/holder.rs), and `cp` has no `--allow`. With certificates any member passes, if it can name the manifest. The journal lists this as a lead that nobody followed. |
| D5 | **A second handler is not always an error.** The changelog says that giving a method two handlers is now one. Only the builder fails. `Endpoint::handle` and Python's `handle` replace the first in silence. |
| D6 | **`Endpoint::drain` says that it ends 50 ms after the last answer.** The code also waits for acknowledgements, as P223 and docs/deploying.md say. |
| D7 | **`time_left` is too long.** The C header and Python's stub say that it is how long the caller still waits. A known issue says that it leaves out the request's time on the way. |
| D8 | **Sockets do grow with peers.** P116, docs/scale.md and docs/deploying.md ("about 70 file descriptors however many peers") deny it. Over TCP each caller takes two to ten of a server's descriptors (docs/tcp.md). |

### Documents that disagree

| | What is wrong |
|---|---|
| D9 | **"No line may be weakened or dropped"** heads docs/promise-list.md. P221 and Q96 were weakened under their old numbers, P202 in part, and a new sentence exempts idempotent methods from several lines. The changelog and the journal admit it. |
| D10 | **"A line that the code does not keep is a bug, and no condition in a guide excuses it."** docs/known-issues.md lists 17 such cases as limits, apart from bugs (C50). |
| D11 | **"Each known case is a bug with a test, and is among the known issues"** (docs/promises.md). journal/runs/faults-that-have-no-test.md has 14 that are neither. They include lost cache values, late ends and the failing mesh of pages. |
| D12 | **Once, in `lbgrpc`.** Q158 says that a handler runs at most once. docs/failover.md says that no undeclared call is ever repeated. docs/go.md runs a method on two members for its `.proto` option alone. The code takes `IDEMPOTENT` writes too (go/lbgrpc/idempotency.go), which docs/failover.md says never to declare. |
| D13 | **Once, without its exception.** The crate's and the Go package's first paragraphs, the glossary, and the table in docs/promises.md say that every call runs at most once. Declared and hedged calls do not. The README's promise 3 leaves out backups. |
| D14 | **Whole and Once need "nothing"** (docs/promises.md). The known issues file three limits under Whole, and give ways to get another call's bytes or a second run. |
| D15 | **Immutable keys.** P270, Q108, Q110 and Python's `Cache` say that no older value returns, and that `clear` tells whether every server forgot. docs/cache.md says that an immutable value can return after a `clear` that succeeded. |
| D16 | **P69** keeps a stored value until it is replaced, deleted or evicted. docs/cache.md loses it after a second with no client. The README adds a restart beside a cut-off server, and sends readers to "the full list", which lacks that case. The nearest known issue says that new values are stored as usual. |
| D17 | **The README's "every known way to lose data"** leaves out one cache that empties another, and values that are lost beside a silent server. The known issues file both under "the rest". |
| D18 | **Ends needs only "a caller whose threads get to run"**, and the README says "every call". Its own known issues say that calls end late after a pause or on starved cores. docs/known-issues.md lists late calls only for Go. |
| D19 | **Moves "holds over TCP"** (docs/tcp.md). The same page says that a long message can fail, and that a hop can stall a connection. Neither is a known issue. |
| D20 | **P28** says that a restart costs no call that begins a second later. docs/certificates.md says that such calls can fail. docs/scale.md has a server that needs 1,989 ms to be back. |
| D21 | **P35 and P163** say that, with backups, a dead member costs no call. docs/failover.md withholds the second call from a server that may be new, and gives a declared call into a buffer no backup. |
| D22 | **P82 and P86** notice a death in two seconds, also through the proxies. docs/grpc.md adds 0.35 s for each 64 open calls, for a frozen process among several. |
| D23 | **P25** sheds steps whole. docs/deploying.md and protocol R7 shed them in part. The known issue names only a stopped peer and `arrivals`, but the audit saw it in a scene that stops no peer. |
| D24 | **P147** refuses any file that is open for writing. docs/transfers.md delivers another user's, or one on an overlay or NFS, after five quiet seconds. |
| D25 | **Q58** says that a request of the wrong kind is not executed. docs/streams.md says that it runs a decorator and raises `HandlerFailed`. |
| D26 | **Q82** says that a name on NFS does not vanish in a commit. docs/transfers.md says that it is briefly missing, and can stay missing after a host's death. |
| D27 | **P113 and P182** say that removing a key expels its holders. docs/roles.md says that emptying the file does not. |
| D28 | **P108** gives an outsider no more than it sent. docs/security.md says that one which connects by TCP gets the server's certificate. P104 and the README say that every packet is encrypted, but the handshake's packets and the echo are not. |
| D29 | **P114** bounds the memory of calls. docs/security.md adds 1 MiB for each partition and thread, and docs/tcp.md 128 MiB. `serve --help` says "four times" `--memory`, where P118 adds 112 MiB and the guide adds manifests. |
| D30 | **P137** fails long calls if port P+1 is closed. docs/deploying.md and docs/tcp.md send them by TCP. P124 needs only two ports, but a certificate needs TCP too, and deploy/Dockerfile does not expose it. |
| D31 | **Bytes without a grant.** docs/scale.md says 64 for a long message. Protocol E6 and E7 let 128 KiB of a push leave at once under a lease. |
| D32 | **"A message is copied if your code could write to it while it is being sent"** (docs/python.md). The table below that sentence says that a blocking call's request is not. The changelog says that a handler may reuse its buffer, with no word of C2. |
| D33 | **The changelog's summaries drop conditions.** It says that idempotent calls "survive a server's crash", that "the connectors use" immutable keys, and that endpoints "work in gVisor". See C27, docs/cache.md and C36. |
| D34 | **`lanebreak clean`** says in its help that it leaves the drafts of running copies. On a network file system it removes a file's after an idle minute. |
| D35 | **Q96** has a pull deliver or fail as `Changed`. docs/checkpoints.md also has `NotFound`. |
| D36 | **A hedged call's error.** A known issue says that it waits for a dead host, and that `fail_fast` stops that once the host is suspect. docs/failover.md makes failing fast at a suspect the default. |
| D37 | **The command's help** says that short calls "do not notice an incast". A known issue has 18 to 28 times the round trip. `--no-key` warns that others can read, where Python's docstring adds that they can forge. |
| D38 | **Small differences.** `Service::file` notices a change within a second, and docs/services.md within 0.5 s. `AsyncEndpoint`'s docstring makes all methods coroutines, and docs/python.md only those that wait. |
