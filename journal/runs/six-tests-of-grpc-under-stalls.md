# Six tests of Go and gRPC under stalls

A review of 0e476101 named these as tests that could fail by chance, five by reading and one from a single failure. Each ran under `scripts/stall` on four shared cores: first as it is, and then with `--share 0.6 --longest-ms 400`. None failed, so no cause was found, and none was changed.

| Test | Runs | With the heavier stalls |
|---|---|---|
| `TestAHandlerDoesNotBeginAfterItsDeadlineWhileTheCollectorHoldsItUp` | 10 | 8 |
| `TestAGracefulStopDoesNotWaitForAClientThatLeftBetweenTwoCalls` | 20 | 8 |
| `TestASlowMethodsBackupIsCalledAtOnceIfItsPeerIsDead` | 15 | 8 |
| `test_calls_that_time_out_or_have_too_much_metadata_end_no_other`, in four ways | 20 | 8 |
| `short_frames_of_responses_that_nobody_reads_take_little_memory_and_end_no_call` | 20 | 10 |
| `test_with_the_flag_and_no_interceptor_a_message_over_the_limit_cuts_its_upload` | 20 | |

The fifth took 3 s, and 5 to 7 s with the heavier stalls. [Its one failure](../decisions/tests-on-a-machine-that-stalls.md#left), at a guard of 20 s, is still untraced.
The last is an expected failure that needs its fault once in 50 tries. The fault showed in all of 800 tries: on four cores, on two, on one, and under stalls.
The three of Go still judge by the wall clock, so a stall of a second or more at the wrong moment could fail one.
