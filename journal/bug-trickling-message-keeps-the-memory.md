# A message that only trickles keeps a healthy one from memory

Found as: known-8

Status: open

## How it showed

One swarm seed in 160,000. A receiver with memory for one message gives it to a sender that loses 46% of its packets. A push between two sound hosts, which needs 32 ms, fails after 1.84 s. It needs `memory_bytes` near the size of a message.

## Cause

Only a message whose sender is absent gives up its buffer (`bulk/scheduler/admission.rs`).

## What was tried

An independent review's sketch also took the buffer from a message that had held it for 500 ms while others waited, at a pace that could not finish. It passed the test, and is not finished.

## Test

An expected failure in `lab/sim/tests/sim/swarm.rs`.

    cargo test -p lanebreak-sim --test sim a_message_that_only_trickles_does_not_keep_a_healthy_one_from_memory

That seed stopped showing it, by chance, when sessions got other names. `a_message_that_only_trickles_gives_its_buffer_to_a_healthy_one` in
`crates/proto/src/tests/trickling.rs` needs no luck: `cargo test -p lanebreak-proto --lib trickling`.

## Cost

None yet.
