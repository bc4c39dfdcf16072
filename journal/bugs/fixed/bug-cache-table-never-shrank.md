# A cache's hash table never shrank, and took it beyond its memory

Found as: an independent review

## How it showed

After 500,000 values of one byte had made way for large ones, a cache of 128 MiB still held their table, uncounted. That grows with
`--memory`, so a large cache went beyond the 64 MiB that it may take on top.

## Cause

Each entry pays for its share of the table, and the table stayed when the entries had gone.

## Fix

A store shrinks its table when it holds fewer than half of the most entries that the table has had, if that was over 50,000.

A `MemoryStore` of transfers shrinks its table too, as objects are removed (`the_table_shrinks_as_objects_are_removed`).

## Test

`the_table_gives_back_its_memory_when_many_small_values_make_way_for_a_few_large_ones` in `crates/cache/src/server/tests.rs`:

    cargo test -p lanebreak-cache --lib gives_back

## Cost

Lookups wait while the table shrinks, as they do while it grows. Not measured.

## Review

An independent review took a cache's store three times from over 100,000 small values to a few large ones, once to a single one, against a model.
The evictions, keys and free bytes agreed after each insert, and every value after each phase. Three threads filled and emptied one
`MemoryStore` side by side: no object was lost, and its room came back. It found nothing.
