# A pool started more than 512 workers

Found as: two chance failures of `a_request_that_runs_out_of_time_waiting_for_a_worker_is_not_executed`, on a busy machine

## How it showed

That test blocks 512 workers, and expects the next request to wait. In the one failure whose message was kept, the handler had started, and the outcome was *unknown*. A 513th worker would have just that effect.
The failure itself did not come again in 60 runs. But of 300 pools that were each given 600 jobs that block, 2 started over 512 threads.

## Cause

A worker compared the count of threads with the limit, and raised it in a second step. Several workers hire at once, so two could take the last place. 0e476101 has the same code.

## Fix

`Pool::hire` checks and takes the place in one atomic step. None of 300 pools then passed the limit.

## Test

It fails without the fix.

    cargo nextest run -p lanebreak --lib only_one_of_two_hires

## Cost

None.
