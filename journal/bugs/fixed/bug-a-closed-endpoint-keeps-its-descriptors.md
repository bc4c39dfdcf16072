# A closed endpoint kept its descriptors until it was dropped

Found as: an independent review

## How it showed

After `close`, an `Endpoint` had freed its ports but still had about 15 descriptors. They went when nothing referred to it any more. A program that kept its closed endpoints could run out.

## Cause

Any thread that still has the endpoint uses its sockets, eventfds and timer without a lock. Closing one could have had that thread write to whatever took its number next, so `close` only put something inert in each socket's place.

## Fix

Each use of a descriptor counts a reference to it (`closable.rs`). `close` gives up the endpoint's own, so the descriptor is closed then, or by the last thread that was using it. A later use finds none, and sends or reads nothing.
A socket is still made inert first, so its port is free even while it is in use. Python's handler threads hold their epoll in the same way.

Having only a closed Python endpoint drop its native one was tried before. Each of its methods would have needed a second way to say `Closed`, and Rust's would have stayed as it was.

## Test

`close_frees_the_descriptors_though_the_endpoint_is_kept` in `crates/lanebreak/tests/api/lifecycle.rs`, and `test_a_closed_endpoint_keeps_no_descriptors` and `test_a_closed_server_keeps_no_descriptors_once_its_threads_have_left` in `crates/python/tests/test_process.py`.
`threads_that_call_during_a_close_touch_nothing_that_takes_its_descriptors_numbers` looks for what the fix could have broken, but its race is too narrow:
with `close` changed to free each descriptor at once, whoever holds it, it passed 40 runs of 40. `a_use_that_outlasts_the_close_reaches_its_own_descriptor_and_then_closes_it` in `crates/lanebreak/src/base/closable_tests.rs` fails then.

The two tests of closed caches, which waited 5 and 10 s for threads to end, now demand that no descriptor is left when `close` returns.
Beside busy loops, Python's then still counted one in 14 runs of 386: dropping an endpoint woke the thread that follows its key file, which read the file once more. It no longer does, and there was none in 780.

## Cost

Two atomic operations for each system call. A closed endpoint reports no `fallbacks`.

`close` does not wait for the application's threads, nor for Python's handler and stream threads. What those are using is closed as they leave it. An endpoint that is closed from one of its own threads keeps one descriptor until it is dropped, or closed from outside.

## Review

An independent review found that an endpoint with the most partitions now allocated each time its thread slept: the list of the sockets that it holds had no room for that of hellos.
It has now. `a_short_call_allocates_once_at_each_end_and_an_idle_endpoint_sleeps` failed before, on six cores.

Another closed endpoints under calls, streams and asyncio: from two threads at once, from a handler, and after a fork, while a thread took each freed number. Nothing hung, and no other file was read or written.
The tests that demand no descriptor at once did not fail in 120 runs (Python's) and 300 (Rust's) beside busy loops.

It found that an endpoint kept the waker of a Tokio task that had read its socket, and so the descriptors of that runtime after its end: three for each closed Python endpoint that had been reading a stream.
The task now takes its waker with it: `a_closed_endpoint_keeps_no_descriptors_of_a_runtime_that_has_read_for_it` failed before.
An independent review saw that too, and found no wake-up to lose: the waker goes before another task can take the place, and a new task looks for mail and packets before it sleeps.
A closed `AsyncEndpoint` that has served still refers to its event loop's one eventfd, until it is dropped.
