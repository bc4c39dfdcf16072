# Pages wait for long at a caller that is behind, or are not held back at all

Found as: what [backpressure on pulls](../../decisions/backpressure-on-pulls.md) left of [the collapse](../fixed/bug-a-backlog-of-pages-feeds-itself.md)

Kind: Waits of over 500 ms, and queues

Users see: A caller that lacks the cores for a lasting flood of pages keeps some unsent for over 500 ms. Thousands can fail instead if they are pushed, or if their method also gives short responses and they have no buffer of the caller's.

## How it showed

In the simulator a busy host with one core pulls more pages of 20 KB than it can take, for 3 s. None fails, but the last wait for over 500 ms before they leave. With a short response to the same method every millisecond, thousands fail. Pushed at three times a rate that it carries, only 23,058 calls finish, for 47,000.

The wait is worse than in the first release where that did not collapse. Of four simulated bursts of 4,000 pages of 100 KB, one page now goes 710 ms without a byte, for 328 ms then. The slowest still ends sooner: in 0.8 s, for 1.1.

## Cause

A host can give every waiting message a byte each 500 ms only by work that grows with its backlog, and that work made it collapse. TCP's waiting calls get no byte either.

A caller knows a pull only by its buffer, or by its method's latest responses. So a method that has lately had a short response is not held back, and the first short call of one that has not may wait behind its pages. A caller that pushes cannot see that its server is behind, and so holds nothing back.

## Test

`no_page_waits_half_a_second_at_a_caller_that_is_behind`, `a_server_that_cannot_carry_the_pages_pushed_to_it_finishes_as_many_as_before` and `a_flood_of_pages_fails_no_call_if_their_method_has_short_responses_too`, in `lab/sim/tests/sim/pages.rs`, are expected failures.

    cargo test -p lanebreak-sim --test sim pages::
