# Two copies of a running process repeat nonces

Found as: an independent review. The security guide already warned of it.

Kind: Security holes

Users see: If a snapshot of a running process or virtual machine is restored twice, or restored after the original has gone on, both copies encrypt with the same keys and nonces. Someone who records both can learn how their messages differ, and may forge packets. A call can also run once in each copy.

## Cause

An endpoint draws one seed when it is bound. Its sessions' secrets come from that seed, and a packet's nonce comes from the packet's number (rules K2 and K4). A snapshot copies both, and the record of which calls have run.

## What was considered

| Design | What it would cure | Why not now |
|---|---|---|
| Watch for the hypervisor's notice of a restore | Packets that are sealed after the notice | The notice comes while the process already runs, and a process that is restored by itself gets none |
| Draw from the kernel for each handshake | Sessions that begin after the restore, if the kernel has been reseeded | Open sessions still repeat. The endpoint's identity and incarnation would have to be renewed too, and nothing says when |
| A cipher that tolerates repeated nonces, such as AES-GCM-SIV | The leak and the forgery. An observer would learn only that two packets are equal | It is a new wire version, and takes two passes over every byte, and [four times the time](../../decisions/nonces-after-a-snapshot.md). Calls would still run twice |
| Draw each packet's nonce from outside the snapshot, as by RDRAND, once its plaintext is fixed | The same, since a snapshot between the draw and the seal gives two equal packets | It is a new wire version, with 16 more bytes in each packet. Calls would still run twice |

So the proof holds only for the second run of a call, as an independent review confirmed. The repeated nonces are no limit: either of the last two designs should cure them.

## Fix

In wire version 4 half of each nonce is [a salt from the processor](../../decisions/nonces-after-a-snapshot.md), and a handshake draws from the kernel. [The second run of a call](../open/bug-each-copy-of-a-snapshot-can-run-a-call.md) is left, as a limit.

## Test

`two_copies_of_a_process_do_not_reveal_how_their_messages_differ`, in `crates/proto/src/tests/snapshots.rs`. Two runs of the deterministic virtual network stand for the copies.

    cargo test -p lanebreak-proto --lib two_copies_of_a_process
