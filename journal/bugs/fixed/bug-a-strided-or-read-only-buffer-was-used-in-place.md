# A strided or read-only buffer was used as if it were contiguous and writable

Found as: an independent review, layers-1

## How it showed

A column of a `pyarrow.Tensor`, `[1 5 9]`, arrived as `[1 2 3]`, and the call succeeded. A broadcast row gave SIGSEGV. `call_into` overwrote a `bytes` object behind a read-only tensor.

## Cause

`loan.rs` asked for a C-contiguous and writable export, and trusted a success. pyarrow ignores those flags, though it describes its memory truly.

## Fix

The view itself is checked: `PyBuffer_IsContiguous`, which also refuses suboffsets, and `readonly` if it is to be filled. That is the only call of `PyObject_GetBuffer`, so it covers calls, responses, streams, transfers, the cache and the connectors.

## Test

`crates/python/tests/test_unfit_buffers.py` gives such buffers to 20 places that send and 8 that fill. They come from NumPy, pyarrow, `ctypes`, and an exporter of the test's own that ignores its flags.
Without this fix and [the one for records](bug-some-columns-of-a-record-array-passed-for-a-buffer.md), 568 of the pairs were accepted.

## Cost

A loop over the dimensions for each buffer, which was not measured. The tests install pyarrow.
