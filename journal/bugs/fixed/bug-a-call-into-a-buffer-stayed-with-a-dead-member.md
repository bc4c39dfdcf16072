# A call into a buffer stayed with a dead member

Found as: an independent review of 0e476101, history-4

## How it showed

A declared call to `by_key(key).or_next()` read into a buffer, and its member was killed while the handler ran. 10 calls of 10 timed out, though the other member could answer. Without a buffer none did. That broke P163, and had been known with no test: in [an earlier review](bug-a-declared-call-did-not-wait-for-its-buffer.md), a member that stayed dead timed out 11 such calls in 10 kills.

## Cause

Two calls cannot share a buffer, so such a call has no second leg. And a silence moved a declared call only until its server had said that it was working, since from then on the backup was to cover it.

## Fix

A call that would have a backup but for its buffer has a *standby*. A silence of 100 ms then ends its try at any stage, and its service sends it to the next member (rule F2). A server that the bulk lane still hears is not silent.

A second leg into memory of the endpoint's own would also cover a member that is only slow. But it would take a shard's memory and a copy, which is what `call_into` is there to spare, and would have to wait for the first leg to let go of the buffer.

## Test

On 0e476101 the first fails 8 cases of 14.

    cargo nextest run -p lanebreak --test crossed leaves_a_member_that_dies
    cargo nextest run -p lanebreak-proto with_a_standby

## Cost

A member that pauses for over 100 ms loses the work that it has done for such a call. A hedged call would keep both legs.
