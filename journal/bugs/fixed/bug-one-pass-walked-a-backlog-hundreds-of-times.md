# One pass walked a backlog hundreds of times

Found as: a test that failed in about one run of 15

## How it showed

`a_busy_callers_calls_end_in_time_when_a_partition_heals` makes 25,000 calls a second on two crowded cores, and is cut off twice. In 6 runs of 86 a step with a timeout of 20 ms ended 256 to 705 ms late, against promise 2.

The first guess was the hypervisor, which had been taking a third of the machine. But those runs had lost only 20 to 30 ms to it. The time went inside `step` itself, before anything was awaited, 1.5 to 2 s into a cut.

## Cause

A profile of just those moments showed one thread in `send_unsent`, with up to 310 ms of processor time. That function walks all of a peer's unsent bundles, and a cut leaves hundreds.
By reading, a peer is added to `ready` for each new bundle, and to `blocked` at each look unless it is the last there. So a pass looked at the same three peers again and again. Which of the two lists mattered was not measured.

## Fix

A peer with over 128 unsent bundles is listed once in each. In 60 runs afterwards, the latest step was 91 ms late. One `step` still took 192 ms to return, while a compiler shared the cores.

| Not tried | Why |
|---|---|
| Listing every peer once | It takes a flag that every place must keep, or a search for each bundle of a warm call |
| A budget of bundles for each pass | It bounds the pass, but still wastes the time |

[The last audit](../../runs/the-audit-of-version-0.2.md) saw calls end late after a pause, which may have had this cause. It ran before this fix, as did every benchmark of the release.

## Test

The same test, unchanged. It shows the fault only by chance.

    cargo nextest run -p lanebreak --test healing --stress-count 60
