# A page alone, and a flood of them

## The problem

On an idle machine a lone call of 16 KB took 369 us, three times as long as over TLS. One of 128 KB took twice as long, and 256 calls of 16 KB at a time moved at a third of TLS's rate.
[Cheaper pages](cheaper-pages.md) had blamed seven wakings. A log of every send and read at both ends showed two causes.

- **Wakings**, of 25 to 50 us each: the server's reader, the caller's reader, its bulk thread, the server's, the caller's again, its background thread, and the waiter.
- **Rounds of grants.** A flow is forgotten with its last message, so each call began with a window of 128 KB, and got half of that at a time. Each further round woke both
  bulk threads again. The receiver then took those pauses for the link's rate, and paced the next call at 5 Gbit/s.

## A call alone

Gbit/s between namespaces, on four cores an end of an idle EPYC (family 25), by an earlier prototype's driver. Each figure is the mean of two runs, and differences under 10% are noise.

| | 16 KB | 128 KB | 512 KB | Kept |
|---|---|---|---|---|
| Before | 0.31 | 1.73 | 4.64 | |
| The next three together | 0.33 | 2.49 | 6.59 | |
| without granting the only message whole (G3) | 0.34 | 1.90 | 4.90 | yes |
| without the head's reader sending those grants | 0.33 | 2.22 | 6.50 | yes |
| without waking the reader, and not the background thread, for the end (98516b82) | 0.37 | 2.42 | 6.86 | no |
| *Each on top of those three* | | | | |
| Whole only up to the cap, and not twice that | 0.34 | 2.46 | 6.20 | yes |
| No `DONE` up to 1 MB | 0.37 | 2.52 | 7.03 | no: within the noise |
| The sender's thread is woken when the head leaves | 0.47 | 2.46 | 6.51 | |
| **That, and both bulk threads poll** | 0.61 | 3.04 | 7.54 | yes: `vigil.rs` |
| The same, but the bulk thread sends the grants | 0.38 | 2.65 | 6.66 | |
| **The response is short** (`short_bytes` of 40,000) | 1.01 | | | as an invitation (M2) |

Polling for 60 us cost the sender 16 to 42% more CPU. The finished code polls for up to 200 us, but only for a call that is alone, on one thread at a time, and not after its packets have come.
A short response takes a third of the CPU at the server, and half at the caller. [The rates](../runs/bulk-rates.md) has the finished code's figures.

**Why not a larger `short_bytes`?** Fifty responses of 40 KB overflow a port, and a thousand would fill their server's NIC. So only a lone call invites, and a server obliges one session at a time.
A request has nobody to invite it, so a lone push of 16 KB is still granted.

**A first window of chunks, sent unasked,** was not built. It saves no waking beyond those above, and its chunks could reach the bulk thread before their head's order.

## What went wrong

All in the simulator, but for the last.

- **Whole grants at any rate** stalled a message on 8 seeds of 160, for 3 before, where jitter began on a link of 1 Gbit/s. Three of the stalls lasted 1.7 s.
  Such grants now need a pace at which a batch is a burst, and a path under 1 ms. That load then runs as before.
  The cause was found later, and was not in the bulk lane. The load is generated load 30,000,003. At 785388fb without that limit, 4 seeds of 480 had such a stall. In each a caller's congestion window
  held its calls unsent for 1.67 s and shed 420 steps, with no packet dropped. Since [those windows were mended](windows-that-stay-shut.md), none of the 480 has a stall of over 550 ms. The limit stays, since a slow link gains little by whole grants.
- **Inviting on any path.** A head is repaired from its first gap to its last, once a round trip. Amid 5% loss and 30 ms of jitter, 20 of 200 calls of 39 KB failed, for none.
  With the limit of 1 ms, 288 runs amid loss of 5 or 20% fail 1,386 calls, for 1,094 with no invitations. Nearly all are in two loads that fail either way.
  A call that was out when such weather began was still at risk: behind a port of 10 KB, 3 to 18 of 200 failed. See the next section.
- **Inviting before the bulk lane had worked.** Behind a closed bulk port, a transfer crept on by its smallest pieces and never named the port.

## An invitation is only a first try

Each repair of an invited response was another burst, of which a small port passed seven packets. Now the first repair makes it a long message.
In the simulator, 50 callers each pull 39 KB from 12 servers, just as 5% of loss and 30 ms of jitter begin. Cells are the mean and the slowest call of six seeds, in ms.

| Uplink, and its port | 1 Gbit/s, 10 KB | 1 Gbit/s, 100 KB | 10 Gbit/s, 10 KB |
|---|---|---|---|
| No invitations | 276; 673 | 126; 343 | 123; 298 |
| Repaired as a head | 545; 1,238 | 98; 318 | 96; 494 |
| **Grants after a FETCH** | 322; 965 | 146; 377 | 144; 473 |
| Grants after a PROBE | 369; 908 | 108; 509 | 103; 475 |

A FETCH proves a loss, whereas any late thread draws a PROBE. The price is one more round trip where a copy would have got through.
`lone_calls.rs` in the simulator's tests had stalls of 0.9 to 1.1 s on all eight seeds before this.

## A flood

Calls of 16 KB, 256 at a time, measured as above.

| | Gbit/s | Kept |
|---|---|---|
| Before | 9.9 | |
| *Each alone* | | |
| Orders and reports wake their thread only after the last of a batch | 9.9 | only for reports. An order's waking could have waited behind the application's destructors |
| Requests wait for the reader, and not for the background thread | 9.5 | no |
| Sixteen calls in a row go to one thread | 10.5 | no |
| Bulk threads as `SCHED_BATCH` | 10.5 | no |
| Bulk threads never yield | 11.1 | no: steps need that |
| No probe while earlier grants of the flow are being answered | 11.2 | no |
| **A least probe timeout of 5 ms** | 12.6 | only in a flow with credit for many messages (G5) |
| All responses are short | 14.0 | no: steps would wait behind them |
| *With that timeout, and requests by the reader* | 13.5 | |
| Threads wake by a timer of 150 us, for mail too | 12.6 | no |
| Convoys of four bursts; grants once in 16 turns; no pacing | 13.6; 13.2; 14.2 | no |

The finished rule for probes leaves one for every 18 pages, where there was one for every 3.6. It gave 8.9 Gbit/s for 7.6 on a busy machine, in three runs of each.
On an idle one, `scripts/bench-bulk` showed no gain over TLS at 16 KB, and 0.57 of it for 0.44 at 64 KB.

**The wrong guess** was that wakings make a page dear. With threads woken only by timers, a page cost as much. Its state crossing cores seems to: on one core an end,
with no thread taking another's core, a page cost its receiver 14 us, and on four cores 33. Even a call of 128 B went from 2.6 us to 6.1, on the same VM.
A page's objects are each made, used and freed on different threads, and no function has a twentieth of the profile.

So the aim of 24 Gbit/s needs one bulk message for many calls' pages. That was not built: each call has its own deadline, cancellation and lent buffer.
A caller gets the same by asking for many pages in one call, with a `Scatter`, as the vLLM connector does.

## Whole messages are handed over together

A call of 256 KB cost its hosts far more beside its bytes than one of 16 KB. Such calls end too far apart to share wakings, so each woke the whole chain of threads, at both hosts.
Now a whole message waits for others if another has just been handed over, and 16 or more are still arriving (`reports.rs`). Gbit/s on an idle machine, as medians of six runs in turn:

| The longest wait (fa074ebf) | none | 250 us | 500 us | **1 ms** |
|---|---|---|---|---|
| 256 KB, 64 at a time | 26.5 | 28.4 | 29.5 | 36.2 |
| 64 KB, 256 at a time | 19.0 | 21.0 | 23.0 | 25.6 |
| 16 KB, 256 at a time | 12.0 | 12.8 | 13.0 | 12.7 |
| 16 KB, 32 at a time | 5.3 | 4.8 | 4.8 | 4.8 |

The receiver's CPU for a byte fell by a quarter or more in the first two rows. In the last, half of the calls could be waiting. So the finished code also hands them over once they are a third as many as are arriving.
In seven runs in turn on a busy machine it gave 35.4 for 30.9 in the first row, but still 4.6 for 5.0 in the last. That price was accepted. Runs of grants of at least 512 KB gained nothing there.
