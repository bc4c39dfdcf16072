# Stalls without faults

## The problem

No message should go 100 ms without a byte. In the simulator `saturate` stalled for 122 ms and `backlog` for 107. Some forty variations of the two, and of
`starve`, showed that those were the mild cases. Figures are the worst of a few simulated seeds, in ms, unless they say otherwise.

| | Before | After |
|---|---|---|
| `saturate` (after: 20 seeds) | 122 | 57 |
| the same with 30 callers; with 79 | 144; 299 | 58; 74 |
| the same with calls of 8 KB | 1,072 | 55 |
| the same beside 50 long messages; beside 500 | 129; 992 | 80; **559**, [since mended](#a-port-full-of-what-cannot-leave) |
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
head was sent twice. Calls of 4 KB at 90% of a link had a P99 of 390 ms. A copy now keeps its head's level for 10 ms, and the P99 is 1.2 ms. That was [half of the cure](#three-kinds-of-needless-copies).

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

## A port full of what cannot leave

We had blamed the 559 ms on the heads of long messages, which rode a level that short calls never let drain. Other sizes were worse: 976 ms beside 500 messages, and beside 2,000 a stall
of 1,173 ms with up to 1,000 calls refused. The port's queues showed that the diagnosis was one cause of four.

1. **Heads.** They held 900 KB of the port, and short calls had 10 KB. Over 40,000 heads were sent again, for 55,000 calls.
2. **Credit.** What was taken back from one silent message went to the next, whose chunks joined the first's. With small heads, that filled the port instead.
3. **The line for nudges.** A message kept its place by its strikes, which an answer at the top level does not clear. So some went first again and again, and others got nothing.
4. **The pace of nudges.** They took over a third of the link from the short calls, which then waited 420 ms at their callers.

Each cell is the longest stall in ms of twelve runs: three seeds, pushed and pulled, with two sizes of message.

| | 500 messages | 2,000 |
|---|---|---|
| as it was | 976 | 1,173 |
| heads at the top level | 239 | 1,317 |
| heads of 64 bytes | 287 | 1,175 |
| both | 211 | 1,240 |
| a fair line alone | 630 | 1,181 |
| all three | 246 | 475 |
| those, and slower nudges | 156 | 1,141 |
| those three, and no credit while the levels are shut | 296 | 580 |
| the same, with rarer tries of them | 246 | 604 |
| **the same, and slower nudges** | 172 | 395 |
| all that, but for the fair line | 1,056 | 1,220 |
| all that, but heads at their old level | 230 | 382 |
| all that, but heads of a full packet | 214 | 372 |
| as released, with the next section's changes | 181 | 316 |

Either change to heads would have done here. But at the top level fifty full packets would put 60 µs in front of a short call at the start of each wave. And at their old level small heads still
stalled for 689 ms in a port of 250 KB, and for 572 with an MTU of 9,000, where both changes gave 410 and 232. Shorter runs of nudges made no steady difference.

The aim of 100 ms is missed, and whole chunks as nudges can hardly meet it. A turn for each of 500 messages costs 6 ms of this link, which is already full. At one turn in 80 ms the short calls
are 80 ms behind after a second, and some callers twice that. The pace now balances the two waits. With 50 messages the stall is 61 ms, and on 10 Gbit/s with 2,000 it is 75, where it was 598.

On real processes, one run each, 500 pushed messages went from 725 ms to 109, and 2,000 pulled from 1,148 to 234.

Small heads had one cost that we did not foresee. The queue of full ones had hidden a bad start: each lane began with the whole first budget, and doubled it on its very first answer.
`neighbours --no-ecn` went from under 300 drops to 1,200, and its test failed.

| The start | Drops |
|---|---|
| no growth on the first answer | 690 to 854 |
| lanes that begin together get half each | 713 to 842 |
| a first budget of 64 KB, and no growth on the first answer | 368 to 466 |
| **half each, and no growth on the first answer** | 83 to 197 |

The main job did not move. Simulated `steps` has a P99 of 82.6 µs for 82.3, and both incasts keep 19.5 µs and 9.30 Gbit/s. One real run of `steps` each way gave 282 µs for 293.
`backlog` drops nothing where it dropped 4,200, and on a twentieth of the link its stall fell from 384 ms to about 280.

## Three kinds of needless copies

We then simulated some 560 loads that the links could carry: from 100 Mbit/s to 25 Gbit/s, with small ports, slow uplinks, jumbo frames, up to 480 hosts, slow handlers, and sizes from 1 B to 64 MB.
A hundred random mixtures at 90 to 95% of a link were all sound. These were not.

| | Before | After |
|---|---|---|
| calls of 8 KB from 400 hosts, at 88% of 1 Gbit/s | a stall of 1,653 ms | no stall or drop |
| the same, pulled | 1,870 ms, 6,271 errors | no stall, drop or error |
| calls of 3 or 8 KB at 88% of 100 Mbit/s | 846 to 2,070 errors | none; 11 ms |
| one sender with 1.55 s of work in 300 messages, to hundreds of hosts | up to 183 errors | none |
| one host with 1.4 s of work each way | up to 41 errors of 100 | none |

**Probes passed their heads.** A session with a few calls never learns that the port has a queue, so its probe found the head missing, and the copy lengthened the queue for all. Now a probe rides its head's level, and so does
ANSWERED. With 10 ms before both rise to the top, 8 KB calls on 100 Mbit/s still stalled for 1,762 ms, so on a slow link that is up to 40 ms.

**Nudges were asked for twice.** Hundreds of receivers each expected an answer in half a millisecond, from a sender whose own queue took longer. A quarter of what it sent were copies. Now a late nudge
lengthens the receiver's wait. Letting early ones shorten it again left errors in a load that this cleared. The sender also forgave itself what it owed for nudges whenever its express lane sent something. Mending only that was no help, and
one load went from 183 errors to 274, but the two together cleared a load that the first alone did not.

**Grants were not paced.** They took more than the half percent that a sender's pace leaves over, so they waited behind 480 KB of its own data, and its inbound link ran short. That queue is now 38 KB.

## What is left

All of these are simulated, in two racks of 40 with ports of 1 MB unless they say otherwise.

- **Thousands of small messages at one instant.** 20,000 of 6 KB to one host on 1 Gbit/s need a second of the link, and the last waits that long for its first byte. No receiver schedules such messages.
  With 12 KB it is the same where the MTU is 9,000, where the port has 64 KB, or where one host sends them all, since its receivers' nudges then ask for more than its link.
- **A tiny port that short calls keep full.** In `saturate` with a port of 64 KB, the first grants fill it before anything shows that the levels are shut. 50 long messages stall for 511 ms, and 500 for 1,101. With 250 KB it is 271.
- **Dozens of receivers behind one slow uplink.** In four racks of 20 with 10 Gbit/s links and uplinks of 2, host 0 sends a second's worth to random hosts of the other racks. Their first budgets overflow the uplink's 4 MB, and it goes on dropping.
  1,000 messages stall for 913 ms, and 300 for 426. Before these changes it was 805 and 309, so this got **worse**, though with uplinks of 1 Gbit/s 300 messages went from 666 to 470. The cause was [found later](down-not-up.md), and mended.
- **Refusals behind a shared uplink.** With 1.2 s or more of such work, up to a fifth of the messages are refused, mostly at about 0.8 s. Probably each receiver judges by its own part of the uplink, and cannot know that this will grow as others finish.
  That is [mostly mended](down-not-up.md#refusals-behind-a-shared-uplink) too.

Bursts of 12 µs in place of 18 take the short P99 of `scatter` from 50 to 36 µs, and of `shuffle` from 57 to 44. They were lengthened to spare real processors, and stay so.
