# An array that changed during a transfer arrived as a mix of two versions

Found as: an independent review

## How it showed

A timer filled an array of ones with twos during a `push`, or during a pull from the `MemoryStore` that held the array. Both succeeded, with ones and twos.

## Cause

A source in memory was taken to be immutable, as Rust's `Bytes` is. Python's buffers are lent to it with no copy.

## Fix

A Python buffer of over 8 KiB is marked as one that may change, [unless its memory is immutable](../../decisions/which-buffers-are-copied.md#what-counts-as-immutable). It then gets the check that files without a lease had already:
after the last piece, both ends hash everything again. If the hashes agree, the source held those bytes all at once. Otherwise a push fails as `ObjectChanged` and replaces nothing, and a pull fetches the pieces that differ and checks again. One of an array that never rested failed as `ObjectChanged` after 30 seconds.
The offer had a flag for this, so the wire is unchanged.

A resumed transfer needs nothing more. It compares whatever its draft holds with the source, and the same last check covers those pieces too.

A copy was the other option. It would double the memory of a model, and the copy itself could be torn by a thread that has released the GIL.

No reader can tell a finished update from one that rests half way. If a trainer changes one layer and stays there for the rest of the transfer, that state of the array is what arrives.
A piece that changes, and changes back between its two readings, goes unseen too.

### The version that was handed over

That check gives one version, but not always the one that was handed over. Three tasks that each pushed an array, which was refilled between them, all stored its last contents, since a coroutine begins only when its loop gets to it.
Any push also took a change to the part that it had not yet sent. So `push` hashes such an array as it is handed over, with XXH3 in blocks of 16 KiB, and the last check also compares each piece with those hashes. A short buffer is copied then.
An event loop waits for that reading. It cannot be left to another thread, since the next line may write to the array. `push` takes `Lent(array)` to skip it.

## Test

`crates/python/tests/test_changing_arrays.py`.

## Cost

One more pass of hashing at each end. For 16 MB on loopback, in three runs on a busy machine (`python crates/python/bench/copies.py`):

| | From `bytes`, which is not checked | From an array |
|---|---|---|
| Push | 12.1 to 15.3 ms | 19.7 to 28.5 ms |
| Pull | 6.7 to 8.9 ms | 12.9 to 18.0 ms |

At 64 KB it is one more round trip, up to 0.3 ms. A buffer of up to 8 KiB was copied already, and costs no more.
