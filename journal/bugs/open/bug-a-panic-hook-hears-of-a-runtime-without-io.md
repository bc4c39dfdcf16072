# A panic hook hears a panic when a Tokio runtime has no I/O

Found as: the cost of [an earlier fix](../fixed/bug-a-panic-hook-is-lost-while-a-runtime-is-asked.md)

Kind: Crashes and hangs

Users see: If a Rust program has one Tokio runtime with I/O and one without, its panic hook is called once when Lanebreak is first used on the one without. Lanebreak catches the panic, but a hook that exits ends the process.

What to do: Build every runtime that uses Lanebreak with `enable_io`, as `#[tokio::main]` does.

Proof: Lanebreak needs a runtime's I/O driver to end calls on time while that runtime is busy. Tokio 1.55's stable API shows that a runtime has no driver only by panicking, and Rust calls the hook before a panic can be caught.

Other tools: Tokio's own sockets panic on such a runtime, and do not catch the panic.

## Cause

Tokio tells that a runtime has no I/O driver only by panicking. The library catches that panic, but the hook runs first. No runtime is tried in a process that has no driver at all (`io_driver.rs`).

## What was tried

Tokio 1.55's source was searched again. Its handle's `Debug` output does not show the driver, and the methods that do are private. Swapping the hook for a moment can lose the application's.

Never trying a runtime, unless `Builder::tokio_has_io` says so, was built and cures it. But every program that keeps the default then loses the relay, by which a call's end passes a runtime's backlog (P2).
`a_call_that_ends_does_not_wait_behind_all_of_the_applications_tasks` and `a_task_that_is_woken_waits_behind_fewer_requests_if_they_are_slow` both failed. That would harm ordinary programs to spare a rare one, so it was not kept.
Trying the runtime in a forked child was not built: a fork of a large process takes long, and the child can hang on any lock.

## Test

    cargo test -p lanebreak --lib though_it_has_runtimes_of_both_kinds
