# A panic hook hears a panic when a Tokio runtime has no I/O

Found as: the cost of [an earlier fix](../fixed/bug-a-panic-hook-is-lost-while-a-runtime-is-asked.md)

Kind: Restarts, failover and the rest

Users see: If a process has Tokio runtimes with and without I/O, its panic hook hears one panic when Lanebreak is first used on one without. A hook that exits then ends the process. Build that runtime with `enable_io`.

## Cause

Tokio tells that a runtime has no I/O driver only by panicking. The library catches that panic, but the hook runs first. No runtime is tried in a process that has no driver at all (`io_driver.rs`).

## What was tried

Tokio 1.55's source was searched again. Its handle's `Debug` output does not show the driver, and the methods that do are private. Swapping the hook for a moment can lose the application's.

## Test

    cargo test -p lanebreak --lib though_it_has_runtimes_of_both_kinds
