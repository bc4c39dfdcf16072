# Stalls without faults

## The problem

No message should go 100 ms without a byte. In the simulator `saturate` stalled for 122 ms and `backlog` for 107. Some forty variations of the two, and of
`starve`, showed that those were the mild cases. Figures are the worst of a few simulated seeds, in ms, unless they say otherwise.

| | Before | After |
|---|---|---|
| `saturate` (after: 20 seeds) | 122 | 57 |
| the same with 30 callers; with 79 | 144; 299 | 58; 74 |
| the same with calls of 8 KB | 1,072 | 55 |
| the same beside 50 long messages; beside 500 | 129; 992 | 80; **559** |
| `backlog` (after: 20 seeds) | 108 | 66 |
| the same from one sender; pulled | 177; 185 | 76; 61 |
| the same with 10,000 messages; with 20,000 | 177; 260 | 89; **163** |
| the same on a twentieth of the link | 305 | **425** |
| `starve` on 7 Gbit/s; with 40 µs for each batch | 163; 195 | 78; 74 |

## Callers must share a backlog

A window that shrinks on loss moves the whole backlog from the port to whichever caller lost most.

| The window (stalls of heads alone) | 8 callers | 30 | 79 |
|---|---|---|---|
| as it was | 122 | 144 | 299 |
| grows faster the longer calls have waited at home | 147 | 163 | 331 |
| shrinks for a queue of 4 ms | 79 | 83 | 87 |
| both | 34 | 38 | 75 |
| bears a queue of 2 ms, and more the longer calls have waited | 33 | 34 | 83 |
| the same, with that time learned from losses alone | 48 | 214 | 88 |

Faster growth doubled the drops in a port of 200 KB, so the fifth was chosen. A busy host's delay would shrink it in vain. So a link too fast to have 2 ms
in its port, or of unknown rate, heeds delay only after a loss. With no stated rate, one seed of six still stalls for 173 ms.

## Two faults in recovery

A head over 2 KB rides below its probes. Once a queue formed, a probe passed its head, the copy rode the top level and held up more first tries, and soon every
head was sent twice. Calls of 4 KB at 90% of a link had a P99 of 390 ms. A copy now keeps its head's level for 10 ms, and the P99 is 1.2 ms.

A probe that was spared, because earlier calls were being answered, doubled the next wait like one sent in vain. In `backlog` one lost head was first asked after at 83 ms.

## Nudges

They were capped at 30,000 a second, and a burst of messages was due all at once. Now the first comes early, and the pace follows the backlog. Done only so, a host
that pays 40 µs a batch went from no errors to 7,572. Runs of nudges were cut up, and each nudge at a busy sender parked its message, which cost a READY later.
Whole runs left 4,923 errors, and not parking left none.

On real processes `backlog` went from 195 ms to about 90. But there a nudge has a price that the simulator lacks. With `starve` on a link of 7 Gbit/s, over 10,000 messages
wait and the receiver's thread has no time to spare. The machine was noisy, and admission had meanwhile become stricter, so only the last four rows compare:

| | Calls refused, of 27,265 | Longest stall |
|---|---|---|
| before | none in 4 runs | 269 to 296 |
| at most 30,000 nudges a second | 0, 2,217, 2,568 | 304 to 438 |
| 60,000 | 0, 0 | 181, 279 |
| 70,000 | 1,899, 2,271, 2,632 | 295 to 370 |
| no cap | 2,772 to 7,012 in 5 runs | 162 to 300 |

`backlog` stalled for 102 ms with 60,000. Slowing down while packets wait in the socket, or while the link is short of full, did not stop the refusals.
We first settled on 70,000. Then `starve` itself, on the slower EPYC, refused 8,350 and 15,249 calls in two runs of three, where the code before had refused none in turn with it. That
machine's host was busier during the new code's runs, but an error is worse than a stall, so we tried again on a calm Xeon:

| Nudges a second | `starve` at 7 Gbit/s: refused | its stall | `backlog`'s stall |
|---|---|---|---|
| The old pace | 1,015 in one run of nine | 266 to 294 | 195 |
| 70,000 | 0 to 5,931, in four runs of five | 189 to 414 | 92, 95 |
| 30,000 while a deadline is near | none in three | 287 to 463 | 164, 169 |
| 45,000 or 55,000 while a deadline is near | none in six | 211 to 344 | 105 to 123 |
| 90,000, less four for each message | 0, 0, 1,714, 3,331 | 260 to 386 | 91 to 96 |
| **70,000, but 45,000 with over 6,000 messages waiting** | none in four | 232 to 338 | 89, 90 |

Beyond 6,000 messages no pace that a thread can afford keeps stalls under 100 ms, so the receiver stops trying. One that is so far behind misses the aim.

## What is left

The first tries of hundreds of long messages' heads sit in a port that short calls never let drain, and leave those no room. That is the row with 559 ms.

Bursts of 12 µs in place of 18 take the short P99 of `scatter` from 50 to 36 µs, and of `shuffle` from 57 to 44. They were lengthened to spare real processors, and stay so.
