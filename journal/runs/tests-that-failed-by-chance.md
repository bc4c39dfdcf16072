# Tests that failed by chance

One run of the suite on an idle machine failed, in the doctor's test of a sound path. To find the rest of that class, every test that runs in real
time was run over and over for 90 minutes, on 32 cores at a load of 20 to 140, and also pinned to two. Suspects were then run hundreds of times alone.

## Where the system was wrong

| Symptom | Cause | Remedy |
|---|---|---|
| The doctor found 7 paths of 8 | Port 0 chose a free pair, but an endpoint uses 16 ports | It chooses a port with none held within 16 on either side |
| The doctor saw "8 arrives as 0, 8" | A packet of the last endpoint at the same address was read after the next inspection had begun | An inspection ignores what arrived before it |
| An answer given before `close` was lost, in 9 runs of 300 | Closing let go of the lock before it took the mail, and whoever came next threw that away | It takes the mail first: none in 2,400 |
| Rotating keys counted a failed call, in 10 runs of 96 | A transfer cancelled a ping that it no longer needed | The ping runs on: none in 64 |

Rounding port 0 to a multiple of 16 would have needed no search. But it leaves 1,764 addresses, so a stale call would find a stranger 16 times as often.
Borrowing all the ports at the start would cost 14 descriptors an endpoint.

Wrong guesses. The lost answer was first blamed on packets that were sealed but not yet sent. Having `close` wait for those changed nothing, and was dropped.
A switch's test that never saw its backlog was blamed on a panel mapped from disk, and failed again with the panel in memory.

## Where a test was wrong

| Test | What was wrong | Now |
|---|---|---|
| The doctor's, a dead cache server's, a stream's cut | Another test could take a port that mattered | Addresses of their own |
| The doctor's relay | It lost its client whenever that tried another path | It joins two fixed addresses |
| SIGTERM | Half of a call of 1.74 s was a request that proved nothing | A short request, and the same slow response |
| grpc-go's `cancel_after_begin` | It fails if the server's answer beats the client's own cancellation | The server is paused for that case |
| The switch's backlog | A sender that stalled built too little, and the test waited for ever | It sends again |
| Scaling down on two cores | `crash` keeps its 320 processes at any scale. On idle cores hardly a call succeeded, and the last ended 22 ms inside the promise | `overload`, which ends 120 ms inside it, in a program of its own. Beside the other labs, it and `cut` failed half their runs |
| A cut path on the kernel rack | No packet was lost, most likely because the calls at 200 ms came before the cut | They come at 1.2 s, and wait as long for its end |
| Several | A backtrace, of a handler's panic or of Tokio's without `enable_io`, can block a runtime for seconds | No hook runs |

## Removing the class

Most of those remedies kept one test from another. Now no two tests in real time run at once, and `scripts/isolate` gives each program a network and temporary files of its own.

| Option | Cost | |
|---|---|---|
| Ports of their own, test by test | Each new test must remember, and none is safe from another's load | as before |
| A process and a namespace for each test, side by side | A new runner, and they still share the cores | not tried |
| **One at a time** | Rust's tests in real time take 7.5 minutes | chosen |

Repeating them, on shared cores and with all their processes stopped for 150 ms every two seconds or so, found four more faults.

| Symptom | Cause | Remedy |
|---|---|---|
| A port that was taken for a moment cost a path for ever (by reading) | The failure was remembered | It is tried again after a second |
| `no_member_exhausts_a_cache`: the other caller's 300 KB ran out of time | A message passed the urgent ones only if it fitted in 1.25 ms of the link. Otherwise it waited its turn by deadline, behind a peer that kept the link full | The shortest save up their sixteenth (A1) |
| The same call was refused after 0.7 s | Its sender had stalled, and lost its buffer to a peer that waited only for its own half of the memory | A buffer is taken only if it is in the way (A5) |
| Tests took SIGSTOP to act at once (by reading) | A process's other threads run on until the one that takes the signal has had a core | They wait until it has stopped |

In the simulator, one host sends 5 MB every 5 or 20 ms and another 300 KB every 200 ms, to the same plain host. The second's median, and the first's calls that succeed:

| Gbit/s, ms | Before | Any message may save up | **Only one that is due after a longer one** |
|---|---|---|---|
| 2.5, 5 | 3 ms, 262 | 3 ms, 262 | 3 ms, 262 |
| 1, 20 | 1,744 ms, 133 | 4 ms, 133 | 49 ms, 131 |
| 1, 5 | 1,765 ms, 121 | 6 ms, 88 | 51 ms, 70 |
| 0.3, 20 | 1,552 ms, 31 | 23 ms, 28 | 145 ms, 27 |

The last was chosen because it leaves messages of one length in their order. The flood's own successes are erratic: over ten more such loads, 725 before and 692 after.
`survey --seeds 0..600` did not change.

Wrong guesses. Without the bulk threads' long time slice, the cache's hardest cases failed 5 times in 40 beside three busy loops a core, and 12 with it: not the whole cause.
The longest stall of the lab on two cores was blamed on memory that the hypervisor had yet to back, which takes 6 ms a huge page. Touching it first changed nothing.

## A descriptor over 1023

`test_the_cache_and_its_clients_follow_a_rotation_with_no_miss` failed in one run of the suite, and passed in three. Its stand-in for LMCache's adapter waited with `select`, which refuses a descriptor over 1023.
On loopback and 32 cores a cache's client has 16 endpoints and 225 descriptors, which it [kept after `close`](../bugs/fixed/bug-a-closed-cache-kept-its-descriptors.md) until it was dropped. An expected failure's traceback kept two such clients until the garbage collector
next ran, and whether it had run was chance. Running only the files from `test_connector.py` to `test_operating.py` failed six times in six. The tests now wait with `poll`, with the same limits.

## What still fails on a swamped machine

These were left as they are, since their limits are the promises.

| Test | Idle | Swamped |
|---|---|---|
| `a_message_that_takes_long_but_keeps_moving_does_not_stall` | 0.69 s of 1.9 | 1.3 s or more, and half the runs fail. TCP takes 0.8 s: late grants lose the link's time |
| `no_member_exhausts_a_cache`, beside large values | The other caller's slowest call takes 0.17 s of 1.5, and the server 119 MiB of 144 | Up to the deadline. Its hardest cases fail 10 times in 80 beside three busy loops a core, and none in 160 on idle ones |
| `on_two_cores_a_built_in_scenario…` | The longest stall is about 0.1 s of 0.5. Of 190 runs, three were over 0.25 s, and the worst 0.48 | One run had 0.53 s |
| Any that waits for a call's deadline | | A pause of the machine over that moment makes the outcome "unknown" after 50 ms, and breaks the promise after 100 |
| `a_thread_that_stops_in_the_middle_of_a_turn_delays_no_deadline` | The guard ends a call 50 ms inside the promise | One run was 46 ms outside it |

`calls_work_without_offloads…` passed 120 runs of 120, six at a time on four cores. It fails with every other test of 5 MB messages when 128 share two cores, by its deadline.
