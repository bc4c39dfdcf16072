# In Python, a second reader could pass an item that was then lost, and find the stream complete

Found as: an independent review

## How it showed

A task waited in `anext(items)`. The program cancelled it, and at once read on. If the item had arrived in the loop's last turn, it was lost: the program got the later items and then a clean end (P46, P47, P93).
If an error had arrived instead, a second reader got a clean end even with no cancellation. `arrivals` is read by the same code.

## Cause

A source lets one reader wait at a time, and a wait that fails or is given up closes it. But the wait ended when its item arrived, and the source was closed only when the task ran again. A reader could come between the two.

## Fix

A wait lasts until Python has its item. One that ends in any other way marks the source as cut, under the lock that admits the next reader.

## Test

`scripts/test-python -k overtakes_a_wait`

## Cost

A second reader is told that another is waiting for one more turn of the loop.

## Review

An independent review undid the fix, and both cases of the test failed. It then had three tasks read each of 2,000 streams, and cancelled one at a random moment in three quarters of them. Three threads read each of 300 more.
No stream ended cleanly without all its items, and none was cut unless a task had been cancelled. Without the fix the tasks also got items out of order.
