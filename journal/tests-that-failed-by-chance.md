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

## What still fails on a swamped machine

These were left as they are, since their limits are the promises.

| Test | Idle | Swamped |
|---|---|---|
| `a_message_that_takes_long_but_keeps_moving_does_not_stall` | 0.69 s of 1.9 | 1.3 s or more, and half the runs fail. TCP takes 0.8 s: late grants lose the link's time |
| `no_member_exhausts_a_cache`, beside large values | The other caller's slowest call takes 0.17 s of 1.5, and the server 119 MiB of 144 | Up to the deadline, in about half the runs |
| `a_thread_that_stops_in_the_middle_of_a_turn_delays_no_deadline` | The guard ends a call 50 ms inside the promise | One run was 46 ms outside it |

`calls_work_without_offloads…` passed 120 runs of 120, six at a time on four cores. It fails with every other test of 5 MB messages when 128 share two cores, by its deadline.
