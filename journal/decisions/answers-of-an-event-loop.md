# An event loop's answers leave together

**The problem.** A step of 36 lookups over ten asyncio servers took longer than pyzmq's, and cost the servers more. Each request had a task, two callbacks, a watcher for cancellation and a send of its own.
The lane's bundles did not help, since their answers left one by one.

**Chosen.** One callback follows each batch of requests. It sends the answers that the tasks gave in their first step together, and watches only the tasks that are left.
An answer that has waited 0.5 ms for slower handlers of its batch leaves with the next one. The code is `crates/python/lanebreak/_loop_server.py` and `crates/python/src/answers.rs`.

**The endpoint gets each answer at once,** under a cork. At first the binding kept them until the callback. An independent review then showed that a handler which had returned in time lost its answer
if the loop closed the endpoint or blocked next, as it also did in bcfcbf23. Now the close sends it, and so does the endpoint's own thread when the caller probes. The figures below are from before that change.

| Rejected | Why |
|---|---|
| One task for many quick handlers | A handler may keep `current_task()` or set context variables, and the guide promises it a task |
| Eager tasks | They need Python 3.12, and the package supports 3.10 |
| A flag in Python for "a send is due" | A `KeyboardInterrupt` at the start of the callback would leave it set, and no answer would leave again. The callback is native instead |

## Figures

    taskset -c 0-2 python crates/python/bench/steps.py --seconds 1.5 --open-steps 1

On an idle 32-core VM, three runs of each commit in turn. Times are in microseconds. The second column also has the new express lane.

| | bcfcbf23 | c8e8e937 | pyzmq, in all six runs |
|---|---|---|---|
| asyncio servers: step P50 | 1,195; 1,161; 1,103 | 970; 1,071; 970 | 893 to 1,223 |
| ...their processor time for a step | 2,081; 2,063; 1,915 | 1,563; 1,692; 1,540 | 1,352 to 1,792 |
| Servers on threads: step P50 | 1,376; 1,217; 1,245 | 1,242; 1,180; 1,203 | |
| ...their processor time | 2,332; 2,048; 2,166 | 2,115; 2,000; 2,068 | |

Over pyzmq in the same run, asyncio's P50 is now 1.00, 1.18 and 1.05, and its servers' time 1.07, 1.24 and 1.08. The aim is 1.0 for both.
The change alone was timed only on a busy machine, where it took the servers from 2,384 to 1,961 us. With sixteen steps open pyzmq still makes 1.6 times as many steps a second (d3a95c32).

## What is left

- The servers' profile is flat: 40% in the interpreter, 23% in this library, 16% in the kernel and 11% in libc. pyzmq's loop makes no task and encrypts nothing.
- A handler's thread takes one request, wakes the next thread in case its handler blocks, and sends alone. Gathering there needs a timer that notices a handler which has begun to block.
- Each use of a native object calls `getpid`, which is 2.5% of all samples. A page that `fork` wipes could cache it.
