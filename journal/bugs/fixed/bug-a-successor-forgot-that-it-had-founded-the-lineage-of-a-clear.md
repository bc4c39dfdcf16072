# A clear was forgotten though the server that saw it had its file

Found as: an independent review of the new design, cache-8

## How it showed

The list was {A, B}. B restarted without its file, and took a `clear` under {B, X}. It restarted again, with its file. Under {A, B}, A gave the cleared immutable values, against R179.

## Cause

B's new lineage counts as A's cache because B founded it and has a seat there. That B was a founder was not in its file.

## Fix

It is now. Since most servers are founders, that alone would join any two caches between which a server is moved. So [the inherited view must be later than A's list](bug-a-restarted-server-carried-one-caches-view-into-another.md).

## Test

`a_clear_by_a_new_lineage_outlasts_a_restart_of_the_server_that_saw_it` in `crates/cache/src/ownership/model_tests/successors.rs`.

## Cost

One more date in each answer to a heartbeat.
