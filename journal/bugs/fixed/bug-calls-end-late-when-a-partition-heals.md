# When a partition heals, a busy caller's calls end after 2 s

Found as: audit-2

## How it showed

A host with two cores, and two busy loops on each, makes 12,000 calls a second and is cut off for 2.6 s. In four runs 787 to 5,741 calls ended after 2 s, the latest at 2,466 ms, while sleeping threads on the same cores were on time. Hundreds overran shorter timeouts.

## Cause

The host was profiled, with its context switches, and each late call noted when it was ended, when its waker was called and when its task ran. Most had been ended in time, and waited for their runtime.
In the 250 ms after the healing, each of its two workers gets a sixth of a core. So 2 ms of the library's work is 12 ms of waiting.

1. `Endpoint::suspects` waited for the partition's lock, spinning and sleeping on a worker. That was 43% of the workers' CPU time. `stats` waited likewise.
2. A turn opened every packet that had gathered while the lock was held, and more gathered meanwhile. One held the lock for 221 ms. Any thread that came to call could get such a turn.
3. Wakers lay in a [relay](bug-a-call-ends-long-after-a-timer-on-a-full-runtime.md) for up to 80 ms, until a worker looked for I/O. It does so every 61 tasks, and runs up to three of a request's successors with each.
4. A task that had been woken then waited behind 30 requests for each worker, and their successors, however slow they were.

## What was tried

These are kept:

1. Each turn publishes the stats and the suspects, and neither it nor those who ask wait for the other (`express/stats.rs`).
2. A turn opens 16 of the waiting packets, and a reader's goes on for 2 ms by the clock. The reader comes back for the rest, and the endpoint's own thread takes them too (`express/unopened.rs`).
3. A request's task that begins, and a task that goes to sleep on a call, first call the relay's wakers.
4. While a runtime's tasks wait for calls, a worker's unstarted requests are bounded by the time that they take, 0.5 ms, and are at least two (`serve/spawner.rs`).

The scene `heal` was played at its full rate, with that host alone on its two cores and the others on three more. Each row is one run on seed 52, with the notes above switched on:

| | Calls over 100 ms late | The latest, in ms |
|---|---|---|
| Before | 2,911 | 301 |
| With 1, twice | 290 and 1,324 | 135 and 162 |
| With 4 and the first half of 3 as well | 211 | 117 |
| With 2 as well | 0 | 77 |

A first form of 2, in which a thread that came to call also opened packets for 2 ms, had 378 in one run (with no reading by the own thread for overdue timers) and none in another.
Seeds 53 and 54 had none with the last form.
The scenes `heal`, `busy`, `python` and `suspect`, unchanged, broke no rule on seeds 55 to 57. That was on five cores, where the audit halves its loads and hosts share cores. There `heal` had 67 late calls before, on seed 51. They have not been run on ten.

These showed no gain, and are gone or were not kept:

- Having the application leave its calls and packets to the endpoint's own thread while the partition is behind its timers. With the above, the latest call of `heal` was 72 and 88 ms late with it, and 77 and 63 without.
- Having a runtime's reader skip a read while another thread is at it, with or without not spinning for a lock that has been asked for.

**What is left.** The test below makes 25,000 calls a second, all on the runtime. Its latest call was 97 to 317 ms late before the second half of 3 (8 runs), and 80 to 125 after it (8 runs). It allows 100, and as much as a plain timer was late, which was 10 to 14.
Its workers spent 40% of their time reading replies. Corking calls while the partition is behind, together with the skipped reads, gave 72 to 104 (5 runs), which is too near to tell.

The turns were then timed by the thread's own clock as well, and each worker's wait for a core was read from `schedstat`. After the healing a worker gets a tenth of a core, and waits 20 to 45 ms for it.
Most long turns had only lost their core. One kind was long in itself: a welcome released all of its peer's waiting calls, in up to 11 ms of a core, and 62 by the clock.
Nearly every late call had been ended by the deadlines' guard, 50 ms after its deadline, and its task had then waited up to 70 ms. So these are kept too:

5. A welcome releases 1,024 calls in a turn (`express/caller/dispatch.rs`). No turn of over 5 ms of a core was seen since.
6. Once the guard has had to end a call, it waits 20 ms for the protocol and not 50, until it has not been needed for 1.9 s (`express/deadlines.rs`).

Ten runs each way, in alternation, with the servers on the caller's two cores and one more:

| | The latest call, in ms | Runs that failed | Succeeded, of 200,000 calls (median) | Ended "unknown" |
|---|---|---|---|---|
| With 5 | 72 to 202 | 4 | 116,000 | 51,000 |
| With 5 and 6 | 52 to 114 | 1, by 1 ms | 107,000 | 57,000 |

Of 28 more runs with both, on a machine whose other cores were busy, four failed, with 111 to 141. A guard that always waits 20 ms had 38 to 67 (6 runs). It was not kept: on any host, one hiccup of 20 ms would turn "not executed" into "unknown".
To be that early at no such cost, the guard would have to know, without the partition's lock, whether a call has left.

Last, the guard was made early in advance, as soon as a reader found 64 packets unopened. Nine runs each way, in alternation, on four cores of a busy machine:

| | The latest call, in ms | Its median | Succeeded (median) | Ended "unknown" (median) |
|---|---|---|---|---|
| As it is | 51 to 107 | 66 | 133,000 | 50,000 |
| Early in advance | 47 to 110 | 63 | 128,000 | 49,000 |
| That, and waiting 5 ms and not 20 | 26 to 78 | 54 | 126,000 | 54,000 |

Neither was kept. The first gains nothing. The second can gain only 15 of the 40 ms that have been seen, and any burst of replies would let a hiccup of 5 ms turn "not executed" into "unknown".

## Fix of what was left

[The new driver](../../decisions/a-driver-without-a-tick.md#when-a-late-reader-is-relieved-after-all) knows without a lock whether a call has left, so the guard always waits 20 ms.
Once it has had to end a call, the background thread does the calling partitions' work for 1.9 s, and the workers only resume their tasks.

## Test

What is mended:

    cargo test -p lanebreak --lib -- asking_for_stats packets_that_have_gathered unopened comes_back_for express::stats more_time_to_wake
    cargo test -p lanebreak-proto --lib one_welcome
    cargo test -p lanebreak --test api -- looks_for_io if_they_are_slow keep_their_share

The rest is in `crates/lanebreak/tests/healing.rs`. It needs root and `nft`.

    cargo test -p lanebreak --test healing

## Cost

Each turn copies the counters. A request's task reads the clock twice more, and a task that sleeps on a call takes one more lock. Packets that a turn has no time for are copied.
None of that was measured. With 6, a caller that is behind gives up calls 30 ms sooner whose answers it has yet to open: see the table above.

While one of a runtime's tasks waits for a call, handlers whose first poll takes over 17 us have fewer tasks waiting. So they get a smaller share of a runtime that is full of other work.
With a handler of 300 us on one thread, beside tasks that compute for 100 us and yield, this many calls succeeded with that bound and without it (one run each):

| Runtime | Other tasks | Calls a second | With | Without |
|---|---|---|---|---|
| current thread | 20 | 1,500 | all | all |
| current thread | 100 | 1,000 | 1,014 of 3,000 | all |
| one worker | 100 | 1,000 | all | all |
| one worker | 400 | 500 | 719 of 1,500 | all |

## Review

An independent review found three holes, each shown by a test that failed, and mended them. The runs of the audit above were made before that. The test of what is left then had one call 116 ms late, in one run.

- The bound of 4 held on every runtime, so a server that made no calls lost the loads in the table for nothing. It now holds only while tasks wait for calls. That is known from the relay, so a runtime without an I/O driver never has it.
- A turn took a lock to publish the stats. A thread that stopped while it read them thus held up the next that called, past any deadline. They now lie in a triple buffer.
- A reader that had run out of time still said that it had read everything. If the own thread was held up, replies that had been read then lay unopened until another packet came.

It compared `calls_go_on_though_the_own_thread_has_stopped_and_timers_are_overdue` with the two tests that it replaced, and the two tests of a stopped turn with their first forms, and found them as strict.
The tests of stopped turns and of slow requests passed 40 and 72 times on crowded cores.

On a machine that was busy with other work, the test of what is left was run ten times each way, in alternation. Its latest call was 66 to 96 ms late with the reader coming back, and 66 to 132 without.
Other runs with it had up to 222, so the bug stays open. In two runs, releasing the 6,600 to 15,700 calls that waited for one welcome took 0.5 to 17 ms by the clock. So that alone does not explain turns of 78 ms, and it was left as it is.

A second review attacked those three fixes. The triple buffer is sound by reading, and its figures never went back in [a stress](../../runs/a-third-search-of-the-runtime.md). It mended a hole in each of the other two, with a test that failed:

- A blocking thread that had no time or no lock for its packets still went to sleep on the socket, until a timer fell due. A Tokio task that finds the lock held still leaves them to the holder and the own thread.
- The bound of 4 held for 3.8 s after a task had slept on a call, however soon that ended. So one ping a second cost a server the loads in the table. It now holds until the task has its result.

A third review saw the tests of these two, and of 5 and 6, fail without their fixes. The triple buffer [has since been replaced](bug-a-stopped-reader-of-stats-held-up-others.md).
It asked whether 6 costs an ordinary load any calls. The guard acts only after a call's timeout, so the 1.9 s are whole.
A caller on three cores made 14,000 calls a second with timeouts of 100 ms, to handlers that slept for 1 to 120 ms and to a dead peer, with the guard held at 20 ms.
The guard ended none of about 430,000 calls, half of them beside six busy loops. A `Call` that a task has slept on, and then keeps without awaiting it, kept the bound of 4 on until it was dropped. That [is mended](bug-a-kept-call-held-slow-handlers-back.md).
