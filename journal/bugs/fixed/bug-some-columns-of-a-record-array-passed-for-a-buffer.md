# Some columns of a record array passed for a buffer, with the other columns between them

Found as: an independent review, layers-2

## How it showed

`rows[["id", "score"]]` sent the addresses of the objects in a third column. `call_into` overwrote them, and the next use of `rows` gave SIGSEGV. A hidden column of numbers was sent and overwritten too.

## Cause

NumPy describes a hidden column as padding, or not at all if it comes last. The check looked only for `O` in the format. `ctypes` hides fields too: it calls a union a byte, and leaves out a structure's inherited fields.

## Fix

For any record, `check_records` in `_buffers.py` asks the exporter's own type, behind any `memoryview`. It refuses objects, and gaps that are another column's.

Refusing every record with a gap would be simpler, but C structures with padding work today. Allowing just a compiler's padding is not enough either: of the aligned fields `i1, i1, i4`, the first and last look like a padded pair.
So the array that owns the memory decides. Only if that one is plain bytes does the compiler's rule.

## Test

`crates/python/tests/test_unfit_buffers.py`, which also has seven kinds of record that must still pass.

## Cost

One call of a Python function for each buffer of records. Other buffers pay nothing.
