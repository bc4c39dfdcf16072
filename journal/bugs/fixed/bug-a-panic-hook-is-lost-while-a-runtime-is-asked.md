# A panic hook that is set just as a Tokio runtime is first used can be lost

Found as: an independent review

## How it showed

One thread set a hook while another asked about runtimes without a pause. After some hundreds of tries the hook was gone, and the earlier one was back. It has not been seen outside that test.

## Cause

Whether a runtime has I/O is found out by a caught panic, which is kept from the application's hook by swapping that hook twice (`express/io_driver.rs`). Stable Rust can only take the hook and then set one. Between the two, another thread's `set_hook` is overwritten, and its panic meets the default hook. That is a matter of instructions, once for each runtime.

## What was tried

Tokio 1.55 was searched for another way to tell, and has none that is stable. Without the swap, a hook that exits ends a program whose runtime has no I/O, which is worse. `std::panic::update_hook` would mend it, once that is stable.
No order of the two calls helps: `set_hook` destroys whichever hook is there, so a loss could be noticed but not undone.
A way to tell with no panic was tried: a runtime with I/O is woken by a write to a descriptor, which `/proc/thread-self/io` counts when another thread spawns a task. It recognised an idle runtime of one worker 100 times of 100.
It never recognised one of four workers, a current-thread one that was not running, or one whose own task asked, which is the usual case. It was not kept.
A program is safe if it sets its hook before its first call or handler on a runtime, or if it says `Builder::tokio_has_io`.

## Fix

The hook is never touched. A runtime is tried only if the process has an epoll set that is Tokio's, and the panic is caught.

## Test

`crates/lanebreak/src/base/io_driver_tests.rs`.

    cargo test -p lanebreak --lib io_driver

## Cost

A process that has runtimes both with and without I/O, and uses Lanebreak on one without, has its hook hear one panic for that runtime.
