# Tests that changed with [the mends of shut windows](../decisions/windows-that-stay-shut.md)

| Test | Change | Reason |
|---|---|---|
| `a_path_that_reorders_reopens_its_window_unless_priorities_may_explain_that` | Replaced by `a_path_that_holds_many_packets_reopens_its_window_and_one_that_holds_few_does_not`, and in the simulator by `an_overload_of_large_requests_beside_small_ones_is_shed` | The controller no longer knows of priorities. The session judges each echo by its stamp |
| `frames_come_back_as_they_were_written` | A wait of over 32,768 us is drawn as a multiple of 64, up to 2.1 s | The wire's unit there |
| `no_call_is_overtaken_for_half_a_second_while_a_server_catches_up` | No longer an expected failure, and has three more loads | Mended |
| `a_few_held_packets_leave_few_calls_of_an_overload_unknown` | No longer an expected failure, and also runs after two seconds of calm | Mended |
| `calls_get_through_beside_a_neighbour_amid_jitter_on_any_draw` | No longer an expected failure | Mended |
| `short_calls_beside_long_requests_that_have_no_time_to_wait_are_served` | No longer an expected failure | Mended |
