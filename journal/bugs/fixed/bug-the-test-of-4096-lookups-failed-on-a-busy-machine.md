# The test of 4,096 hanging lookups failed on a busy machine

Found as: a test that failed now and then

## How it showed

`a_good_name_does_not_wait_while_every_lookup_hangs` gave up before all of its lookups hung.

## Cause

The fault was the test's. It allowed 8 s for starting 4,096 threads, and the first lookup ended after 10 s. On three cores that takes 1.2 s, and 6.6 s beside nine busy loops.

## Fix

Its lookups never end, and it waits for as long as more of them begin. The call that it judges, and that call's timeout, are the same.

## Test

    cargo test -p lanebreak --test names every_lookup_hangs

## Cost

None.
