# A closed endpoint keeps its descriptors until it is dropped

Found as: an independent review

Status: open

## How it showed

After `close`, a Python `Endpoint` has freed its ports but still has about 15 descriptors. They go when nothing refers to it any more. A program that keeps its closed endpoints can run out.

## Cause

Other threads and event loops may still wait on those descriptors, so `close` only puts something inert in each socket's place.

## Why it is open

They are ten sockets, five eventfds and a timer, and an epoll if it serves. Their numbers are used without a lock by any thread that still has the endpoint, so closing them could have it write to whatever took the number next.

[The cache's fix](bug-a-closed-cache-kept-its-descriptors.md) was tried by hand: once a closed Python endpoint drops both its native endpoint and its transfers, all of them go. But then none of its methods works.
Each call, step, stream and transfer gets its `Closed` from the closed lanes, in its own form, and the address, metrics and suspects are read there too. All those would need a second way for a closed endpoint,
and each call a lock to choose. That is too much for this bug, and would leave Rust's `Endpoint` as it is. Drop an endpoint once it is closed.

## Test

`test_a_closed_endpoint_keeps_no_descriptors` in `crates/python/tests/test_process.py` is expected to fail while the endpoint is kept, and passes once it is dropped.
