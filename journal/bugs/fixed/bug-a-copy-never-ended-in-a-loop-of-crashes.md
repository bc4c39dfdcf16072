# A copy never ended if its server was in a loop of crashes

Found as: an independent review, keeper-12

## How it showed

A server was killed 0.7 s after each start. `cp -r --wait 10` still ran after 103 s, with no byte (Q87).

## Cause

Attempts were counted for each run, and `cp` resumes for as long as its server is heard in between. A folder's pull that waited for a survey counted no restart at all.

## Fix

Outages that end are counted by the same rule as restarts (`attempts.rs`). After 16 of them and 30 s without progress, a transfer ends as `Restarting`. A restart during a survey is an attempt too.
One outage may still last for any time.

## Test

These failed without the fix:

- `a_push_that_is_resumed_after_each_of_many_crashes_ends_if_it_gets_no_further`, in `crates/transfer/tests/transfers/restarts.rs`
- `a_pull_ends_if_its_server_always_restarts_before_its_survey_has_ended`, in `crates/transfer/tests/folders/outages.rs`

## Cost

A path that is cut 16 times before a transfer gets any further ends it too.
