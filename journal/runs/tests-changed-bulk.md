# Tests that changed with the bulk lane's controller

[The decision](../decisions/the-bulk-controller.md) replaced the flows' windows, the ceiling and the model of the bottleneck.

| Test | Change | Reason, and successor |
|---|---|---|
| `bulk/scheduler/window_tests.rs` | Deleted | Flows have no windows. The response to loss is held by `random_loss_amid_jitter_refuses_no_pull_that_fits`, `grants_do_not_overflow_a_port_…` and `sixty_receivers_…_lose_under_a_tenth_…` |
| `bulk/scheduler/bottleneck_tests.rs` | Deleted | There is no model of the bottleneck. Successors: `control/ambient_tests.rs`, `a_little_jitter_does_not_hold_a_fast_link_down` and `shared_ports.rs` |
| The scenarios' snapshot | Renewed | Its figures moved. The promises that it checks hold |
| `long_messages_get_through_…` (three), `waiting_pages_do_not_fail_calls_behind_a_very_slow_bottleneck`, `grants_do_not_overflow_a_port_…`, `marks_do_not_keep_…`, `a_message_behind_a_lasting_backlog_…`, `several_near_senders_…` | No longer expected to fail | They hold, with their assertions unchanged |
| The planted bugs `deferred-messages-share-alike` and `prove-alone` | Rewritten | The same faults, in the new code |
