# Some columns of a record array passed for a buffer, with the other columns between them

Found as: an independent review, layers-2 and guards-7

## How it showed

`rows[["id", "score"]]` sent the addresses of the objects in a third column. `call_into` overwrote them, and the next use of `rows` gave SIGSEGV. A hidden column of numbers was sent and overwritten too.

## Cause

NumPy describes a hidden column as padding, or not at all if it comes last. The check looked only for `O` in the format. `ctypes` hides fields too: it calls a union a byte, and leaves out a structure's inherited fields.

## Fix

For any record, `check_records` in `_buffers.py` asks the exporter's own type, behind any `memoryview`. It refuses objects, and gaps that are another column's.

Refusing every record with a gap would be simpler, but C structures with padding work today. Allowing just a compiler's padding is not enough either: of the aligned fields `i1, i1, i4`, the first and last look like a padded pair.
So the array that owns the memory decides.

If that one is plain bytes, the first fix went by the compiler's rule after all. A review showed that it erred both ways: it filled `id, score` of `i4, i4, f8`, and would not send records that were padded to 64 bytes.
Now a type that was declared aligned passes, since a choice of columns loses its alignment. Any other type with gaps is just what a choice of columns would give, so over plain bytes it is sent, gaps and all, but not filled.

## Test

`crates/python/tests/test_unfit_buffers.py`, which also has nine kinds of record that must still pass.

## Cost

One call of a Python function for each buffer of records. Other buffers pay nothing. To fill unaligned records with gaps that are a view of bytes, a program must give those bytes.
