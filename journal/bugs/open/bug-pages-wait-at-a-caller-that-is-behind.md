# Pages wait for long at a caller that is behind

Found as: what [backpressure on pulls](../../decisions/backpressure-on-pulls.md) left of [the collapse](../fixed/bug-a-backlog-of-pages-feeds-itself.md)

Kind: Waits of over 500 ms, and queues

Users see: A caller that lacks the cores for a lasting flood of pages keeps some unsent for over 500 ms, and so does one that pushes them to such a server.

## How it showed

In the simulator a busy host with one core pulls more pages of 20 KB than it can take, for 3 s. None fails, but the last wait for over 500 ms before they leave. With a short response to the same method every millisecond, thousands fail. Pushed at three times a rate that it carries, only 23,058 calls finished, for 47,000. [That part is mended](../../decisions/backpressure-on-pushes.md), and pushes now wait as pulls do: for up to 1.4 s in one load that fails no call. The simulator's `longest_stall_ms` does not count a push's wait.

The wait is worse than in the first release where that did not collapse. Of four simulated bursts of 4,000 pages of 100 KB, one page now goes 710 ms without a byte, for 328 ms then. The slowest still ends sooner: in 0.8 s, for 1.1.

## Cause

A host can give every waiting message a byte each 500 ms only by work that grows with its backlog, and that work made it collapse. TCP's waiting calls get no byte either.

A caller knows a pull only by its buffer, or by its method's latest responses. So while it holds pulls back, the short calls of a method that also has long responses wait with its pages. They were once let through, and thousands of that method's pulls then failed.

## Test

`no_page_waits_half_a_second_at_a_caller_that_is_behind`, in `lab/sim/tests/sim/pages.rs`, is an expected failure.

    cargo test -p lanebreak-sim --test sim pages::

## A later attempt

A method with responses of both kinds was made to count as a pull while its caller has over 4,096 calls open. The test's flood then failed no call, for 30,904. That method's short calls would wait behind its pages, which was not measured.
The other test's stall stayed at 1,172 ms. Such a method now counts as a pull whenever pulls are held, and `a_flood_of_pages_fails_no_call_if_their_method_has_short_responses_too` passes.
