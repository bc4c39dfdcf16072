# A second store silently hid the first

Found as: an independent review, as a new user

## How it showed

`serve_folder` after `serve_memory` raised nothing. From then on, pulls of the objects in memory failed as not found.

## Cause

A store is a set of handlers, and a second handler for a method took the place of the first.

## Fix

`EndpointExt::serve` returns an error if the endpoint has a store, and Python raises `SetupError`. Rust's `replace_store` swaps stores by name, which the tests use for a quick restart.
A builder that is given two handlers for one method, and so one with two stores, fails at `bind`.

Serving both stores at once was not built: a push would have no way to say which it means.

| Other registration | A second one |
|---|---|
| `Builder::handle`, Python's `handlers` with a name and its number, two cache servers on one builder | Now fails at `bind` |
| C's setting `serve` | Means the same as the first |
| `Endpoint::handle`, in Rust and Python | Replaces the handler "from now on", which is how a running server changes one. Kept |
| `Builder::handle_others` | Replaces the fallback, as any setting does. Kept, and now documented |
| `on_slow_step`, `call_as`, `set_keys`, `lb_watch`, `MemoryStore::insert` | Documented to replace. Kept |

## Test

`a_second_store_is_refused_unless_it_is_to_replace_the_first` in `crates/transfer/tests/transfers/cancels.rs`, `a_builder_refuses_two_handlers_for_one_method` in `crates/lanebreak/tests/api/handlers.rs`,
and `test_a_second_store_is_refused_and_the_first_stays` in `crates/python/tests/test_transfers.py`.

## Cost

None for a call. A program that swapped stores must call `replace_store` in Rust, or open another endpoint in Python.
