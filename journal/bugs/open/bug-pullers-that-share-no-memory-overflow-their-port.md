# Pullers that share no memory overflow their port

Found as: `lanebreak figures pullers-25-apart`

Kind: Waits of over 500 ms, and queues

Users see: Eight processes behind one port, each with a `/dev/shm` of its own, lose 3 to 5% of their packets there. At 25 Gbit/s that is ten times what TCP loses, though no call fails.

## How it showed

In [the table of congestion control](../../runs/controls-table-at-d6b6849f.md) they dropped 5.1% at 25 Gbit/s, and TCP 0.5%. Their steps were still quicker than TCP's. With shared memory they dropped 0.2%.

An independent review showed it at a port of 2 Gbit/s and 1 MB (record-7). In five runs the port dropped 2.6 to 2.9%, and under 0.9% with TCP. With one `/dev/shm` it still dropped 0.3 to 0.6%.

## Cause

Without the host's counters (rule B7), [each endpoint takes the others' queue for ambient delay](../../decisions/the-bulk-controller.md), so only loss slows it. This run was not traced, and nothing was tried.

## Test

An expected failure in `lab/sim/tests/sim/shared_ports.rs`.

    cargo test -p lanebreak-sim --test sim share_no_memory
