# Behind a lasting backlog a waiting message gets a packet far less often than promised

Found as: an independent review

Kind: Waits of over 500 ms, and queues

Users see: If hundreds of long messages wait at a host that is short of processor time, each gets a packet every 100 to 330 ms, where 50 ms is promised.

## How it showed

[The promise](../../../docs/promises.md#moves) is a packet about every 50 ms for a message that waits its turn. Simulated, one of 750 messages that fill a link of 1 Gbit/s for over a second waits 147 ms, and one of 1,500 waits 196.
On real processes with a flood of pages it is 200 to 270 ms, and a host whose cores are busy may wait 360 on purpose. The promise of 500 ms is kept in these runs.

## Cause

It is the price of [the fix for pages](../fixed/bug-a-backlog-of-pages-feeds-itself.md), which spaces turns out once a backlog stands, and further at a pressed host (rules G6 and B5). Turns are extra work just when a host is behind.
That fix stays, since calls that fail are worse than a wait. Even before it, a link could not keep the promise to more messages than it carries packets in 50 ms: about 4,000 for each Gbit/s.

## What was tried

| A turn every 47 ms | The longest wait of the 750 | Why it was not kept |
|---|---|---|
| Always, with up to half of the link | 86 ms | A page costs 6 turns, for 1.5. In `thousands_of_messages_at_one_instant_keep_moving_at_a_busy_host_amid_jitter` 5,790 of 7,454 messages fail, for none. On four real cores the slowest call beside pages took 1.4 to 1.5 s, for 0.7 to 1.0 |
| The same, and up to 23 ms early, so that more share a send | not run | As many turns, and the same 5,790 fail |
| Only while a fifth of the link is enough, and the host is not pressed | 89 ms | It would pass the test and leave the bug: the 1,500 still wait 188 ms, and the real pages 220 to 270 |

A turn that costs less than a chunk would need a new kind of grant, and would still cost each host a packet.

## Test

Since [the simpler turns](../../decisions/long-paths-and-late-hosts.md), a host that is not late keeps the promise.
`a_message_behind_a_lasting_backlog_at_a_busy_host_gets_a_packet_about_every_50_ms` in `lab/sim/tests/sim/stalls.rs` is an expected failure. It allows 100 ms, as the other tests there do.

    cargo test -p lanebreak-sim --test sim behind_a_lasting_backlog

## Review

An independent review found that the promise reads word for word as it did at 416700f, and that the test fails for a stall while its control of 30 messages passes.
