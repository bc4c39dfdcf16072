# An overloaded mesh takes calls faster than it ends them

Found as: an independent review of 0e476101, outages-5

Kind: Late ends and late starts

Users see: If hosts are suddenly offered about four times the short calls that their cores can carry, they finish almost none, and most calls end seconds late. TCP is late too, but finishes a hundred times as many.

## How it showed

48 hosts on three cores, which carry 140,000 calls a second, were offered 560,000 all at once. That breaks P2 and P23.

| Three runs | Good calls a second | Late, of 3.3 million | Woken late by the transport, and the latest |
|---|---|---|---|
| 0e476101 | 144; 60; 92 | 2.0 to 2.2 million | 220,000 to 258,000; 2.7 s |
| TCP | 19,566; 18,502; 20,381 | 1.4 million | 293,000 to 314,000; 6.7 s |

So nine tenths of the lateness is a woken task's wait for Tokio. [256 overloaded VMs](../../runs/256-machines.md) also ended calls late, and failed calls between healthy hosts. That was not traced, and may be the same.

## Cause

A traced host made a pass every 1 to 3 s. Each took 1,024 steps (`COMMANDS_PER_PASS` in `lanes/express/partition/drive.rs`), but fired 32 timers, and its timers fell 9 s behind.
Only a pass can have new steps refused as they are made (`Room`), and that came after 5 s. So 99% of the calls were queued and then ended *expired*, which took all of the time.

## What was tried

The review tried these, in one run each. None finished 3,000 calls a second, of 380,000 or 560,000.

- A thread that adds to a long queue reads first.
- Steps are refused while the socket has been unread for 500 ms, with and without the first.
- A pass fires 1,024 timers.
- [Larger batches and wider bundles](bug-a-backlog-makes-short-calls-no-cheaper.md).

It proposed to bound the calls that are in the lane and have not ended, by a counter that needs no pass. That is untried.

## Test

A caller makes one pass a second, takes 12,288 calls in each unless it has said that it lacks room, and its peers answer at once. After ten passes about 96,000 calls are open, and it has never said so.
The test plays the driver's part. So a cure in the driver alone must move the test there.

    cargo nextest run -p lanebreak-proto passes_are_rare
