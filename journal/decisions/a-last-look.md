# A last look at an overload

The rate that it goes by has [changed since](room-to-slow-down.md).

## The problem

The audit floods one host with 40 calls of 32 MB through a relay, whose rate wanders by tens of percent. Of 184 refusals, 20 came after more than a second.
A receiver refuses by the best 10 ms that it has seen, so as never to refuse what would have fitted. An unsteady link does not keep its best up, and what was
spared then fails late.

## The change

A message that an overload has spared is judged again between 37.5% and 45% of its time, by the lower quartile of the last 600 ms. On a steady link that is
the same rate, and nothing more is refused: `overload` still finishes 32 and refuses the rest at 111 ms. A load that has met no refusal is never judged so.

    lab/blackbox/run.py overload --seed 5

| | The machine | Finished | Refused after 1 s |
|---|---|---|---|
| before | load average 33 to 42, on 32 cores | 216 of 400 | 20 of 184 |
| after | load average 34 to 47; seeds 5 and 1 | 110 and 116 of 400 | 3 of 290, 3 of 284 |
| after | otherwise idle, 45 s | 332 of 600 | none of 268; the last at 0.74 s |

The margin has a price: where the last look refused something, the idle machine's last shard ended at 1.57 to 1.83 s, not at 1.9. The crowded rows cannot be compared for
what finished, as the relay's rate differed severalfold. The late ones that remain came when it fell by half after the last look. No margin covers that, short of
refusing all that cannot finish within a second.

In a `chaos` that was starved of cores, five or so healthy calls to the hottest host were refused at about the last look. Whether they would have finished is not known.

## A mistake

I first tried this only with a [reserve](memory-ahead.md) and in the audit. A receiver that starts cold is slow for just those first 700 ms, and `overload --sleeping-hosts`
fell from 24 shards to between 5 and 12. Now the samples count only from when no fresh buffer is being filled, and it finishes 20 to 24.
