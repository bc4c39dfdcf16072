# A child of `fork` could inherit a held lock, and hang

Found as: an independent review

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

## Review

An independent review saw the three tests hang without the fix, and went through the statics of every crate. It found five more, which are now each process's own too, each with a test that failed before:

- Three locks of transfers, in `ping.rs`, `place.rs` and `unseen_writes.rs`. A child hung if its parent held one.
- The count of open drafts. A child counted its parent's, so it refused its own first draft unless 48 descriptors were free, and not 4.
- Python's queue of warnings. A child's first warning woke its parent's reader, which it does not have, and so was not logged until another came. That needed no bad luck.

Their tests:

    cargo test -p lanebreak-transfer --lib was_forked
    scripts/test-python -k first_warning

The lock of Python's janitor is taken only with the GIL, which `os.fork` holds.

A descendant that had the very id of the process that last used a static, as in a new PID namespace, still shared it. It also passed for the owner of that process's Python objects, and started no janitor.
Now everything that compared ids also compares a count of forks, which `pthread_atfork` keeps (`crates/udp/src/process.rs`). The C library does not hear of a bare system call, so its child is still known only by its id.
Both tests need root, and failed without the count:

    cargo test -p lanebreak --lib very_id
    scripts/test-python -k very_id

A later review saw the first of those fail without the count. It also had five threads make 2,500 children, by `posix_spawn`, `system`, `fork`, and `clone` with shared memory as in `vfork`. The parent never took itself for another process.

Another saw the four tests of transfers, and that of Python's warnings, fail with statics that processes share. It forked 286 times from Python beside four threads that pushed, pulled and streamed. Each child did all three itself, with the right bytes, and none hung.
