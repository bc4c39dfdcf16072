# A page left zeros in a program's own buffer

Found as: an independent review of 0e476101, lane-6

## How it showed

A Rust program called into a `ReceiveBuffer` of two runs that left `runs` to its default. The call joined a bundle that had credit for a page, and was waiting for its server to return. It succeeded with 2,542 zeros from byte 20,000 on, 10 times of 10.

## Cause

A page is written under a partition's lock, so its buffer must be plain. That was asked when the bundle got its credit, and a call could join afterwards.
Its page was then kept aside, with zeros for what had only been prefetched. The bulk lane took over and wrote the true bytes, and the waiter copied the store over them.

## Fix

Whether a call takes pages is part of what calls must share to be in one bundle, so the order no longer matters. Also, [what is kept aside](bug-a-second-try-kept-the-first-ones-head.md) never covers a later write.

## Test

It fails on 0e476101.

    cargo nextest run -p lanebreak-proto no_page_is_written_to_a_buffer_that_is_not_plain

## Cost

None. A plain buffer no longer loses its page by sharing a bundle with another kind.
