# A grant names its chunks

## The problem

In Homa a grant is an offset: "you may send up to here". Loss needs a second mechanism (RESEND), with a priority and a
timer of its own, outside the budget. And an offset cannot be taken back, so a silent sender keeps its credit. Lanebreak had to have
resends inside the budget, credit reclaimed in milliseconds, and gaps judged within one priority.

## Options

These were weighed on paper. Only the last was built.

| Option | Against it |
|---|---|
| Offsets and RESEND, with a third packet that revokes | three mechanisms that must agree on what is outstanding |
| Sender-side loss detection with acknowledgements, as in QUIC | the sender would decide to resend, so the receiver's budget would not bound it |
| Each grant is a numbered request for up to 64 particular chunks, served once | a lost grant is not repaired by the next one |

## Why the last

A missing chunk is then in exactly one place: never granted, in one open grant, or lost. A resend is just another grant.
Reclaiming moves chunks from "open" to "lost". A lost grant looks like lost data, and is found the same way. The sender has no loss timer.
Data echoes its grant's number, so every grant gives an unambiguous round trip.

It also settled the keys. Each long message has its own, derived from the session's secret, and a chunk's nonce is its grant
and its index. So the bulk lane keeps nothing for an idle peer, and shares no counter with the express lane. That would be too dear if
keys were slow to set up. They are not: 176 ns for AES-128-GCM, beside 253 ns to copy and seal 1,420 bytes and 208 ns to open them.

The cost is 38 bytes in each 1,472, so a 10 Gbit/s link carries 9.32 Gbit/s at best.

## Wrong guesses

- The wait for a first answer, before any round trip was known, was 20 ms. The test that drops each packet of a call in turn showed that one
  lost first grant then cost 20.1 ms. It is now about 1.5 ms, and a late answer corrects it.
- A server that lacked part of a short message said how much it had from the start, and the caller sent all the rest again. With every
  fifth packet corrupted, a message of three packets never arrived: the probe, the reply and three packets make five, so the same one was hit each time.
  The reply now names the gap's end as well.
