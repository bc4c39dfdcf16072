# On busy cores, senders behind a slow link kept a fast one out

Found as: `senders_behind_a_full_link_do_not_hold_up_a_message_from_another`, which failed once on a loaded machine

## How it showed

A request of 64 MB over an idle link was refused while sixteen callers kept another link full. Beside eight busy loops on four cores that test passed ten times of ten, but the request took from 0.67 to 1.75 s of its 1.9.
Simulated, with busy hosts and 0.3 ms of jitter, 9 runs of 12 failed.

## Cause

The probing flow (rule B6) was judged chunk by chunk for as long as it lasted. A real trace showed every late thread cutting its credit.
It was then given up after 47 ms, rested for 282, or fell back under the slow link's pace although it had brought eight times that link's rate.

## Fix

A probing flow that brings 1.5 times the rate of the others' bottleneck does not cross it. From then on it has a controller of its own, of the usual kind, which allows for jitter and late threads.
It is kept while it goes on proving that, and brings an eighth of the rate that its message needs.

| Tried, each alone | Runs of 12 that fail |
|---|---|
| Only keeping a proved flow for longer | 9 |
| Cutting its credit only after two round trips with no quick chunk | 6 |
| Letting a proved flow's chunks wait 500 us | 1, with 571 drops a run |
| **Its own controller** | 0, with no drop |

The last three each failed more of the slow senders' calls in other loads. For the controller that was traced to [an older bug](bug-a-fast-senders-tail-passed-for-a-slow-links-rate.md).

## Test

    cargo test -p lanebreak-sim --test sim between_busy_hosts

## Cost

A second controller while such a flow lasts. The wire is unchanged.
