# Pullers that share no memory overflow their port

Found as: `lanebreak figures pullers-25-apart`

Kind: Waits of over 500 ms, and queues

Users see: Eight processes on busy cores behind one port, each with a `/dev/shm` of its own, can lose a few percent of their packets there, which is several times what TCP loses.

## How it showed

In [the table of congestion control](../../runs/controls-table-at-d6b6849f.md) they dropped 5.1% at 25 Gbit/s, and TCP 0.5%. Their steps were still quicker than TCP's. With shared memory they dropped 0.2%.

An independent review showed it at a port of 2 Gbit/s and 1 MB (record-7). In five runs the port dropped 2.6 to 2.9%, and under 0.9% with TCP. With one `/dev/shm` it still dropped 0.3 to 0.6%.

## Cause

Without the host's counters (rule B7), [each endpoint takes the others' queue for ambient delay](../../decisions/the-bulk-controller.md), so only loss slows it.
[One cause is mended](../fixed/bug-pullers-began-each-step-with-a-stale-ambient-delay.md), and that entry has what else was tried. Simulated, quiet hosts now drop 0.5% for 2.3%, and busy ones 1.5% for 2.8%.

A real trace on busy cores showed the rest. Threads were 7 to 10 ms late, so the eight caps together were up to ten times the port. The port was mostly empty, and overflowed in clumps.
Loss with no standing queue is tolerated up to 5%, or 15% while time is short (rule B1).

## Test

An expected failure in `lab/sim/tests/sim/shared_ports.rs`.

    cargo test -p lanebreak-sim --test sim pullers_on_busy_cores
