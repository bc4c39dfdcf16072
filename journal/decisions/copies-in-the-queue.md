# The last sixteen seeds, and copies in the queue

## The problem

Thirteen seeds left seconds of packets queued for an uplink of about 3 Mbit/s, so that fresh calls failed 3 s after the load. We had
blamed the nudges, and twice tried to slow them. Counting the bytes that entered the uplink, by kind and priority, showed that guess to be mostly wrong:

| Seed | All, KB | Responses at the top priority, mostly copies | Responses at the lower priorities of a first try | Nudged chunks |
|---|---|---|---|---|
| 1430524 | 1,860 | 1,006 | 159 | 162 |
| 1453128 | 2,179 | 1,561 | 214 | under 110 |
| 1684945 | 2,675 | 1,248 | 153 | 743 |
| 7028805 | 3,381 | 2,190 | 531 | under 170 |

Each probe asked for the response's head, and the server spaced the copies by a quarter of their age. That is dozens of copies in a queue of two seconds. No timer can
tell a queue from a loss, and a slower one would make every real loss, and every cut, cost more.

## Ask before sending again

A small packet that rides behind the copy can tell. If it is answered and the copy has not come, the copy is lost.

| | Of the sixteen, still failing | Of 15,500 slow seeds, uplinks with over 1 s queued |
|---|---|---|
| before | 16 | 80 |
| only a call's first probe asks for the response, and ANSWERED allows the next; clock drift allowed for | 5 | 75 |
| the server repeats each probe's round; knocks; slow grants lengthen the proof of an overload | 0 | 52 |

The second row moved the waste to requests: in seed 1670187 those at the top priority went from 318 to 824 KB. Dozens of MISSING were on their way at once,
and each was taken for news. Counting unanswered probes would skip the stale answers, but after a cut also the fresh ones. So the wire has one more byte.

A knock is the same idea for nudges, and needs no new field, since READY names a grant. I first made it a grant of nothing. Then a sender that woke from a pause
answered every knock and sent no chunk, which a test caught. Now it asks for a chunk, and the sender says READY only if it has sent that chunk before.

Seed 10185488, among the first 300,000 fresh ones, failed because of the knocks. They were paced as full packets, which with jumbo frames and no stated rate is one in 94 ms.

The margin on such links is still finite. About one slow seed in 5,000 queues over two seconds, where one in 1,500 did: each head may be copied once, and responses have no window of their own.
[Later](../runs/near-misses.md), large responses lost that one copy too.

## The other three

- **1238736**, a stall behind fourteen copies of a chunk, passed once the copies of heads had gone.
- **1705320.** A round trip less the time that the server held the call came out at 69 µs for 6 ms, as the server's clock ran 8% fast. The session's least round trip
  is now taken as if the server had overstated that time by an eighth.
- **1113014.** A receiver's grants waited 10 ms behind its own sending, its budget shrank, and after 100 ms it called that an overload. The budget needs some dozens of
  rounds to learn, so the proof now lasts for 64 of the delays that grants really meet, up to half a second.
