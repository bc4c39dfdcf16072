# A pull of an array gave contents that the array never had, or half of an update

Found as: an independent review of 0e476101, suspects-3 and suspects-16

## How it showed

An array in a `MemoryStore` had one mark, which moved between its ends. A quarter of the pulls had two. Another was updated layer by layer, and 42% of the pulls had layers of two steps.

## Cause

A pull compared each piece with a later reading, and fetched what differed until the two agreed. Nothing said which state was a version.

## Fix

`insert` hashes the array, as `push` does, and the store vouches for only those bytes. Otherwise the pull fails at once as `Changed`.

The check that `push` had was not enough. It read a piece once for its hash and again for the comparison, and a mark that came and went between the two passed. Both now use one copy of each 16 KiB.

## Test

`test_a_pull_of_an_array_that_has_changed_fails_until_that_is_inserted_again`, in `crates/python/tests/test_changing_arrays.py`.

## Cost

`insert` reads an array once, and keeps 16 bytes for each 16 KiB. A program that updates an array in place must insert it again.
