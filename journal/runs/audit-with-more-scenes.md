# An audit with more scenes

The audit did not judge 58 of [the promises](../../docs/promise-list.md), and most of the lost data and wrong answers lay there. An independent review, which wrote none of the library, added
[fifteen scenes of whole programs](../../lab/audit/README.md#whole-programs) with 50 rules. They judge 27 of the 58, and no earlier rule or scene changed.

**On 416700f the scenes break 28 promises. On the mended code they found three new bugs** in five whole runs, of which two were clean:

- grpcio's asyncio server [lost the tail of an upload](../bugs/fixed/bug-grpcio-lost-the-tail-of-a-finished-upload.md), and took the rest for all of it (P79, P86).
- [A quick restart failed a transfer](../bugs/fixed/bug-a-quick-restart-was-taken-for-silence.md) (P63). That came with a fix.
- [A stream that timed out blamed a restart](../bugs/fixed/bug-a-stream-that-timed-out-blamed-a-restart.md), against the guide's table of errors.

Until 60bccd9 they also met [the known cut upload](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) whenever `proxy out` was killed, and never after.

    lab/audit/programs/run --seed 15

## Every run

All were on four cores of a VM whose other cores were busy. Before seed 11, three or four scenes shared those cores, and the harness was still changing. From then on two runs did.
**Up to seed 11 the old and the new code were built in one folder, so a build may have had crates of the other.** The first, of 2ef0228, did not. From seed 12 on each had its own.

| Code | Seed | Scenes | Broken | Why |
|---|---|---|---|---|
| 2ef0228 | 1 | All but `keys` | `exchange.upload`, 10 times; `check.fork` | Five of the lost tail, and five of the death of `proxy out`. The other was the harness's, which misspelt `ForkError`. Three scenes first failed to start, also by its mistake |
| 416700f | 1 | All but `keys` | Something in every scene but `folder` and `slow` | Those two were then made harder. Two needless errors in `tampering` were the harness's, which removed a source too soon |
| 2ef0228 | 2 | `folder`, `keys`, `forks`, `slow`, `proxies` | `exchange.upload`, 4 | The death of `proxy out` |
| 416700f | 2 | `folder`, `keys`, `connector`, `slow` | Something in all but `slow` | Its requests were then doubled, to 8 MB |
| 2ef0228 | 101 to 103 | `proxies`, with eight long pauses of the server as its only faults | `exchange.upload`, 14, 19 and 12 | The lost tail, and a few at a deadline |
| 2ef0228 | 3 | `blocked`, `slow`, `proxies` | `exchange.upload`, 3; in `slow`, three needless errors, and seven calls up to 139 ms after their timeout | The death of `proxy out`. See [below](#slow-on-shared-cores) |
| 416700f | 3 | The same | Something in each | |
| 2ef0228 | 4 | `slow`, alone | Nothing | |
| 416700f | 11 | All | 28 promises | |
| 1028a93 | 11 | All | `exchange.upload`, 11 | The death of `proxy out` |
| 2d2a0e5 | 12 | None | | It did not build, which showed the mistake of the one folder |
| 416700f | 12 | All | 28 promises | The next table |
| 4fd5674 | 12 | All | `exchange.needless`, 1 | The stream that timed out. That error was not needless, but misnamed, so `exchange.reason` was added, which now reports it |
| 88ded34 | 13 | All | `exchange.upload`, 2 | The lost tail |
| 88ded34 | 14 | All | Nothing | |
| b8ace23 | 15 | All | `exchange.upload`, 2; `object.needless`, 1 | The lost tail; the quick restart |
| b8ace23 | 16 | All | Nothing | |
| b8ace23 | 201, 202 | `cp` through 25 drains, in a scene that was not kept | `object.needless`, 10 and 11 | The quick restart |
| 416700f | 203 | The same | Nothing | |

### `slow` on shared cores

With seed 3, two copies of `slow` and two other scenes had four cores between them, and sleeping threads woke late 41 times. Long requests were let in after up to 1.24 s, which left their handlers too little.
Alone they were let in after 0.4 to 0.7 s, and no call ended over 5 ms after its timeout. There is no twin to say whether that load fitted on the shared cores, so it was not filed as a bug.
In a trial on the same links, TCP with BBR moved those requests in 0.3 to 0.4 s with one connection for each client, and mostly in 1.2 to 1.8 s with one for each call. The scene takes the first for its measure.

## That the scenes find the old bugs

On 416700f, with seed 12. They were matched to the bugs by their complaints, and not by undoing one fix at a time.

| Scene | Complaints | Of |
|---|---|---|
| `copies` | 11 | [A server that died with its log](../bugs/fixed/bug-server-died-with-its-log.md) |
| `folder` | 4 | [An earlier push that replaced a later one](../bugs/fixed/bug-an-earlier-push-inherited-a-later-ones-object.md) |
| `tampering` | 46 | [A renamed folder](../bugs/fixed/bug-a-push-landed-in-a-renamed-folder.md), [a linked draft](../bugs/fixed/bug-a-planted-draft-was-written-in-place.md), [a device](../bugs/fixed/bug-a-pull-replaced-a-device.md) |
| `syncs` | 19 | [A failed write-back](../bugs/fixed/bug-a-copy-was-confirmed-after-its-write-back-failed.md), [times in whole seconds](../bugs/fixed/bug-whole-second-file-times-hid-a-new-version.md) |
| `blocked` | 14 | [Transfers that never ended](../bugs/fixed/bug-transfer-never-ended.md), [a dead draft](../bugs/fixed/bug-idle-server-kept-a-dead-draft.md) |
| `forks` | 9 | [The same tickets after a fork](../bugs/fixed/bug-forked-servers-drew-the-same-tickets.md) |
| `movers` | 2 | [A cancelled pull that replaced its file](../bugs/fixed/bug-a-cancelled-transfer-replaced-its-file-afterwards.md) |
| `caches` | 108 | The log again, and 1,177 MiB for a bound of 208, from [metadata](../bugs/fixed/bug-cache-pinned-metadata.md) or [the metrics' port](../bugs/fixed/bug-metrics-port-exhausted-the-server.md) |
| `connector` | 9 | [Another adapter's KV](../bugs/fixed/bug-vllm-loaded-another-adapters-kv.md), [a port that killed a decoder](../bugs/fixed/bug-vllm-client-killed-or-filled-a-decoder.md) |
| `proxies` | 172 | [A dropped connection](../bugs/fixed/bug-proxy-in-dropped-a-connection-and-a-handler-ran-twice.md), [a frozen server](../bugs/fixed/bug-a-frozen-server-behind-the-proxies-went-unnoticed.md), [a drain without end](../bugs/fixed/bug-proxy-in-never-exited-beside-a-silent-connection.md), cut uploads |
| `generators` | 54 | [A cut stream that looked complete](../bugs/fixed/bug-python-cut-stream-looked-complete.md), [a stream to a plain handler](../bugs/fixed/bug-a-stream-ran-a-plain-handler-twice.md) |
| `slow` | 8 | [A handler that was left no time](../bugs/fixed/bug-a-long-request-leaves-its-handler-no-time.md) |
| `pages` | 0 | Nor with seed 11. With seed 1, on shared cores, 23 steps had pages refused. So this scene is the weakest: Python cannot make the rate at which [a backlog feeds itself](../bugs/fixed/bug-a-backlog-of-pages-feeds-itself.md) |
| `narrow` | 41 | [Streams that stopped for good](../bugs/fixed/bug-streams-stopped-for-good-on-a-slow-link.md) |
| `keys` | 1 | [A removed key after SIGHUP](../bugs/fixed/bug-removed-key-accepted-after-sighup.md) |

## What is judged

`lab/audit/programs/promises.py` has the rules for each. The list of promises is frozen, so its column *Judged by* does not name them.

| | |
|---|---|
| Now judged | P44, P58, P62, P66, P70, P74, P94, P97, P98, P99, P100, P101, P122, P128 |
| Now judged in part | P32 (not a second signal), P51 (by slow links), P75 (not the longest values), P84 (not the bounds), P86 (not the interop cases), P90 (of streams), P93 (not a held GIL, a full server or the bounds), P96 (`ForkError`), P103 (LMCache's bytes), P113 (expulsion), P118 (ordinary clients), P120 (two abuses), P124 (the firewall) |
| Judged again, on other programs | P1 to P3, P5, P13, P22, P49, P56, P57, P59 to P61, P63 to P65, P67 to P69, P71 to P73, P77 to P83, P85, P91, P121 |
| Still not judged | P7, P9, P24 to P27, P31, P33, P34, P37, P76, P95, P102, P106 to P112, P114 to P117, P119, P123, P125 to P127, P129, P130 |

Power is lost by copying a loop device's image, on ext4 only. The connector's engines are stand-ins. A promise is called broken if any of its rules complains in any of its scenes, so one bug can break several.
