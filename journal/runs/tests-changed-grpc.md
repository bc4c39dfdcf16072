# Tests that changed when the proxy's standby went

The design is in [its own entry](../decisions/grpcio-is-cured-in-its-server.md). The old tests are in commit 694d3396. Unless a row says otherwise, a successor's server has the interceptor.
`test_` and the ending `_does_not_look_complete` are left out of names.

## `crates/python/tests/test_proxies.py`

| Old | Why | Successor |
|---|---|---|
| `an_upload_that_is_cut`; `…the_death_of_proxy_out_cuts`; `…and_its_standby_cuts`\*; `…of_a_proxy_with_no_standby_cuts`\*; `…of_a_proxy_without_proc_cuts` | One process is left to die | `an_upload_that_is_cut`: four ways, and now both servers |
| `an_upload_whose_standby_dies_gets_another`; `the_signals_that_a_whole_service_is_sent…`; `the_death_of_the_standby_ends_no_upload…` | No standby. They promised a cut at the proxy's death | The same, with `kill out` |
| `an_upload_for_whose_standby_there_are_no_descriptors…`; `…a_sandbox_forbids_something…`; `a_refused_upload_is_told_what_to_do…` | Those refusals are gone. They promised that an upload which cannot be guarded is not executed, and is told why | `a_server_without_the_interceptor_is_given_no_streamed_request`, and in Rust `only_the_interceptors_own_answer_lets_requests_stream`, which checks the advice to its last word |
| `with_no_standby_uploads_pass_in_a_sandbox…` | The flag is replaced, and the proxy calls neither `exec` nor `splice` | `the_flag_lets_requests_stream…`; `an_upload_that_is_cut` |
| `an_upload_to_a_server_without_compression_that_is_cut`; `an_upload_that_finishes_is_complete`; `a_server_that_does_not_decompress…`\* | Merged | `whatever_the_servers_compression…` |
| `each_run_of_a_server_gets_uploads_in_an_encoding_that_it_has` | The question has changed | `each_run_of_a_server_is_judged_for_itself…`; `of_two_servers_that_share_a_port…` |
| `…deadline_passes_in_a_pause`; `…in_a_long_pause` | Merged | `…in_a_pause_of_the_proxy` |
| `…in_a_long_pause_of_its_server`\* | Its ten uploads had 0.7 s to begin, which a busy host missed. They have 4 s, and the pause still begins about 0.5 s before the deadline | Same name |
| `…is_told_of_little_more_time…`; `…of_no_more_time…`\* | The second implies the first | The second |
| `…the_death_of_proxy_out_cuts_in_a_message`; `…with_no_copy`\* | No copies | `…is_cut_in_a_message_to_a_paused_server`, with `kill out` |
| `messages_of_up_to_16_mib_pass…`; `a_longer_message_of_which_the_standby_gets_no_copy…` | Longer ones pass too | `messages_of_any_length_pass_a_proxy_that_may_write_no_file` |
| `…handler_begins_to_read_just_as_it_is_cut_in_a_message`\* | Its relay held up the proxy's reset while the handler read. The handlers of ten uploads are now woken as the cut is made | Same name |
| `…cut_at_the_end_of_one_of_its_servers_buffers` | It placed the false message | `test_grpc.py`: `a_cancellation_arrives_before_a_second_read_ends_wherever_an_upload_is_cut` |
| `a_ping_comes_with_a_cut…`; `a_ping_comes_with_the_reset_of_a_finished_upload…`; `a_ping_comes_with_each_cut_on_a_connection_that_calls_share`\* | No pings. They stood for a busy handler's read that overtakes a reset | The last two successors; `a_finished_upload_that_is_cut…`; `no_cut_looks_complete_on_a_connection_that_calls_share` |
| `…to_a_server_that_is_given_up…`; `…does_not_wait_for_a_server_that_denies_other_calls`; `…is_cut_in_a_message_to_a_paused_server`; `a_finished_upload_that_is_cut…` | Only the rig has changed | Same names |

\* It was an expected failure, and its successor is not.

## `crates/grpc`

| Old | Why | Successor, in `tests/proxies/c_core.rs` |
|---|---|---|
| All of `standby_tests.rs`, `kept_tests.rs`, `written_tests.rs` and `cut_tests.rs`; in `c_core_tests.rs`, those of the handover, the ping and a dropped socket | Their code is gone. They promised that no cut adds a false byte or looks like an end | `the_server_gets_end_stream_only_if_the_client_sent_it_wherever_the_upload_stops`, and the Python tests |
| `an_upload_is_cut_before_a_message_that_finds_no_room`; `…breaks_off_in_a_message_that_finds_no_room_is_cut`\*; `a_long_message_passes_whatever_room_other_calls_have_taken`\* | Streamed messages are no longer held | `requests_tests.rs`: `a_message_that_finds_no_room_is_not_held_but_can_still_be_streamed` |
| `with_no_standby_an_upload_whose_runtime_shuts_down_between_messages_is_cut`; `…within_a_message_is_cut`\*; `a_runtimes_shutdown_puts_no_cut_within_a_message` | No last write | `the_shutdown_of_the_proxys_runtime_sends_no_end_stream_and_no_false_byte`; in Python, `kill out` |
| `a_whole_request_that_is_cancelled_as_it_starts…` | Its server now answers `SETTINGS`, which the reset waits for. It also tries a message of 1 MB | Same name |
| `a_cancelled_calls_connection_stays_while…`; `…however_long_a_c_core_is_frozen` | Moved | Same names |

## The audits

The grpcio servers of `lab/audit/programs` and `lab/blackbox` have the interceptor. The black box's handler used to sleep and ask `is_active` if its requests were short. It now trusts the end, which is stricter.
The audit's handler that passes on `UNAVAILABLE` with a false outcome gave grpcio a list for a tuple, and so raised `TypeError` instead. It now sends that status.
