# A host that pays dearly for each packet stays behind after an outage

Found as: a simulated fleet

Kind: Restarts, failover and the rest

Users see: In simulation, a host whose packets take over half of its only core may not catch up after a pause of a second. Up to 2% of a fleet's calls then fail for seconds. Real VMs at 70% of their limit did catch up.

## How it showed

Thirty hosts of one core all call all, at 56% of their time, and ten are paused for 1 s. Of some 20,000 calls that begin two seconds after that or later, 1,800 to 3,200 fail.
TCP cannot be run on such hosts in the lab. [Among 200 VMs](../../runs/the-third-version-on-separate-machines.md), a like pause was over in 0.8 s.

If the ten are killed for 1.8 s instead, up to 490 calls fail that begin 1.2 s after the restart or later (journal-56).

## Cause

The background thread reads what the workers cannot, so requests wait for their handlers and not in the socket. Each such call then draws a probe, a WORKING, its polls and a notice: seven packets or more, for two.
A parked call holds no slot in a window, so no caller slows down. The library's driver answers a backlog peer by peer, which the simulator's does not, so the simulator probably overstates this.

## What was tried

[Polls are now rarer](../../decisions/windows-that-stay-shut.md) while a server is behind, which halves the failures. On twelve such loads, putting off a call's first probe too took 5,518 to 4,952. Holding retries for as long as the server's queue gained nothing.

[Such a server is now spared first probes and notices](../../decisions/a-host-that-is-short-of-time.md). The restarts then fail no call, and the pause up to 379, for 3,200. What is left was not traced.

## Test

The pause is an expected failure, and the restarts an ordinary test, in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim -- busy_hosts_catch_up polls_cost

## Fix

Each answer states how long its request waited for its handler, so [the callers' gates](../../decisions/gates.md) slow down, and polls become as rare as that wait is long. The simulator's servers now state that wait, as the library's do. The pause fails no call on the test's seeds.
