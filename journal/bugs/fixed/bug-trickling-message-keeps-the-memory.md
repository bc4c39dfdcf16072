# A message that only trickles keeps a healthy one from memory

Found as: known-8

## How it showed

One swarm seed in 160,000. A receiver with memory for one message gives it to a sender that loses 46% of its packets. A push between two sound hosts, which needs 32 ms, fails after 1.84 s. It needs `memory_bytes` near the size of a message.

## Cause

Only a message whose sender is absent gives up its buffer (`bulk/scheduler/admission.rs`).

## Fix

A message also gives up its buffer to one that waits if it has been granted to for 500 ms without a break, at a pace that would bring
under half of what it lacks in time (rule A5). Time in which it gets no grant, or no byte for 300 ms, does not count against it.

## Test

In `lab/sim/tests/sim/swarm.rs`.

    cargo test -p lanebreak-sim --test sim a_message_that_only_trickles_does_not_keep_a_healthy_one_from_memory

That seed stopped showing it, by chance, when sessions got other names. `a_message_that_only_trickles_gives_its_buffer_to_a_healthy_one` in
`crates/proto/src/tests/trickling.rs` needs no luck: `cargo test -p lanebreak-proto --lib trickling`.

## Cost

While memory is short, a message whose path would have recovered after half a second may be refused.

## Review

An independent review found that the fix refused a healthy message after its *receiver* had been paused for 0.6 s, since the pause counted as a slow pace. Going 300 ms without a byte now starts the measure afresh.
`a_message_does_not_lose_its_buffer_for_the_time_that_its_receiver_was_paused`, in the same file, failed before.

A second review saw that test fail without its fix, and paused either end in 176 patterns. **Several pauses of the receiver, each under 300 ms, still cost a healthy message its buffer.** Now a plan that is 47 ms late starts the measure afresh too:
`a_message_does_not_lose_its_buffer_for_several_short_pauses_of_its_receiver` failed before. No pattern that pauses the receiver fails now. A *sender* that is paused for about half a second, at once or in parts, can lose its buffer to a waiting message, as rule A5 says.

A third review saw that test fail without its fix, and read the fix. A receiver whose plans are that late every half second takes no trickling message's buffer.
