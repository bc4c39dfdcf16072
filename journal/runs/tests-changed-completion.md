# Tests that changed with the completion queue

No test was deleted, and no limit, load or assertion changed.

| Test | Change | Why |
|---|---|---|
| `lanebreak/tests/wakings.rs`, all four | The thread and the event loop drain a completion queue, and no longer call a bare reader | `Reader::wait_and_read` is gone. The queue is what the bindings run |
| `api/readers.rs`, `threads_read_their_own_requests_…` | The pool drains a queue, which is closed with the endpoint | The same |
| `api/readers.rs`, `an_event_loop_reads_its_own_replies_…` | It polls its call within `Reader::relied_on` | A call counts on a reader by that scope, and not by its thread |
| `python/tests/test_transfers.py`, `test_a_push_is_cancelled_though_…` | Its stand-in's `poll` is now called `submit` | The native method was renamed |
