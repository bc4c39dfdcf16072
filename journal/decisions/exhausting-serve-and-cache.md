# One member against `serve` and `cache`

## The problem

A review found, by reading, that any push request stored its name for 30 s, and that empty objects on a `Shelf` cost nothing. A test that floods real processes
(`lab/cli/tests/exhaustion`) confirmed the first and found more. With `--memory 16MiB`, on a busy 32-core machine, peak resident memory in MiB:

| The member sends | Before, one run | After, worst seen | What changed |
|---|---|---|---|
| `serve`: long names | 1,642, and others shut out for 30 s | 27 | Only an opening call adds a name, to a table of 2,048 |
| drafts that it leaves open | 20, and others shut out for 30 s | 11 | A peer gets half of the drafts |
| requests for hashes | 543 | 25 | Hashing reads 32 KiB at a time. A peer gets 32 threads |
| reads, alone or in a mix | 3,949 | 100 | The endpoint counts responses. That left 177, and reusing 16 mapped buffers took off the rest |
| `cache`: offers of many keys | 21, and others' stores failed | 40 | A peer voids only its own tickets |
| offers of long keys | 84 | 35 | Tickets are bounded in bytes |
| large values, alone or in a mix | 365 | 124 | A few writer threads |

## What was learned

**Counting bytes is not enough while hundreds of threads call `malloc`.** glibc keeps freed memory in an arena for each thread, up to eight for each core.
Once the endpoint counted running requests, the cache's writer threads seemed needless. With blocking handlers in their place a mix took 330 MiB, against 104 with them.

A fixed pool would not do for `serve`: a commit can sit in its sync for minutes, and fifty of them would hold up every pull. Evicting the greediest peer's drafts was
the other way to share those, but it throws away a `Shelf`'s half-finished objects, and a plain quota throws away nothing.

Counting responses had a side effect. One caller gets half of an endpoint's memory, so a cache with one lane thread refused the last 10 of a batch of 23 values that it held.
Such a cache now gives its endpoint as much as one with two threads.

## What still fails

When the member announces thousands of 5 MiB values, the bulk lane refuses another caller's value of 300 KB, in 3 runs of 6 (two of the three with the allocator or the handlers changed, for the trials above).
It plans in order of deadline and refuses the newcomers, whatever their length. Refusing the longest first (Moore and Hodgson) should cure it. A retry in the cache's client would only hide it.
