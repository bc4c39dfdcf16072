# A full log kept a server in C or Go from removing keys

Found as: an independent review, grpc-8 (design-24)

## How it showed

Standard error was a full pipe, and a missing key file drew a warning. Ten seconds after a good file had taken its place, the removed key still worked.

## Cause

The C library wrote straight to standard error, on whichever thread warned. Only the commands had [the queue](bug-server-died-with-its-log.md).

## Fix

The crate `lanebreak-log` has the queue, for both. Each process has its own, since a C program may fork.

## Test

`test_a_server_whose_log_is_full_still_follows_its_key_file` in `lab/languages/test_serving.py`:

    scripts/test languages

## Cost

One more thread. `lb_free` gives the log up to 50 ms, and a process that exits without it can lose its last line.
