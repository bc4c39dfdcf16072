# Computing handlers take turns, and a late call gives way

**The problem.** A server whose blocking handlers compute for 20 ms finished no call at twice its capacity. Up to 512 threads shared its core, and each started the oldest request, so all ended late.

**Chosen.** Each handler has a thread for each core. While requests wait, a census reads its threads' states from `/proc`, and allows two more threads for each that sleeps and one for each that has computed for 100 ms.
Peers take turns behind a backlog. Apart from that, a call that has waited 1.25 s is refused if its handler cannot finish and a younger call waits.

A quick handler also gets a thread for each request that it finishes in 20 ms. Without that it failed calls at a load that fits, as the second table shows. **With it, handlers of 200 us still have about 5% less capacity than before.**

## Each change alone

On an idle 32-core VM, three runs each, in turn, with the loads side by side on eight cores each. *Before* is cc965793 and *both* is e51c611e. The other columns are that commit with one rule switched off.

    unshare -Ur lanebreak mesh overload --blocking --transport lanebreak --burn-microseconds 20000 --times 2,4

| Handlers of 20 ms | Before | Turns alone | Refusal alone | Both |
|---|---|---|---|---|
| Good calls a second, of 50, at twice the capacity | 0; 0; 0 | 48; 48; 48 | 0; 0; 0 | 48; 48; 48 |
| At four times | 0; 0; 0 | 47; 48; 48 | 0; 0; 0 | 48; 47; 47 |
| *Unknown* at four times | 1,301; 1,558; 1,396 | none | 863; 1,659; 1,145 | none |

The refusal adds nothing here, since a request that waits for a worker was already refused 50 ms before its deadline. It is for Python's threads, whose queue had no such margin, and for longer handlers.
The good calls take about 1.85 s. Only a gate at the caller would shorten that without refusing bursts that fit.

    unshare -Ur lanebreak mesh overload --blocking --transport lanebreak --light 20 --rate 4200 --times 1,2,4

| Handlers of 200 us | Good a second, before | Both | Failed (*unknown*), before | Both |
|---|---|---|---|---|
| 4,200 offered | 4,176; 4,231; 4,032 | **2,980; 2,997; 2,832** | none | **2,269; 2,010; 2,933** (none) |
| 8,400 | 2,510; 2,170; 2,106 | **1,720; 1,746; 1,722** | 42,000 to 45,000 (2,800 to 5,500) | 51,000 to 52,000 (none) |
| 16,800 | 586; 664; 408 | 1,645; 1,692; 1,637 | 131,000 to 137,000 (800 to 17,000) | 129,000 (none) |

The likely cause, which no profile has confirmed: callers probe every call that waits, and one handler thread must share its core evenly with the thread that answers them. Hundreds of threads took most of the core from it.

## More threads for quick handlers

The tables above are without that rule. With it, against cc965793, in turn, on the idle VM:

| Handlers of 200 us | Before | Now |
|---|---|---|
| 4,200 offered: good a second | 4,144; 4,159; 4,121 | 4,030; 3,918; 3,896 |
| Their P99, ms | 371; 401; 348 | 600; 701; 590 |
| 3,600 offered: P99, ms | 11; 13; 9 | 28; 19; 16 |

No call failed on either side, nor with handlers of 2 ms at 440 a second. At 4,200 the queue grows, so a longer run would fail some.
In three runs on a host that took about two cores' time from the VM, with no control, 4,200 did not fit, and 1,800 to 9,000 calls failed. Handlers of 20 ms still finished 40 to 45 a second at twice and four times their capacity, with none *unknown*.
Those of 200 us finished 2,200 to 3,500, but 6,000 to 76,000 ended *unknown*, and the light caller lost up to two thirds of its calls. So for quick handlers overload is not cured, and waits for the caller's gate.

The rival was to take the pool out again, which would have brought back the collapse of slow handlers. `handlers_that_only_compute_take_turns` now has handlers of 40 ms, and not 2 ms, since those no longer take turns.

## Leads from a busy machine

These are single runs, on one core.

- Python's 16 threads, with handlers that compute for 20 ms: 0 good calls a second at twice and four times the capacity, and now 45 and 48. About 1 to 2% still end *unknown*.
- No call failed in a burst of eight times for 0.4 s, or after a pause of a second, with Rust or Python handlers.
- Handlers that sleep for 5 ms, at 10,000 calls a second: the same median, 5.3 ms, and the same processor time.

## Options and wrong guesses

| Option | Result |
|---|---|
| Guess from the last eight jobs whether handlers sleep, as a prototype did | Not taken. It needs a timeout for when the guess is stale, and mixes all handlers |
| One more thread for each sleeper | Not built. A burst of 512 on one core would need 512 censuses, where doubling needs nine |
| First come, first served | A light caller lost 96 of 170 calls at twice the capacity. With turns it lost none |
| A refused request ends its peer's turn | Some callers got no call through, since their turns all went on dead requests. A refusal now keeps the turn |
| Refuse after two thirds of a call's time, by the estimate alone (ff9f50be) | **It broke P22.** An independent review found a step that fitted, whose tail was refused with every thread idle. Hence the 1.25 s and the younger call |
| A further thread for each request that a handler finishes in 20 ms | One run on a busy machine, with handlers of 200 us: 4,359 good a second for 4,109 at 4,600 offered, and 3,847 for 2,499 at 8,400. But 19,461 calls then ended *unknown*, for none. Taken: see above |
| Serve the newest first, or refuse on arrival | Not built. The first starves the oldest calls of a burst that fits, and the second must predict the wait after a pause |

**Left.** Calls with a timeout under 1.25 s get no help from the refusal. Handlers that wait for one lock look asleep, and still get 512 threads. Each endpoint has one more idle thread.
