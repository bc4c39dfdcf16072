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

## Marks at a link that has room

A trace of the same load at 3 Gbit/s, on four cores beside busy loops, showed a link that was half idle, no loss, and all credit out. Whatever had lost its core caught up in a clump, the port marked that,
and the marks held the ceiling at 0.5 to 1.5 MB: too little for the next absence. So a *swamped* host now goes by losses alone (rule B5).

Failed calls in each run, with tuned hosts, in turn:

| | Before | Now | `tcp-dscp` |
|---|---|---|---|
| `starve` on ten cores, each taken for a quarter of the time, 2 to 20 ms at once (8,637 calls) | 244 to 864, in all five | 0; 0; 0; 0; 382 | 7 to 931, in all five |
| The same beside a busy loop on each core | 4,863 to 6,283 | 4,197 to 5,608 | 3,932 to 5,402 |
| That load at 6 Gbit/s on ten cores, idle or taken for an eighth | none in seven | none in seven | 162 in one of seven |
| Simulated at 12 Gbit/s, every core shared, marks from 65 KB | 966 | 0 | |

The last is `marks_do_not_keep_a_swamped_receivers_link_idle` in `lab/sim/tests/sim/pages.rs`. **The bug stays open**: the remedy is partial, needs a known rate, and has not run at full scale.

It costs drops while a host is swamped: 200 to 530 packets in the first row, for none, and short calls share that port. Of 300 random simulated crowds at busy hosts, many of them overloads, 80 have errors, for 82, and 2% more calls fail in all.
Eight lost their errors, up to 3,090. Six gained some: four one call, one 30, and one 799, which needs the link for over 1.3 s amid jitter. A survey of 210 generated loads with tuned hosts reads the same, and 2,000 seeds of the swarm pass.
On ten cores `lab incast --hosts tuned` kept every promise and dropped nothing, in two runs before and two after.

Also tried, on four cores. Credit for 8 ms in hosts did nothing by itself. With marks ignored it also cured the pushes, but a flood of pages then lost 28,000 packets, for 600. Without the test for room, those pages lost 1,500.
