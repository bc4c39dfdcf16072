# The thread that waits does the work

**The problem.** With the defaults, a step from Tokio was slower than TCP's and cost twice the processor time. A call woke up to six
threads: the caller's lane, the server's lane, the handler, and the same three on the way back. A waking costs 60 to 100 us in a virtual machine.
The lanes hid some of that by polling and yielding, which on a busy core gave the core away for 3.5 ms.
[An earlier trial](following-a-step.md) found nothing to gain from letting callers send, because it measured only lanes that poll.

## Who owns what

| Option | Why not |
|---|---|
| One lock for the endpoint | The busiest host makes 450,000 calls a second and serves as many. At about 2 us each under the lock, that is two cores of one lock |
| Partitions by the peer's address, as before | A step is split over all of them, so nobody can admit or shed it whole. The waiter has to read every socket. A new source port moves a session |
| **Calling partitions by thread, serving partitions by session** | Chosen |

A step goes whole to one calling partition, and an endpoint uses only one until its lock is held a quarter of the time. So nearly every host has one
retransmission timeout, one retry budget and one window in plain fields, with no atomics. A host that uses several has 100,000 calls a second in
each, which is enough to learn from. The price is a session for each partition and peer, on those hosts alone.

Serving partitions cannot be opened on demand, since sessions never move. All are used from the start. That costs nothing: a packet wakes one reader either way.

The caller picks one byte, the route, and the server copies it into the session's name. Eight instructions of classic BPF then sort packets to sockets. Receive
offload joins packets by their addresses before that program runs, so a reader checks each route again, and passes on what is not its own.

## What is under the lock

Only opening and sealing. The first sketch sent under the lock, as flat combining usually does. But a step's sends take 300 us on the kernel rack, and at 1,250 steps a
second the lock would have been held a third of the time. With reads and sends outside it, a thread that loses its core seldom has the lock, and what it has
read or sealed is merely late.

For the rest there is a second guard, which needs no lock: the endpoint's thread ends a call "unknown" 50 ms after the protocol should have ended it.
A test stops a thread inside the lock and checks that.

## What was tried for the step

Runs in turn could not tell these apart: the machine drifts by 15% from one minute to the next. So each step chose its variant by its row number, within
four runs of `lanebreak lab steps-few --rack kernel` on a Xeon. Microseconds from issue, P50 / P90 / P99, of about 2,850 quiet steps and 5,150 in the flood each.

| Who sends | The waiter | Quiet | Flood |
|---|---|---|---|
| the step's task | sleeps | 608 / 958 / 1,475 | 689 / 1,078 / 1,724 |
| the step's task | polls for 200 us | 577 / 894 / 1,482 | 679 / 1,092 / 1,793 |
| and any thread that comes to read | sleeps | 572 / 863 / 1,430 | 670 / 1,047 / 1,668 |
| the same | polls | 551 / 842 / 1,445 | 667 / 1,059 / 1,767 |
| and the endpoint's thread, woken for it | sleeps | 548 / 799 / 1,353 | 638 / 1,038 / 1,760 |
| **the same** | **polls** | 542 / 854 / 1,539 | 649 / 1,069 / 1,737 |

The variants are in the commit "Try sharing a step's sends, and serving from the endpoint's own thread".

- **A wrong guess:** that polling would matter most, as it had in a prototype. Two thirds of a step is its sends, 27 us each through two shapers and a waking. Sharing them is worth
  10%, and polling then adds nothing. Polling stays for the lone call, where it saves one waking of two. It backs off exponentially when it fails, since a server that is woken on the poller's core cannot answer until the poller stops.
- Sends are shared only if their measured cost would exceed 150 us. On a NIC, at 3 us a send, that is a step of fifty peers.
- **Serving from the endpoint's own thread**, which then gives handlers their first poll, was level in two runs (quiet P99 896 and 1,211 us, against 1,200 and 1,242). It has no
  second thread to take over from a handler that blocks, and a handler that awaits anything pays a second waking. So Tokio's workers read.

### Where a step's time goes, and what was left

From stamps in the library, on the same rack with no flood. Microseconds from the call to `step`:

| | calls built | numbered | sealed | this thread's sends done | step done |
|---|---|---|---|---|---|
| The median step | 15 | 49 | 75 | 301 | 566 |
| The slowest 0.5 to 2% | 21 | 64 | 91 | 589 | 1,680 |

A server takes 56 to 97 us to wake (P99 210 to 250), 23 to 35 to read, open, run and seal, and 21 to 31 to send. So what follows the last send is two wakings and
little else. Three more ideas, tried within three runs as above (2,150 quiet steps each), each gained at most 7% for more processor time, and nothing in the flood. None was kept, or committed.

| Quiet P50 / P90; flood P50 / P90 | The waiter sleeps | It polls for 600 us |
|---|---|---|
| As it is | 504 / 768; 585 / 928 | 491 / 762; 578 / 925 |
| The helping thread is woken before sealing | 504 / 763; 580 / 910 | 479 / 741; 568 / 909 |
| Three Tokio tasks help too | 502 / 745; 586 / 913 | 472 / 717; 563 / 900 |

## What a review found

Six faults in the first version, three of them with a failing test, which are now `tests/reentry.rs`. A waiter that polled relied on Tokio's `yield_now` alone, which never fires under
another executor inside a Tokio task. A wait inside a wait swallowed the outer one's waking. `close` threw away answers that had been given. A thread that was added could miss a sign
that its predecessor collected. A peer had a memory account in each partition, and chooses its partitions. And a runtime without I/O was tried once for every partition, and spoiled the
later runtimes too. The model check covers the lock and the signs, and saw none of these: all lay in the code around them.

## First polls

A handler that is done at its first poll gets it from the worker that read the request, and the answers of one read leave in one send. A handler that computes for
milliseconds must not be run so, or a server would use one core. So each handler's first polls are timed, and a slow one gets tasks. A handler that is quick and then blocks
is covered too: the requests behind it and the answers before it wait in queues that the endpoint's thread looks at.

## Closing

A port must be free when `close` returns, though a blocked runtime still holds the socket. Putting another socket behind the same descriptor does that, but Tokio requires a
registered descriptor to keep its meaning. So Tokio gets a copy, which the closing thread deregisters itself.

## Blocking handlers

Each new worker used to start the next, and on busy cores each waited a time slice to do so. Having one worker start them all was not enough: with three
busy threads to a core, from 3 to all 420 of a burst's calls still failed. Starting a thread takes the process's memory lock several times, and each thread in that queue waits for a core. A small program that
starts 420 threads on four cores, in milliseconds:

| Busy threads | Each starts one | two | four | all | The same four, with a 100 us time slice |
|---|---|---|---|---|---|
| 4 | 1,424 | 62 | 44 | 200 | 60, 47, 36, 35 |
| 12 | 692 | 604 | 927 | 820 | 39, 43, 44, 45 |

So workers ask for the short slice, and each starts up to four others, for kernels that ignore the request.

## What went

The loans and the recycler, which kept memory from crossing threads, since it now seldom does: a short call allocates once at each end. The policy for polling and yielding,
the pacing of hellos, and the warming of heaps.
