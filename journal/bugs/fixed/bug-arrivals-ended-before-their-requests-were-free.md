# In Python, arrivals that another thread closed ended before their requests were free

Found as: an independent review

## How it showed

One thread waited in `arrivals`, and another closed it. The first got `CutShort` while the lanes still had its requests' buffers, in 59 of 600 tries (P10, P88).
A request that it then overwrote could have been sent as a mix, though none of 515 was.

## Cause

Only the first to close a source waited for its buffers. The reader closes it too, found nothing left, and went on at once.

## Fix

Everybody who closes a source waits for its buffers.

## Test

    scripts/test-python -k another_thread_closes

## Cost

None.

## Review

An independent review saw the test fail without the fix, and by reading found no deadlock. A second closer may hold the GIL while it waits for the first, but that one waits only for the lanes, which never take the GIL.
No lock is held while an export ends or `on_return` runs, and the wait runs no handler of a signal.
