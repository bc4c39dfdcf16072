# While 4,096 different names hang in the resolver, a call by a new name fails

Found as: an independent review

Kind: Calls that fail though their load fits

Users see: While 4,096 different names hang in the resolver, a call by a new name ends *not executed*.

## How it showed

With 4,096 lookups hanging for 10 s, a call by a name that resolves at once ended "not executed": the lookup took too long. Names that had resolved before are not affected, since they have 4,096 more threads to themselves.

## Cause

Rust cannot interrupt the system's resolver, so each lookup holds a thread, and those are bounded (`names/lookups.rs`).

## What was tried

The bound was raised from 512, and lookups that nobody waits for no longer start. Any bound leaves this case. A resolver of our own would remove it, but would not follow the host's configuration.

Two ways to take a thread back were tried in a C program, on glibc 2.36 with a name server that never answers:

- `getaddrinfo_a` is worse. `gai_cancel` stopped none of 20 running lookups, and behind 100 that hung, `localhost` had not resolved after 2 s.
- `pthread_cancel` stopped all of 600, and neither descriptors nor the heap grew from round to round. So the oldest lookup could make way for a new one. But it unwinds the thread by force, which Rust does not allow
  through its own frames, so the thread would have to be written in C. It would also trust every NSS module of the host to release its locks when cancelled. If one did not, all lookups of the process would hang for good,
  which is worse than this bug. It was not built into the library.

A process can be killed safely, so lookups by `getent ahosts` were tried in a script, against the same server. Behind 600 that hung, `localhost` resolved in 5 ms. Each took 135 kB, and all were gone 27 ms after they were killed.
But `getent` ends with the same status for an outage as for a name that does not exist, and only the first may leave a name its last address. Small images lack it, and the library would start processes inside its
application's, which a sandbox may punish and a handler of `SIGCHLD` would see. That is too much for this case, so it was not built in either.

## Test

`crates/lanebreak/tests/names.rs`. It is an expected failure, and needs a host that allows 4,096 threads.

    cargo test -p lanebreak --test names every_lookup_hangs

## Cost

None.
