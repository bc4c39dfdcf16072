# The audit of version 0.2

An independent review ran [the audit](../../lab/audit/README.md) at 589219a9, after the last changes to the product, on three new seeds. It changed no rule or limit, and played no scene twice with one seed.

**No wrong byte, forbidden second run or false outcome was recorded. Ends, Fast and Moves had complaints, and a cache lost some confirmed values.**
Builds and the test suite shared the 32 cores throughout, at load averages of up to 78, though the audit asks for idle ones. So verdicts on time are weak.

| Seed | Scenes | Calls of `library` | Calls of `relayed` | Streams | Faults |
|---|---|---|---|---|---|
| 52817 | All 79 | 3,268,461 | 971,192 | 8,352 | 1,606 |
| 60493 | 13 of `library`, and `relayed/rust` | 631,183 | 132,694 | 3,473 | 206 |
| 77158 | Those 13, `incast`, `gather`, `fifo`, and `relayed/cache` | 688,896 | 2,898 loads and stores | 3,395 | 182 |

The 13 are `languages` at its full length, and with `--seconds 20`: `calls`, `streams`, `pulls`, `python`, `transfers`, `cache`, `tls_calls`, `tls_heirs`, `tls_streams`, `firewall`, `tls_firewall` and `no_udp`.
With `lab/audit/run --seed 52817`, 147 promises held, 16 were broken and 28 were not judged. The other two seeds broke only P11, once each.

## The five promises

| | Verdict |
|---|---|
| Whole | Held |
| Ends | **Broken**: a runtime was late after a pause, and a cache's batch by 9 ms. Only two calls never ended, and [their process had been killed](#complaints-that-the-review-caused) |
| Once | Held |
| Fast | **Not shown to hold.** Of 12 measurements, three were misses, one passed, and eight were not judged. In those the software switch stood still for 2 to 6.5% of the floods, and P99 was 33 to 74 ms for TCP and Lanebreak alike |
| Moves | **Broken**, by one slow request and 178 needless errors |

**Ends in Go held by the audit's rules on all three seeds.** By the clock alone, 45 Go calls of seed 52817 took 2,005 to 2,021 ms, while a thread that only sleeps was 101 to 110 ms late on their cores. On the other seeds the longest took 1,986 and 1,915 ms.
A paused Go host ended its overdue calls within 59 ms of waking. Only one seed paused a Go host with calls overdue, so [the known issue](../bugs/open/bug-a-go-call-waits-for-a-round-of-a-busy-scheduler.md) stands.

## What was broken

The seed is 52817 unless another is named. Causes are read from the records, and none was reproduced.

| Promises | Scene | What happened | Cause |
|---|---|---|---|
| P69 | `relayed/cache` | Eight loads missed three keys whose stores had succeeded. Server 0 restarted while server 1 was muted for 2.6 s. Values stored after the restart could be read, and then missed from the moment when server 1 was heard again. Ten keys show that pattern. No hit was wrong | **The product, and not a known issue.** [The nearest](../bugs/open/bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client.md) exempts new values. A guess is the rule *Forget*, applied to the silent server's old view |
| P2, P6, P11 | `calls`, `tls_calls` | After a pause of 1.5 s, 1,309 overdue calls of one host ended up to 112 ms after it woke, where 100 are allowed. After one of 2 s, a message with a timeout of 4 ms took 346 ms | Probably **the product**, and not listed. The host's runtime was late by 0.10 and 0.36 s, and its twin's was not |
| P2 | `relayed/cache` | A batch of three stores took 2,009 ms, while half of a server's packets were held | Probably **the product**: no wait for a core was recorded |
| P11 | `python`, seeds 77158 and 60493 | A blocking `call_into` with a timeout of 119 ms took 823 ms, of which the controls excuse 184. One of 11 ms had not ended when its host was paused 146 ms later | Undecided, with eight busy loops on each core. The first may be **the product** |
| P11 | `tuned-named` | A call with a timeout of 8 ms had not ended when its host was paused 118 ms later. It ended 15 ms after the pause | Probably the machine: the host waited 0.25 s for a core |
| P4 | `gather`, `fifo` | P99 was 14.0 times the unloaded median in `gather`, and 11.0 and 11.3 times in `fifo`. That is 2.2 to 2.8 ms, where TCP's was 2.1 to 2.8 | The machine, and the [known issue](../../docs/known-issues.md#waits-of-over-500-ms-and-queues) of busy cores and no priorities |
| P5, P22 | `tuned-named` | 177 calls, begun in the last second of a one-way cut of their caller, were shed as *overloaded*. So was one of 28 MB | The product, on cores for which hosts waited up to 0.2 s. No known issue names just this |
| P5, P21, P136 | `marks` | One request took 673 ms, as a hop began to drop packets with a DSCP | The product: [a known issue](../bugs/open/bug-a-hop-that-begins-to-drop-packets-can-stall-a-call.md), here outside the simulator |
| P5, P21 | `relayed/overload` | 120 messages had their first byte 1.86 s after the call | Probably the harness. The relay counted 562 messages for 400 calls. In the flood and host examined, eight began within 0.15 s for eight calls, and seven more of 0.3 MB came at the deadline. What those are was not traced |
| P23 | The three floods of `relayed` | 14 floods of 30 finished under 85% of what fitted. Two calls timed out instead of being refused | [A known issue](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md), on shared cores. Three floods had a stated rate, which it covers only if that rate was too high for the relay |
| P25 | `shed` | 364 of 1,527 shed steps were shed in part | The product: [a known issue](../bugs/open/bug-a-step-can-be-shed-in-part.md), whose text speaks only of a peer that keeps being stopped. This scene stops none |
| P62 | `tampering` | A push was killed when all 20 MB had arrived. The next reported no bytes kept, and stored the right file | Undecided. The killed push may have got as far as its commit |

### Complaints that the review caused

P18, P39, P42 and P87, and three complaints under P2, come from one host of `python` that died of SIGHUP. It was paused just as the shell that had started the audit in the background exited.
Its TCP twin died in the same way, and so did a stopped `sleep` in a trial. That scene of seed 52817 therefore ran without one host from its twelfth second. Start the audit in the foreground, or with `setsid`.

## Do the rules judge the promises?

The README's five promises are P1 to P5, and each has rules in `library`. All rules but `edges.py` and `grpc_edges.py` caught a doctored record. By reading the rules of `library`:

- **Whole** rests on the hosts, which compare every byte and record only the result.
- **Ends** is judged after the controls' lateness is taken off, which the README's "within 2 seconds" does not say. `relayed` so excused 229 calls of seed 52817. In Python and Go the library's own load on the runtime is an excuse too.
- **Once** is judged in full, but a second result for one call would overwrite the first unseen.
- **Moves** sees gaps only in responses that go into a buffer. Long requests are watched only by `relayed`.

A second checker, which shares no code with the audit, read 2.7 million calls in the raw records of 15 scenes, with `calls` and `languages` of every seed.
It found no wrong bytes or lengths, no run that nobody sent, no second result, no *not executed* that ran, and no answer without a run. Only idempotent calls ran again at a host, and only across its restart. It caught four planted errors.

## Not judged

P26, P27, P34, P102, P106, P107, P109 to P112, P114, P115, P119, P127, P130, P139, P141, P149 to P151, P154, P155, P202, P251 and P254 to P257, and the promises numbered Q.
Nor were Fast on idle cores, `programs` on a second seed, or what the audit [does not cover](../../lab/audit/README.md#not-covered).
