# Long messages on a host whose cores are all busy

## The problem

In 4 of 15 runs of the proxies' fault tests, at a load average of 60 to 90 on 32 cores, a call of 200 KB ran out of
time on loopback. The first guess was the pause that the test inflicts. A log of old messages showed the receiver's
budget at its floor of 6,000 bytes, with 5 to 10 MB arriving in a second.

Two things fed each other. A lane that polls yields between polls, and beside a thread that never sleeps, each yield
gives away a whole time slice. And the time that grants and data then lay in sockets was taken for a standing queue.

## What was tried

A throwaway program kept 16 echoes of 200 KB going for 2 s, on two cores shared with four spinning threads. The
machine had other work too. MB/s each way, in each run:

| | |
|---|---|
| As it was | 1.2, 1.6, 2.4, 3.0, 52, 668; three of the six with failed calls |
| Time in the socket, by the kernel's stamp, is not queue | 25, 45, 47 |
| After a yield of over 0.5 ms, sleep instead of polling for 100 ms | 169, 180, 194, 248, 263, 269 |
| Both | 153, 190, 271 |

The second remedy alone looked enough, but still failed 1 of 15 runs of the fault tests. With both, 45 of 45 runs
of the test that had failed passed, at a load average of 106. So both stay.

## What is left

At that load the budget still reaches its floor at times. The likely cause is that a sender that is kept off its
core looks silent, and each silence halves the budget.
