# A waiting stream starts after its key is removed

Found as: an independent review, bridges-1

Users see: A Rust stream that waits for a blocked runtime can start up to 2 s after its key was removed.

## Cause

`relief.rs` passes the check of the key early. The cure is to ask `Presence::is_lost` in `Run::spawn`. 44806875 does not have this bug.

It repeated on real processes, and its control held. No fix or test has landed.
