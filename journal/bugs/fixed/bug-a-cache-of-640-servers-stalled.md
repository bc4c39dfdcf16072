# A cache of 640 servers stalled

Found as: an independent review of 0e476101, kv-8

## How it showed

At most one of five stores ended in 45 s, and the client computed for nearly all of that. The guide allows 4,096 servers.

## Cause

Each pass compared every pair of servers, walking whole views, and sent each server a list of all.

## Fix

[Dated facts](../../decisions/a-caches-past-is-dated-facts.md#work). Servers are compared by a digest, each different view is fetched and judged once, and a server is sent only what has changed.

## Test

`the_work_of_a_restart_or_an_edit_grows_no_faster_than_the_servers` in the model, which counts calls, bytes and comparisons. The five stores now take 2 s.

## Cost

None.
