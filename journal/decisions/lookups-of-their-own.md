# Workers of their own for name lookups

## The problem

A read-through found that a call by name could hang for ever, against promise 2. The system's resolver takes no deadline, so each lookup used two of the endpoint's workers: one watched the clock, and queued a job for the other.
With over 512 new names at once, as when a host first calls a fleet, the watchers took every worker and none was left for their jobs. Blocking handlers could hold them all too, and then not even the watcher ran.
We had taken the pool to be large enough. No test had tried more names than it has workers.

## The choice

Lookups have a pool of their own, started on first use, and one watcher for all their deadlines (28a12c0). No other design was built.

An independent audit then resolved 700 new names within 376 ms while handlers held every worker, and 700 missing, late or silent ones all ended "not executed" within 1.906 s.
It also found two waits that the change had missed: a close did not end a call that waited for its name, and a transfer's lookup took 10 s to fail. Both are mended (a9ce325).

## What is left

Lookups that hang keep their workers. Behind 700 of them a good new name ended "not executed" at 1.9 s; behind 100 it succeeded. Names already known are unaffected.
