# A forged welcome to `0.0.0.0` made a caller ask for untied ones

Found as: an independent review

## How it showed

A caller is bound to a wildcard. An outsider on its link sees a hello, and sends a welcome with that nonce and no valid MAC to `0.0.0.0`.
The caller's next hellos, to any server, ask for a welcome that holds at any address (rule S8). The outsider then [passes for a router](../open/bug-an-outsider-passes-for-a-router.md) with any lead.

## Cause

The protocol takes a destination of `0.0.0.0` to mean that the kernel tells none. The library passed on one that the kernel had told.

## Fix

The library drops a packet that was really sent to the wildcard. To verify the welcome first would not do: the outsider could copy a true one that is not tied.

## Test

`a_forged_welcome_to_the_wildcard_does_not_make_a_caller_ask_for_untied_ones`, in `crates/lanebreak/tests/api/addresses.rs`. It needs root, for a raw socket in a network of its own.

    cargo test -p lanebreak --test api forged_welcome

## Cost

None.

## Review

An independent review saw the test fail without the fix, and pass twenty times with it, beside busy loops. By its reading `::` and `::ffff:0.0.0.0` are dropped too.
