# Gates: work waits at its caller, by one law

**The problem.** The new lane sent every step as it came. A mesh of 48 processes on three cores then finished almost nothing at twice its capacity, and simulated ports left 1.5 million calls *unknown*.
The old lane has three rules for this, R6, R7 and R9, and still cannot see a handler's queue. [The figures](../runs/overload-on-the-new-lane.md) of what was chosen are apart.

**The network has since gone [back to congestion windows](windows-beside-gates.md).** The gates now take only waits for processors, as rule R9 says. What follows is how they were first built.

**Chosen.** One kind of gate for a server's processor, the caller's own and the network. The code is `gate.rs` (the policy), `samples.rs` and `admission.rs`, in `crates/proto/src/express/bundles/caller/`.

## The rules

These are the rules as they then were. All are *policy*.

**R6. Gates** limit the open calls. Each peer has one, and all peers share one more. A server's stated wait (`waited + queued`) counts against its own gate, less the time for which earlier calls of the same bundle ran.
An answer's wait in the caller's socket counts against the shared gate. The network's delay and losses (W10) count against a peer's gate if it has over a sixth of the open calls. All of a quieter peer's signs count against the shared gate.
The delay of a packet that was overtaken does not count, since a queue keeps order.

A gate has no limit until most answers have been over the target for 50 ms, as in CoDel, or until Page's cumulative sum of losses passes 3. It then follows FAST TCP:

```text
target = (50 ms + min(wait, 300 ms)) * (1 + 1 / sqrt(window))     for a wait in hosts
wanted = window * min((took - delay + target) / took, 1 + 4 * (bearable - lost), 2)
limit += (wanted - limit) * calls / limit        for each answer
```

`window` is what was open when the call left, and `wait` is that of the gate's oldest step, or of this call if that was longer. For the network the target is `100 ms + min(1.5 * wait, 600 ms, 1.5 s - wait)`, times the same factor. On the second term the factor is at most 1.5.
A limit begins from the calls that are open, and from ten at least. `bearable` is 8% of packets behind a queue and 60% with none, as in TCP Veno, plus 15% for each second of `wait`.
Delay can take a limit below one step, which spaces steps out, as in Swift. A full gate that hears nothing for four round trips lets one step go. A limit lapses 0.5 s and two round trips after an answer last needed it.
The shared gate reopens at half of its limit, so that steps leave together. A step passes it by if each of its peers' last four answers showed no trouble. No probe leaves within twice a server's stated wait.

**R7. Steps** start whole when all of their gates are open, earliest deadline first. A step is shed whole, as *overloaded*, after 70% of its time. If that was 1.33 s and answers kept coming throughout, the queue is **overloaded** until nothing has been shed for a second.
The newest step then goes first, and none waits over 80 ms. Urgent calls and pings pass. A step whose results are taken one by one is **split**: each of its calls is a step.

**R9.** While the shared gate's queue is overloaded, there is room for twice its limit. The driver refuses further steps without taking the lane's lock.

They have 22 named constants, and about as many unnamed ones that smooth or clip a value.

## The rivals

Real processes on an idle 32-core VM, one run each, eight side by side on three cores each. Like runs of the mesh differ by a fifth, and at four times severalfold. Commit 046e802c has every switch, as `LB_NAME` in the environment.

| Mesh of 48: thousands of good calls a second, offered | 140 | 280 | 560 | Unknown at 280 |
|---|---|---|---|---|
| No gate | 11 | 0 | 0 | 546,470 |
| The gates as they then were, two runs | 112; 122 | 83; 75 | 27; 22 | 3,879; 625 |
| No batches at the shared gate | 97 | 74 | 4 | 518 |
| Oldest first, also in an overload | 113 | 88 | 11 | 2,570 |
| Newest first, always | 117 | 81 | 42 | 11 |
| Credits alone | 114 | 5 | 0 | 11,281 |
| Credits, and the shared gate | 124 | 75 | 27 | 194 |
| An overload is predicted from the queue's length | 114 | 93 | 14 | 808 |
| The first limit goes by what is open now (kept) | 137 | 75 | 41 | 667 |
| No refusal outside the lock (385deecd, where the others had 65 and 33) | 114 | 40 | 0 | 793 |

**Explicit credits** had Breakwater's law for the server's pool, a target of 100 ms and an even split, in a further field of each echo. They had none of its speculation on demand.

| One server, at two and four times its capacity | Gate | Credits |
|---|---|---|
| Handlers of 200 us: calls a second; P99 | 3,903 and 4,033; 283 and 244 ms | 3,915 and 4,012; **186 and 173 ms** |
| Of 20 ms: calls a second | 48 and 49 | 48 and 40 |
| 64 callers: calls in whole steps | 438 and 432 | 414 and 420 |

So credits are as good at one server, with a shorter tail. They lost because a caller still needs its gate, for its own processor and for the network, and two mechanisms buy little more than one.

**Newest first** is the best in the mesh, but it failed 437 calls of a burst that fits, where oldest first failed none. So it begins only with proof. There it took a server's P99 from 240 to 145 ms, and its recovery from 0.16 and 0.24 s to 0.11 and 0.09 (385deecd).

## Wrong guesses

| Guess | What happened | Mend |
|---|---|---|
| A short queue is always better | At 138,000 calls a second the mesh failed none with no gate, and 72,000 to 276,000 with one. Its queues are what makes its batches | The target follows the caller's wait, up to 300 ms more |
| A bundle's first answer shows its wait | The handler pool serves callers in turn, so each one's first call starts soon. 64 callers got 220 calls in whole steps | Every answer counts, less its own bundle's handlers: 477 |
| Answers always come in time to tell | Behind a socket with 2 s of requests, all came after their deadlines, and up to 13,663 calls ended unknown | A late echo counts too |
| Answers show the loss | With 85% lost, the few answers came from lucky peers, and 650 calls were open with no limit | A status that reports loss is a sample. With the next row, unknown at ports fell from 54,433 to 293 |
| Every gate may see every sign | A quiet peer's gate saw two losses, and spaced steps out for seconds | Busy and quiet peers |
| A mean of the loss will do | It outlived each outage | A sum to begin, and no memory afterwards |
| A limit should lapse when answers are good | It let a whole backlog go at once | It lasts while steps wait |
| A gate's own queue shows the caller's wait | Under 150 ms of jitter the oldest steps were always at some other gate, so no target rose, and half of the load was shed | A call's own wait counts too |
| One report may count for three losses | Its packets still counted in full, so 10 lost of 13 passed for none. One shallow uplink left 155,966 calls unknown | The excess is clipped instead: 833 |
| 1 ms is a queue | It cost held-out `storms` 11,750 calls, for 1,574, with the two mends above. On tuning seeds this alone doubled them | 4 ms again |
| A light caller is safe in its higher target | Beside a Python server it lost half of its calls in 3 runs of 12. It had by chance had one call open when its limit began | The factor applies to the allowance too, and a limit begins from ten calls |
| A window's answers come in a round trip | When batches ended, a host's rate fell sixfold, and its limit took 2 s to follow | Time also moves the limit |

## Each part, in the simulator

The scoreboard's quick set of tuning seeds, with one part switched off, shortly before 046e802c. Each cell is failed calls that were owed an answer, and then unknown ones.

| | `meshes` | `storms` | `port-overloads` | `uplink-overloads` |
|---|---|---|---|---|
| All parts | 14,124; 70 | 4,448; 5,099 | 0; 3,811 | 23,252; 13,162 |
| No gates | 25,504; 25,502 | 0; 5,764 | 43; 494,034 | 4,526; 418,741 |
| Clear peers do not pass | 15,177; 94 | 4,374 | the same | **39,965**; 12,257 |
| A silent gate lets nothing go | 13,839; 37 | **5,937** | 0; 3,344 | 23,350; 12,300 |
| No more loss is borne with no queue | 15,436; 54 | **9,933** | 0; 3,899 | 23,799; 9,736 |
| No batches | **17,461**; 203 | 4,878 | 0; 3,833 | 24,710; 15,361 |

Ignoring overtaken packets, bearing 60% of loss for 35%, and a lapse of 0.5 s for 1.5 s then took `storms` from 5,526 to 1,264 together.

These gained too little, and went: slower retries at a shut gate; a second peer as witness of a loss; spacing steps out for loss; a margin for repairs before the deadline; and heeding loss only if demand or delay has risen.

## What is left

- **The gates failed loads that fit in the network**, where the old lane did not: a mesh whose uplinks are nearly full, a TCP neighbour's queue of 400 ms, 250 ms of jitter, or 25% of loss amid jitter. [The windows](windows-beside-gates.md) have mended that.
- **One gate served all of a peer's methods.** So a backlog at a slow handler held back the calls to a quick one. An independent review found that, and [it is mended](slow-and-quick-methods.md).
- **Loss with no queue begins no limit below 60%.** So an overload at a policer leaves calls unknown. Held packets look the same, and a load that fits comes first.
- **Overloaded uplinks.** Quiet peers each need a handshake, which no gate counts. With the calls declared idempotent, one seed's goodput rose from 0.029 to 0.039 Gbit/s, where the old lane has 0.069.
- **A backlog in front of the lane is no sign.** The old R9 counted a call's wait for its first pass. No gate does. `lateness.rs` now proves an overload by it.
- **A refused step is still built first:** its slots and its calls. Only the lock and the pass are spared.
