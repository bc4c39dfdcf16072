# A second try kept the first one's head

Found as: an independent review of 0e476101, lane-1

## How it showed

A declared call through a service read into a buffer. Its member was killed amid 800 KB of `A`, and the successor answered with 1.5 MB of `B`. The call succeeded with 64 `A` and then `B`s, 5 times of 5.
The review also saw it with two responses of 60 KB, after three earlier calls, in 3 of 138 tries. It did not trace that case.

## Cause

A caller's buffer runs the application's code, so bytes that arrive under a lock were kept *aside*, and copied in by the waiter. That store belonged to the buffer, and so outlived a try. The fault took three things:

1. The buffer had not been made plain for a page. That holds for a method's first long response, and for a buffer that does not give all its runs.
2. The first head was written under a lock. A thread does that in the bulk thread's stead for a lone message of up to 1.1 MB, if the bulk thread sleeps.
3. The second head was written by the bulk thread itself, and so did not replace the store.

The case of equal lengths has the same cause. A caller learns nothing from the response to a *long* request, so for such a method 1 can hold however many calls came before. And the bulk thread, which has just sent that request again, may still be awake for the second head.
On 0e476101, with two responses of 60 KB on a link of 6 Mbit/s:

| The three earlier calls, and the request | Wrong, of 120 |
|---|---|
| The same method, 1 byte | 0 |
| Another method, 1 byte | 0 |
| The same method, 20 KB | 6 |

The mended code has none wrong in the last row. The review did not record its requests' length, so that they were long is an inference.

## Fix

[One `Loan` owns the buffer](../../decisions/a-loan-has-one-owner.md), and each try borrows it with nothing else. Within a try, what was kept aside is copied in before any later write.

That also mends a fault that the review had only suspected. A response that came whole just as its try was given up took the buffer to the call's slot, and the next try waited for it until the deadline.

## Test

On 0e476101 the first fails 5 cases of 30, each with 64 wrong bytes. The others force each order, and need the new types.

    cargo nextest run -p lanebreak --test crossed a_second_try_has_no_byte
    cargo nextest run -p lanebreak --lib memory::loan

## Cost

One more allocation for each call into a buffer.
