# Stalls, seen from outside

## The problem

The lab took `longest_stall_ms` from a hook in the library. A transport that forgot a message would forget to report it, a plain host should set no hook, and the rivals had no figure at all.

## The options

| | Sees | Why not, or why |
|---|---|---|
| Watch the receiver's buffer fill | each message | Needs `call_into`, which is not the default path, and nothing like it for requests or rivals |
| The time of the whole message | an upper bound | Any shard that waits its turn would fail |
| Interface and queue counters | a host or a port | One sender that moves hides 49 that do not |
| **The times of bulk packets between two hosts** | a pair | Any transport, and nothing read of its protocol |

The last was built. The process switch notes a delivery for each pair each millisecond. The kernel rack has no code on the path, so a packet socket with a filter copies the IP headers of bulk into a ring that wakes nobody.

On a round of `steps-few` the hook gave 62 and 65 ms, and the new measure 56 to 59 on either rack: the receiver's least share, every 50 ms or so. `tcp-dscp` stalls for 15 ms, and `tcp-careful` for 740 to 810, since it makes
its shards wait unsent. That would have failed its runs, so a rival can miss the promise but not break it.

## What it cannot see

A message that starves while another between the same hosts moves, as in `backlog`; bytes that arrive twice; and anything on separate machines, where the hook did work. The simulator still follows each message.

Nor can it see a caller's window. The first rule that we thought of ended a step's exemption once a later step had overtaken it, but a transport may let calls to a quick peer pass the queue. So a step is exempt only while an
earlier call is still open and answers keep coming. The first call to be lost has none ahead of it for long, so the check can still fail.
