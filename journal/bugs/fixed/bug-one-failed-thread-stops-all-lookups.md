# One failed start of a thread stops all name lookups for good

Found as: runtime-3

## How it showed

With the limit on threads reached for 50 ms, every later lookup ended "the lookup took too long", for as long as the endpoint lived.

## Cause

The watcher of deadlines took the only worker, and its hire of another failed unseen. The lookup waited for a worker, the watcher for the lookup, and nobody hired again.

## Fix

The watcher has a thread of its own, and starts one for each lookup. It tries again every 5 ms. If the watcher itself cannot start, that one call fails and says why.

## Test

`crates/lanebreak/tests/names.rs`: `names_are_looked_up_again_once_threads_can_be_started_again`.

    cargo test -p lanebreak --test names

## Cost

A thread is started for each lookup that finds none finishing. Not measured.

## Review

An independent review read the fix and ran the first case again, which held.
