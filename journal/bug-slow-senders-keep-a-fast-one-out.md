# Senders that keep their own slow link full get a long message from a fast one refused

Found as: trying [the mended bug of two interfaces](bug-one-full-interface-holds-up-the-others.md) the other way round

Status: open

## How it showed

Sixteen callers kept a link of 100 Mbit/s to a server full with requests of 300 KB. A request of 64 MB over another, idle link was refused in 3 runs of 3.
Alone it came.

## Cause

A receiver has one pace, one cap and one measured rate for all of its senders, as if they shared one bottleneck. Here they follow the slow link. At that rate the
long message does not fit, so it is deferred, and the eight flows that get credit are all slow ones.

## What was tried

Giving the best deferred message its trial credit, however many flows go before it, changed nothing in 3 runs, and was undone. With that and the pacer
switched off, by a fixed cap of 4 MiB, the message came in 3 of 3. But the pacer is what keeps short calls from waiting behind bulk.

It needs a pace and a plan for each bottleneck, with one bound on memory for them all. That was not tried.

## Test

`senders_behind_a_full_link_do_not_hold_up_a_message_from_another` in `crates/lanebreak/tests/links/main.rs`, marked as one that may fail. As root:
`cargo test -p lanebreak --test links senders_behind`

## Cost

A needless refusal. The request is not executed.
