# A busy host answers others first

All figures are simulated. In `fleet --warm` the P99 of a step of 36 calls was 1,986 µs, 50 times its unloaded time, with
no drops and short queues. Taking the bulk out of `fleet-600` changed nothing (397 and 398 µs), so it was the hosts. One
that was sending a wide step of its own, or was simply the hottest, kept everyone's answers waiting behind its requests,
and a step of 36 very often includes such a host.

| `fleet-600 --warm` without bulk | P99 of steps of 36 |
|---|---|
| One queue, and 64 sends between reads | 398 µs |
| Answers and requests take turns, 40 sends between reads | 421 µs |
| The same with 16, 8 and 4 sends | 224, 218 and 219 µs |
| Answers always first, 8 sends | 209 µs |

Both halves are needed: an answer cannot go first if its request is still in the socket. I took 16 sends, and seven answers
to one request, so that a host's own calls cannot starve. The unloaded step stayed at 38 µs, and `fleet` went from
1,986 to 212 µs. The library's express lane turns the same way. I could not time that change in the lab: the machine was
too busy for two runs to be compared.

Cold, `fleet` was still at 5,092 µs, because welcomes went after everything else. They now count as answers: in `fleet-600` without
bulk, that took 445 µs to 319, and `fleet` came down to 714.

What was left was a step that waits behind its own host's wider one.

## Narrow steps first

A host's own requests now leave in order of when they are due, which is 3 µs later for each call of their step, and 2 ms at most.
So a narrow step passes a wide one, equal steps keep their order, and nothing starves. A lane that others are calling also
reads its socket between its own calls. The two came together, in c045a29. In `fleet --warm` they took the P99 of steps of 8 and 36 from
10.1 and 5.3 times the unloaded median to 2.5 and 2.4, and that of steps of 300 from 2.0 up to 2.9.
