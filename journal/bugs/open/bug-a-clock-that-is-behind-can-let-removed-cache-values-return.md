# A clock that is behind can let removed cache values return

Found as: what is left of an independent review of the new design, cache-3 and cache-14, by the developer's reading

Kind: Wrong answers

Users see: A cache can give a value that was replaced, deleted or cleared, if its hosts' clocks differ by more than the time between the store and the change. The change must be made while the value's server is silent and out of the list, at servers whose clocks are behind and that have not heard its time, as after a restart without their files. Those must then catch up, and have their list edited, before that server is back.

## How it showed

In the model: A is a minute ahead, and holds values. B restarts with nothing. With A silent, the list goes {A, B}, {B}, and B takes a `clear`. X, which is also ahead, joins. When A is back, it gives the cleared values.

## Cause

B notes that A has missed a clear, by its own clock. A client [moves such a date up](../../decisions/a-caches-past-is-dated-facts.md#clocks) by as much as B's clock has jumped since B took its view. But B took another view after the jump, so nobody knows of that any more.

## What was tried

[The histories without that last edit](../fixed/bug-a-clock-that-was-ahead-brought-back-a-caches-old-values.md) are mended, and so are those in which B never knew of A.
To move all of a view's dates at a jump would void good values whenever a host that is ahead joins. A cure needs each fact to say which clock dated it. That was not built.

## Test

`so_does_a_clear_that_was_noted_for_the_silent_server` in `crates/cache/src/ownership/model_tests/successors.rs`. Outside the mark, a second clear must hold.
