# The retry budget held back retries that were being answered

Found as: an independent review, mixed-7 and mixed-14

## How it showed

400 servers crashed and were back in 0.7 s. Nearly half of a step ended "unknown" (mixed-7). With a wrong key, a step to 36 servers took 1.84 s to say so (mixed-14).

## Cause

The budget gives 100 retries a second, and only answers refill it sooner. A retry that found a successor earned a tenth of its cost, and one that drew a reject earned nothing.

## Fix

A successor's welcome earns two tokens, if the lost session had calls and over 32 peers are silent. Without that last condition, the simulated load `mixed-storms:18` lost four calls between healthy hosts. A reset earns none, since anyone can forge one. The first eight rejected hellos of a handshake earn their tokens back, each once (rule R5).
That alone did not mend the wrong key: a call ended only at a further reject after its 250 ms. Now its own timer ends it.

## Test

`a_step_finds_the_successors_of_hundreds_of_servers` and `a_wrong_key_is_reported_as_soon_for_a_wide_step`, in `crates/proto/src/tests/returns.rs`, failed before the fix.

## Cost

Whoever can see a hello and forge its reject can have eight hellos sent for free.
