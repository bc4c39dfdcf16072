# Tests that changed when `may_fail` was retired

`may_fail` ran a test and only reported its result. The old tests are in commit 694d3396. Each keeps its name and its assertion.

| Test | Now | What else changed, and why |
|---|---|---|
| `a_handler_is_not_told_of_the_time_that_its_request_spent…` | expected failure | It no longer skips itself if the handler never runs. It is 200 ms off, where 1 ms is allowed |
| `a_drain_outlasts_an_answer_that_is_lost_for_a_while` | expected failure | Its control is outside the mark, and so must pass |
| `a_good_name_does_not_wait_while_every_lookup_hangs` | expected failure | Its set-up is outside the mark, so the host must allow 4,096 threads |
| `a_long_call_may_begin_by_blocking_its_runtimes_only_thread` | expected failure | Nothing |
| `handlers_that_stop_reading_hold_up_no_call_that_shares_their_connection` | expected failure | It slept 500 ms while its uploads filled the windows. On busy cores the bug then hid in 3 runs of 3. It now waits until they have stood still for 500 ms, and the bug showed in 4 of 4. `…hold_up_no_other_call` shares that wait |
| `streams_that_are_opened_faster_than_their_thread_can_serve_them…` | expected failure | Its thread spends 150 us more on each stream. Without that the bug showed in 1 run of 4 on idle cores, so the test could be neither ordinary nor expected. With it, 10,400 to 10,700 of 16,000 streams ended in 4 runs of 4 |
| `a_hook_that_is_set_while_a_runtime_is_asked_stays` | expected failure | It has 50,000 rounds for 5,000, and stops at the first loss. In 40 runs that came in rounds 4 to 2,907, about 900 on average. It is still a race, which needs two cores |
| The case `a_crowd_puts_half_of_a_slow_link_to_use` | expected failure | Nothing. It moved 11.3 to 14.9 MB in six runs, and asks for 17.5. `side_by_side` has no open cases any more |
| `senders_behind_a_full_link_do_not_hold_up_a_message_from_another` | ordinary | Nothing. It passed 16 runs of 16 on two or four cores of its own. The simulator's tests keep its bug open |
| `a_paused_caller_that_wakes_as_jitter_begins_sheds_no_call_on_any_seed` | expected failure | Nothing. Its one seed fails about 9,500 calls of 14,000 |
| `jitter_hides_an_overflowing_port_on_no_seed` | ordinary | Nothing. Its one seed no longer shows the bug, which other tests keep open |

Python's `xfail` is now strict by default. The uses of `may_fail` in `c_core_tests.rs` and `maps.rs`, and the non-strict marks, went with the fixes of their bugs.

**Still `may_fail`**, since the code that they test is being replaced: `healing.rs` (one) and `lab/cli/tests/lab/processes.rs` (two). `may_fail` and its own test go with the last of them.

## Tests that quote a text

| Test | Change |
|---|---|
| `the_guide_quotes_the_programs` | It passes over the guide's new lines of Python, and still wants exactly the two of Rust |
| `test_other_mistakes_say_what_to_do` | It expects the new advice, "bind 0.0.0.0:0 or [::]" |
