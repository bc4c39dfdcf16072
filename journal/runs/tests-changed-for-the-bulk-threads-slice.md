# Tests changed for the bulk threads' time slice

Bulk threads [no longer ask for a slice of 20 ms](../decisions/steps-share-one-core.md). Two tests knew a thread that gives way by that slice. No limit, load or seed has changed.

| Test | Change |
|---|---|
| `a_bulk_thread_stops_giving_way_only_while_its_message_is_short_of_time` | It expects the kernel's usual slice where it expected the long one. It sees the slice, and never saw the yields, which such a sender now keeps |
| `test_a_bulk_thread_that_has_a_lent_buffer_does_not_ask_to_run_last` | It skipped unless it saw the long slice, and now looks for the watchdog's short one. It demands a slice of 100 us, where any under 1 ms would do |
