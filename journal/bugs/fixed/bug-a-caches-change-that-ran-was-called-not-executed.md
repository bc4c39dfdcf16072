# A store or delete that a cache had run was called "not executed"

Found as: an independent review

## How it showed

A server restarted while it ran a store, a delete or a clear. The client's error said *not executed*.

## Cause

The client repeats a call whose session was lost, and gave the second call's error. That call had indeed been refused, but the first had run.

## Fix

If the second call is not executed, such a change gives the first call's error, which is *unknown*. So does each key that a second delete does not find.

## Test

In `crates/cache/tests/cache.rs`:

    cargo test -p lanebreak-cache --test cache -- ran_before_a_restart does_not_deny

## Cost

That one error does not name the refusal, such as a drain or a wrong key. The next call's does.
A client cannot tell whether a lost call ran. So if its first call after a restart is a delete, each key that has no value gets that error too, once. Python logs it, and gives `False` as for any key that fails.

## Review

An independent review found that a delete whose second call succeeded said that the key had had no value, though the first had removed it. That takes a cache that outlives the session, as when one `Server` is bound again. The second test failed for it.

Another undid that fix, and the test failed. It then lost the first call of a delete of three keys, two of them stored, before and after it had run, with the same cache and with a new one. Each key was truly "found" or *unknown*, and the next delete gave no error.
