# The built-in `starve` collapses on real processes

Found as: pages-4

Status: open

## How it showed

`lanebreak lab starve` is at the edge of what the lab's switch carries. Up to 11% of its calls failed, and 50 to 82% with tuned hosts,
where TCP failed none. Simulated, with one core for each host, 14,114 of 27,000 failed.

## Cause

Once messages waited, each got a fairness grant every 47 ms, and the cap grew to many times the port. Both are more work for whatever is
behind already, so that it fell further behind.

## What was tried

The fixes for [the backlog of pages](bug-a-backlog-of-pages-feeds-itself.md) and [the overflowing port](bug-grants-overflow-the-port.md). The
simulated run now fails no call. On four real cores of a busy machine, the same load at 3 Gbit/s failed 1,162 of 8,311 calls in one run before, and
none in two since. But at 5 Gbit/s it still fails 376 to 9,600 of 13,811, where TCP fails none and takes 1.1 to 1.3 s. There the measured rate falls
to a few percent of the link while chunks wait over 8 ms in hosts. Why was not found. The whole scenario has not been run on quiet cores.

## Test

Simulated, and passing, in `lab/sim/tests/sim/pages.rs`: `cargo test -p lanebreak-sim --test sim a_receiver_that_falls_behind`

Real, and allowed to fail, in `lab/cli/tests/lab/processes.rs`: `cargo test -p lanebreak-lab --test lab steady_pushes`

## Cost

As for those two.

## Review

An independent review ran `lab starve` on ten quiet cores, which scales it to 31%. No call failed on three seeds, plain or tuned, and the slowest took 0.7 s. At 416700f one plain run failed 2,655 of 8,522.
The same load at 5 and at 7 Gbit/s failed none in one run each, and was quicker than TCP. So it did not see the collapse, but had too few cores for the whole scenario.

## At full scale

On 32 idle cores, `lanebreak lab starve` then failed no call in seven runs, where 416700f failed 4,663 to 8,948. With `--hosts tuned` it failed none in six runs and 1,784 in one, where 416700f failed over 20,000. All were of one seed.

## After the profile of the backlog of pages

[Those fixes](bug-a-backlog-of-pages-feeds-itself.md) apply to pushes too. On eight cores of a busy machine, `lab starve --seed 2` failed no call in two plain and two tuned runs, where 416700f failed 1,209 of 6,906 in one plain run.
Pushed pages failed none, for 5,304 and 25,805. 
The whole scenario then ran on 32 idle cores, on random seeds. Plain hosts failed no call in six runs. Tuned ones failed none in 14 runs of 16, 279 in one and 4,797 in another, so this stays open.

[Later](what-the-third-fixes-cost.md) one tuned run of four failed calls on a calm machine. While a hypervisor took the cores away, all four tuned runs did, and one plain run of four.
