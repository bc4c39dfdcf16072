# The memory of a burst of short messages stays with the process

Found as: an independent review, ledger-5

Kind: Restarts, failover and the rest

Users see: After tens of thousands of short messages at once, an idle process can keep as much memory as they held. It uses that again, but the system does not get it back.

## Cause

Their copies come from `malloc`. They are freed, and glibc keeps the pages.

## What was tried

Nothing was built. [Long messages have mappings of their own](../fixed/bug-an-idle-server-kept-its-small-buffers.md), but a mapping for each short one would use up the process's mappings. `malloc_trim` gives the pages back, but walks the program's whole heap with its locks held.

A C program measured that on glibc 2.36, three times each. It freed 25,000 blocks of 8,000 bytes, and then trimmed. With nothing else on the heap, `malloc_trim` took 9 to 10 ms of processor time.
Beside 2 GB of the program's own blocks, every second one free, it took 145 to 209 ms. Other threads' allocations from that arena would wait so long, which is worse than the kept memory.
One buffer for all the copies of a Python step would pass the test, but would leave responses and a server's requests as they are.

## Test

    scripts/test-python -k wide_step_of_short
