# The C library's test reported the memory of an ending thread

Found as: a run of the tests on crowded cores

## How it showed

Once, LeakSanitizer reported 300 bytes that belong to a key file's thread. It did not recur in 600 shortened runs.

## Cause

Not confirmed. The test frees an endpoint as it exits, and that thread ends by itself. The sanitizer forgets a thread before the thread has freed its own memory.

## Fix

The test's last act is to wait until its other threads sleep or have gone. A true leak is still reported.

## Test

    scripts/test languages

## Cost

None.
