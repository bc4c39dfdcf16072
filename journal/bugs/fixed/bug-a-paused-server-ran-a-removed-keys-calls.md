# A server that woke from a pause ran calls of a removed key

Found as: an independent review, record-3

## How it showed

A key was removed while its server was stopped for 2.7 s. In the 100 ms after it woke, 356 calls of that key ran.

## Cause

The lanes served with the old keys while the file was read again and settled.

## Fix

A request is given to its handler only within a second of a reading of the file. Otherwise it is held until the next (`serve/key_hold.rs`). If that takes over 450 ms the file counts as unusable, and nothing more is held until a reading returns.
Heartbeats start no handler, and are not held.

## What else was considered

Refusing such requests would fail calls after every pause. Blocking the thread that reads would hold up a runtime whose calls are due just then.

## Test

    scripts/test-python -k wakes_from_a_pause

## Cost

One atomic load for each request. After a pause of over 0.75 s, calls wait for one reading, or for 100 ms if the file has changed. If reading it hangs, they wait for 450 ms, once.

## Review

An independent review found two faults in that design, which 21f67886 has.

- **guards-3.** A file that took 0.7 s to open stalled all calls for 0.45 s in every second, since a reading was dated from its start. The time that a reading takes now does not count, so only a pause makes keys stale.
- **guards-4.** A request that already waited for a handler's thread had passed the hold, and started after the pause.

So the hold and its thread are gone. `Access::is_expelled` itself waits for the reading (`roles/freshness.rs`), and every start asks it. That does block the thread that would start the call: for 100 ms if the file changed during the pause, and otherwise for one reading.
A pause that begins within the microseconds of a reading is taken for a slow file.

    cargo test -p lanebreak --test api a_file_that_hangs
    scripts/test-python -k waited_through_a_pause
