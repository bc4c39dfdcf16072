# The deadline guard ignores shorter timeouts, and can be 0.3 s late

Found as: runtime-7

## How it showed

While a thread was stopped in a turn, a call with a timeout of 100 ms took 1.95 s, and one that was first awaited after 1.85 s took 2.3 s.

## Cause

The guard knew only the longest timeout, and the watchdog slept for 500 ms at a time whatever fell due.

## Fix

A slot keeps its call's own deadline. The watchdog sleeps until the first call is overdue, and an earlier deadline wakes it.

## Test

`crates/lanebreak/src/lanes/express/deadlines_tests.rs`: `a_thread_that_stops_in_the_middle_of_a_turn_delays_no_shorter_timeout` and `..._no_call_that_is_awaited_late`.

    cargo test -p lanebreak --lib deadlines::

## Cost

Where the protocol is over 50 ms late, a call with a short timeout now ends "unknown" in time, though later it might have been "not executed".

## Review

An independent review checked the two tests of a thread that stops in a turn, which now take the lock directly. They assert what they did, with the same limits, and the one of the own thread still hangs without the watchdog's sweep.
It also stopped a process 60 times for 120 ms during calls of 30 ms to a dead peer. On idle cores no call that a thread or a task waited for ended "unknown" in place of "not executed". With two busy loops a core, 4 of a thread's did. Of those polled with `try_result`, 15 and 5 did. That outcome is true, only less exact.
