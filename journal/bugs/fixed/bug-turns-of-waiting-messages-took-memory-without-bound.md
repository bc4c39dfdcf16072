# The turns of waiting messages took memory beyond `memory_bytes`

Found as: the test of one member that asks for too much, after other fixes

## How it showed

A member that pushed thousands of 5 MB values at once took a cache of 16 MiB to 175 to 198 MiB, against the test's 144, and `lanebreak serve` to 183 to 312 MiB, against its promised 176.

## Cause

A message that waits for its buffer keeps the chunk that each turn brings. Those chunks counted against the limit, but were not stopped by it. The mistake was old, and had been hidden:
a session used to have [only 4,022 calls](bug-a-server-ignored-calls-beyond-four-thousand.md), and turns [were slower](bug-a-backlog-of-pages-feeds-itself.md).

## Fix

A turn needs room too (rule A5). So that messages still move while buffers fill the limit, their chunks may take 8 MiB beyond it, and one peer's 4 MiB. The two servers then peaked at 83 and 132 MiB.

## Test

`the_turns_of_thousands_of_waiting_messages_stay_within_the_memory_and_leave_room_for_another_peers` in `crates/proto/src/tests/long_messages.rs`, and the unchanged tests that first showed it.

    cargo test -p lanebreak-proto the_turns_of_thousands
    cargo test -p lanebreak-lab --test exhaustion

## Cost

Where `memory_bytes` is too small for a chunk of every waiting message, one that waits for memory gets no byte until there is room. With the default of 2 GiB, one peer must have a gigabyte under way for that.

## Review

An independent review ran up to 4,000 messages from one to four peers into 4 MB and 16 MB of simulated memory, beside 416700f. They took as long, and the accounts returned to zero.
It found two faults:

- A turn without room was skipped, so nothing showed that the message's sender had died. Each message of two dead peers got a buffer in its turn, and a live peer's call took 1.47 s
  instead of 0.42 s. Such a turn is now a probe, which is also paced as the others are: `waiting_messages_of_dead_senders_get_no_buffers_though_their_turns_had_no_room`.
- The cost above falls on other peers too, and breaks a promise. That is [open](bug-a-message-got-no-byte-while-others-filled-the-memory.md).

A session's calls beyond about 2,830 at once were refused as *overloaded* with 4 MB, 16 MB or 100 MB of memory, and none of 3,000 with 2 GB. At 416700f all 3,000 were served with 4 MB and 16 MB. That [has been mended](bug-a-burst-of-long-requests-was-refused.md).

A second review saw the probe's test fail without its fix. It stopped two senders of 600 to 3,000 messages at several moments, with and without 3% of loss, in 72 runs. A live peer's call always succeeded, within 0.58 s.
