# A cache's name passed from an unseated server to another with no wait, and a reader got an old value

Found as: the cache's model, once it no longer excused clients that share a server. The excuse had been faulted by an independent review

## How it showed

In 2 of 30,000 walks with lists of names. One client still reached a server that another had unseated, and whose name led elsewhere for that other. It read a value that had just been replaced.

## Cause

Rule 5 took a vacant seat for present as soon as its name led to any server that answered. But a server that loses its seat keeps its keys.

## Fix

Changes of such a seat's keys wait for a handover, unless its last holder is known and answers, or its address has been taken. A fixed list of addresses is exempt.

## Test

`a_name_that_passes_from_an_unseated_server_to_another_gives_no_stale_hit` in `crates/cache/src/ownership/model_tests`. It was not shown on real processes.

## Cost

Stores of a member's keys wait once, for 1.25 s, when it first comes up or comes back at a new address.
