# A cache's server lost all its values when a silent one returned

Found as: an independent review of 0e476101, kv-2 and history-9. [The audit of 0.2](../../runs/the-audit-of-version-0.2.md#what-was-broken) had seen it once

## How it showed

B was paused or muted while A restarted or joined. Stores on A succeeded. When B was heard again, A had 0 of 40 values, immutable ones included.

## Cause

B's old view was news to A, and did not seat A's process. News had no date, so it voided everything up to the moment of its delivery.

## Fix

[Dated facts](../../decisions/a-caches-past-is-dated-facts.md). After a restart B's view is the same as A's. After a join it says that A's keys were elsewhere until B was last in use, which is before A's first value.

## Test

`no_fault_costs_a_value_while_the_list_stays_and_a_client_runs` and `no_fault_and_no_edit_costs_an_immutable_value` in the model, and `a_server_that_joins_while_another_is_silent_keeps_its_values_when_that_returns`.

## Cost

The decision has it.
