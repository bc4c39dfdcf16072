# One push killed a server that had a limit on the size of files

Found as: an independent review, ops-15

## How it showed

Under `ulimit -f`, a larger file or folder ended the server by SIGXFSZ.

## Cause

Nothing checked the length.

## Fix

A draft is refused as it is opened, and so is a copy of an old file. The signal's handling is left to the program.

## Test

In `crates/transfer/tests/transfers/operators.rs`:

- `a_file_beyond_the_limit_on_lengths_is_refused_and_kills_nobody`

Each was seen to fail without the fix.

## Cost

None.
