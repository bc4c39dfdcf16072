# An earlier push replaced a later, confirmed one

Found as: storage-7, second-2

## How it showed

In three ways. A push that found its own bytes, which a later push had written, let a third that lay between the two replace them. With two servers on one folder,
a push that waited at one replaced a later one that had gone through the other. And a stalled push replaced a later one that `resume` had brought from another server.

## Cause

A push inherits what an earlier one may replace or has written. But what was adopted may be a later push's; what was written was read by name, after the draft was free;
and any other server's run was taken for a past one.

## Fix

`fence.rs` opens with what stays true. A claim that has adopted is marked, and only a claim that is later than the adoption too inherits from it. A draft says itself which
version it made, through `publish`. Two claims are ordered only if one run gave both, or gave one after it had admitted the other. Otherwise nothing is inherited.

## Test

In `crates/transfer/tests/transfers/rivals.rs`, by `cargo test -p lanebreak-transfer --test transfers rivals::`:

- `a_push_that_finds_its_own_bytes_does_not_open_the_way_for_an_earlier_one_than_their_writer`
- `a_push_does_not_take_a_later_ones_object_for_that_of_the_push_that_it_waited_for`
- `a_push_does_not_replace_a_later_one_that_began_at_another_server_and_resumed_at_its_own`

`cargo test -p lanebreak-transfer --lib fence::model` visits every history, of any length, of three pushes at two servers: 3.8 million states.
It also makes each of these mistakes on purpose, and must find it.

## Cost

A push fails as `Superseded` if it claims after a restart, and one from before the restart then both begins again and finishes before it begins.
A `Draft` of one's own that does not call `publish` makes a push fail that was waiting for its commit. A claim's first byte has two more flags.

## Review

An independent review compared the model with the server's code. The model leaves out that `Begin` reads the version before it has the draft, which the commit's own
comparison covers. It took 28 million random steps through the model with five pushes, and found no breach. Both planted bugs of the fence fail its tests.
With real processes, two servers on one folder that were killed and paused for 70 s, none of 71 confirmed pushes replaced one known to be later, and none of 106 pulls was a mix.
It checked that `fence_tests.rs` changed only in its types: the seeds, steps and assertions are the same.
