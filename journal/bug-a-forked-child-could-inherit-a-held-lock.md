# A child of `fork` could inherit a held lock, and hang

Found as: an independent review

Status: mended

## How it showed

A process forks while one of its threads holds one of four locks, each of which belongs to the whole process. The child makes endpoints of its own, as it may.
It hung when it closed one from an inline handler, made a Tokio handler, or first used a runtime. The tests hold the locks on purpose. By chance it has not been seen, since they are held only for moments.

## Cause

A child has its parent's locks, but not the threads that would release them. They are in `crew.rs`, `serve/spawner.rs` and `express/io_driver.rs`.

## Fix

Each process has its own, which it finds by its id and with no lock (`per_process.rs`).

## Test

`crew_tests.rs`, `serve/spawner_tests.rs` and `express/io_driver_tests.rs`, in `crates/lanebreak/src`.

    cargo test -p lanebreak --lib was_forked

## Cost

A `getpid` each time that one of them is taken, which a call does only when its thread changes runtimes. Locks in the standard library and in other crates are as they were.
