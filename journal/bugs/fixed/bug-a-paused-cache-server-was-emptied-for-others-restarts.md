# A paused cache server was emptied for others' restarts, or by a client that woke

Found as: an independent review of 0e476101, kv-3, history-10 and history-11

## How it showed

C was paused for 0.3 s while another server restarted twice, or 19 restarted once. C then had 0 of its 40 values. A client that had been paused between two such restarts did the same to C when it woke, long after.

## Cause

Each restart made a new view. One that seated a process which had come and gone was a gap in the news, and so were 17 unheard views. A gap cleared the server as it was told.

## Fix

[Dated facts](../../decisions/a-caches-past-is-dated-facts.md). While the list stays there is one view, and no fact. The report's lead that a client which cannot reach a server makes a view every second went with it: silence changes no view.

## Test

`no_fault_costs_a_value_while_the_list_stays_and_a_client_runs` and `no_fault_costs_a_value_while_a_fixed_list_stays_and_servers_leave_their_files` in the model. The first form, in 512ffc19, lost values in 27% to 56% of its histories under the old rules.

## Cost

The decision has it.
