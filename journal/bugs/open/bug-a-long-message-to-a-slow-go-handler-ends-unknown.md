# A long one-way message to a slow Go handler ends unknown

Found as: an independent review of the fix for history-1

Kind: Calls that fail though their load fits

Users see: A one-way message to a Go handler that runs for long is confirmed only after 50 ms and 4 ms for each megabyte. So one of 200 MB that takes over a second to arrive ends *unknown*, though its handler has started. The same holds for a C program with the setting `jobs`.

## Cause

Go copies a request after `lb_start`, and cannot tell the library when that is done. So the library allows for the slowest copy (`lanes/serve/receipt.rs`).

## What was tried

[The other languages](../fixed/bug-a-long-message-waited-for-a-copy-that-nobody-made.md) no longer get that time. The failure was seen with a Python handler before that, and Go's is by reading and by the test.
A cure needs a new function of the C library, by which Go reads a job's body before it starts it, or says that its copy is done. It was not built.

## Test

    cargo test -p lanebreak --test api once_its_binding_has_copied
