# After a server was forked anew, a stalled push destroyed a later one, and a pull mixed two versions

Found as: python-1

## How it showed

A parent imported the package, and forked its server again after killing it, as pre-fork supervisors do. A stalled push then replaced a later, confirmed one.
A pull from a `MemoryStore` across the restart succeeded, with the start of the old object and the rest of the new.

## Cause

Tickets came from `RandomState`, whose keys are drawn once for each thread and then counted up. So every child drew the same ones: the name of the server's run,
the version of each object in memory, and each push's hold on its draft.

## Fix

Every ticket comes from the system's generator. The crate's one counter, which orders claims, counts only within a run that such a ticket names.

## Test

`two_children_of_one_process_draw_different_tickets` in `crates/transfer/src/common/message_tests.rs`: `cargo test -p lanebreak-transfer --lib two_children`.
With real servers, both tests of `crates/python/tests/test_forked_servers.py`: `scripts/test-python -k forked_anew`.

## Cost

A system call for each `Begin`, and for each object or source in memory. Not measured.

## Review

An independent review read the fix and ran the first reproduction again, which holds. It found no hole.
