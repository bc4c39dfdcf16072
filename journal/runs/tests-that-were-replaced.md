# Tests that were replaced

An independent review, by someone who wrote none of them, read every test that was changed or deleted from 2ef0228 to "Bring the known issues up to date", with the checkers and the generated loads.
It then compared the guides with those of 416700f and with [the promises](../../docs/promise-list.md). **Four checks had become weaker, and two conditions had been added to the promises. All six are put right.**

## Weaker

| Check | How | Now |
|---|---|---|
| The inputs in `lab/fuzz/kept/insider` | The insider learned new choices, and so read its input differently. Seven of the nine played other attacks than they were kept for | Translated. Each makes the same packets as it did by the old reading, which was checked by their hash. One name of a session had to become another |
| `test_pushes_go_on_when_a_server_with_a_slow_disk_drains_and_is_back_at_once` | One restart of over 1.5 s skipped it, whatever had failed, and when | Only a `PeerSilent` of a push that met that restart is excused. It passed 80 of 80, 60 of them on crowded cores, and failed 6 of 6 without its fix. The one failure that had led to the skip did not come back, and its cause is still not known |
| `a_task_that_is_woken_waits_behind_fewer_requests_if_they_are_slow`, and its opposite | They passed with no count if a burst took over 950 ms, or was never served | They judge the first burst that gives a count, and fail if none of 30 does. They passed 60 of 60, 40 of them on crowded cores, and each failed with the bound switched the wrong way |
| The audit's `exchange.needless` | What ends at its timeout for another reason moved to `exchange.reason`, where any drain excused it | A drain that began after the handler excuses neither |

A later review found two more, which are put right too:

| Check | How | Now |
|---|---|---|
| The two tests of a stopped turn, once in `api/taking_over.rs` | They stopped a thread in a request's destructor, which no longer runs under the lock. Their successors only held the lock. So *not executed* was demanded only of a call that had been seen to end, and not of a waiter that was itself stopped in the turn. The own thread was stopped in a waker, by a call of 10 ms and not 100 | A hook stops a thread in a real turn, as the destructor did. `a_waiter_that_stops_past_its_deadline_in_the_turn_that_cancels_its_call_is_told_not_executed` and `calls_end_though_it_is_the_endpoints_own_thread_that_stops_in_the_middle_of_a_turn` demand what the first forms did, with 100 ms. The code passed both as it was. The successors stay |
| That a server [validates no session after 29 minutes](../bugs/fixed/bug-a-deadline-came-round.md) without a call | Callers came to give a session up after 20, so no test of the protocol failed without that check | `a_server_validates_no_session_that_it_is_about_to_give_up` does. Its caller's clock stands still for half of the time |

An independent review compared the two tests of a stopped turn with their first forms, and found them as strict. The two steps of 300 calls are still timed against a held lock, and not a real turn, which to them is the same.

## As strict, or stricter

| Check | Verdict |
|---|---|
| `ping_tests.rs` and `link_tests.rs` of transfers | The same two cases and outcomes, through the shared watch |
| `grants_do_not_overflow_a_port_that_is_smaller_than_the_path` | Its old seed is among the four, with the same limit. That seed alone would now pass, with 326 drops. Errors were counted only on it, and now are on all four |
| `lab/workload` | A recovery now fails for a broken rule, and a survey for a stall. Seeds under ten million draw what they did. Higher ones have a new meaning, and no test had used them |
| `test_proxies.py` | Three marks are gone, with their bodies unchanged. The test of a finished upload keeps its case and has two more |
| `written_tests.rs` | It demanded that the standby let go at an upload's end, which was [the bug](../bugs/fixed/bug-grpcio-lost-the-tail-of-a-finished-upload.md), and now demands the opposite. It calls `take_back` itself, so it no longer shows that the proxy does |
| `standby_tests.rs`, `cut_messages.rs` | Only new signatures and new cases |
| The outsider that outruns a first frame | It waits for that frame, where it took the third packet. The bound is the same |
| The tests of held requests | Moved to `proto/src/tests/deadlines.rs` unchanged |
| `lab/planted` | Three are reworded for the new code, and plant the same bugs. All apply. They were not run |
| The other tests of the protocol, the simulator, streams and links | Marks of open bugs are gone, with the same loads, seeds and limits, or only signatures changed |
| The table of simulated scenarios | A snapshot. `relapse` has 2 errors for 5, but 6,743 drops for 5,831 and a stall of 1,455 ms for 1,304 |

The entries of their bugs have earlier verdicts on the tests of [stopped turns](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md), [probes](../bugs/fixed/bug-hundreds-of-suspects-are-probed-slowly.md),
[a stepped clock](../bugs/fixed/bug-a-clock-that-steps-forward-and-back-starts-handlers-late.md), [sixty receivers](../bugs/open/bug-grants-overflow-the-port.md) and [a stream's timeout](../bugs/fixed/bug-a-stream-that-timed-out-blamed-a-restart.md).

**The simulator's ends of calls** now [pass its backlog](../bugs/fixed/bug-simulated-calls-end-late-behind-a-backlog.md). Its checker and limits are unchanged, and the old order was one that the library no longer has.
But the library lets up to 30 requests a worker go first, and the model none. So the simulator can no longer show a call that ends late for its runtime's sake. Only `api/deadlines.rs`, `healing.rs` and the audit can.

## From 416700f to 8abcd68

Another independent review read, at 8abcd68, the 24 test files of 416700f that had lost lines. No limit was loosened, and no seed changed. `sixty_receivers_behind_one_slow_uplink_all_keep_moving_and_refuse_nothing` and the shrunk `relapse` keep theirs, as expected failures.
The insider's new attacks changed what its seeds play. The one narrower check, of a waiter that is stopped in the middle of a turn, has since been [restored](#weaker).

## Since 8abcd68

A last one, by someone who wrote none of them, read every changed line of the tests, the snapshot, the checkers and the lab. It ran nothing. No file was deleted, and no limit or seed of a test changed. Three tests have another setup, and come first.

| Check | Verdict |
|---|---|
| `a_draft_is_free_when_its_process_has_died_though_a_child_of_that_lives` | Its mark is gone, and it demands the same. It now waits until the child has begun to run, since only then does that close its copy. A transfer waits out that moment |
| `a_folder_that_is_renamed_after_a_commits_last_look_keeps_its_file` | Its mark is gone. It has 18 cases for one, and also demands that the commit fails. Its file now lies one folder down, and the old layout is in the test of a folder that is copied back |
| `test_files_that_change_as_an_engine_starts_equal_none_though_their_clock_is_behind` | Its mark is gone, and it has six changes for one. It now has the plugin's look first, which the fixture `engines_start` also feigns. New tests demand that weights are unknown without it |
| The two tests of a closed cache's descriptors | Stricter. They waited 5 and 10 s, and Rust's allowed some to stay. Both now demand none, at once |
| `any_one_packet_of_a_goodbye_spares_the_next_call`, the test of a mount over a served folder, `kept_tests.rs`, the tests of a stopped turn | The old cases, and more |
| Four tests of a paused caller in `fitting.rs`, and `test_a_closed_endpoint_keeps_no_descriptors` | Marks are gone, with the same loads and seeds. Two new expected failures have the seeds that still fail |
| `test_an_upload_that_is_cut_does_not_look_complete` | It is newly marked, but only for grpcio 1.49, and the tests pin 1.86.1 |
| The table of simulated scenarios | `chaos` has 734 errors for 733, [a stated cost](../bugs/fixed/bug-a-call-that-waited-was-withdrawn-too-late.md#cost) |
| Three planted bugs | They plant the same, in code that had changed |
| The lab's tuned hosts | A thread that [had no seat](../bugs/fixed/bug-a-tuned-host-had-no-seat-for-an-added-thread.md) shares one, where it panicked. No checker changed |
| The rest | Only signatures, shared functions and new cases |

Since then, `requests_that_stop_because_their_runtime_shuts_down_do_not_look_complete` waits for its handler to begin, where it could have hung. Another independent review found it as strict:
its pause and its assertion are unchanged, and with the driver's check taken out it failed, with "the handler read a clean end".

One guide had lost a figure: that a waiting message tries a path each 47 ms. It has it again, with a link to the open bug.

## A hub's bare commit

Three tests in `test_weights.py` demanded that an unedited model's identity be its commit and nothing more. An independent review found that they were wrong.
Without a list of the commit's files, a host whose link [was turned to another blob](../bugs/fixed/bug-engines-share-kv-across-a-small-change-of-weights.md) looks unedited, so it would have that identity too. And a host with a list must agree with one without.

Their first replacements took any digest of files after the commit. That was weaker, since one fixed identity had also meant that all these hosts agree. Each demands that again:

| Test | Its unedited model must have the identity of |
|---|---|
| `test_a_file_that_is_edited_in_a_hubs_cache_is_not_its_commits` | A plain download of the same files |
| `test_a_model_that_an_engine_downloads_as_it_starts_is_known_by_its_commit` | An earlier download, without the shared store. The kind of a blob's hash is the hub's choice, and so the same on all hosts |
| `test_the_list_of_a_commits_files_says_which_are_the_hubs` | A plain download, with links and no list |

With a digest that depended on where a blob lies, each of these failed, and the first replacements all passed. What they demand of an edit is unchanged.

## A commit in a drain

`a_push_whose_commit_a_drain_stops_goes_on_at_the_next_server` gave way to `a_drain_lets_a_commit_that_has_begun_finish`, with [the second fix](../bugs/fixed/bug-a-draining-server-committed-a-cancelled-push.md#review). An independent review checked that.
The old test was wrong: it took for right a stop that breaks P29, and hid it behind a successor. It still passes, but only because nothing is stopped. The new one demands success with no successor.

But nothing showed any more that a push goes on after its commit was stopped. With a stop made a lasting error, every test of cancelling passed. Two tests now do:

| Test | Fails if |
|---|---|
| `a_push_whose_commit_a_close_stops_goes_on_at_the_next_server` | A close does not stop the commit |
| `a_push_whose_commit_another_store_stops_goes_on_in_that` | A stop is a lasting error |

In another change, `calls_get_through_beside_a_neighbour_amid_jitter` lost its mark. It has the same seed and assertion, and passes. [Its bug](../bugs/fixed/bug-jitter-beside-a-neighbour-sheds-calls.md) stays open, with a new expected failure on 24 other draws.

## From ba20095 to ad32aa6

An independent review, by someone who wrote none of them, read every change to a test that ba20095 had. **No limit, timing, workload or seed of those was loosened.** No file was deleted, and no checker changed.

| Check | Verdict |
|---|---|
| `a_long_request_that_waited_for_a_successor_and_got_no_grant_is_not_executed`, `a_little_loss_sheds_no_call_of_several_packets_in_sessions_that_begin_under_it` | Marks are gone, with the same loads and assertions. New expected failures have the cases that remain |
| Three tests in `test_weights.py` | [Replaced](#a-hubs-bare-commit), and as strict |
| The tests of a file that is changed back through a map | The same file, changes and assertion, by shared functions. The overlay's mount now spells out `rw` |
| The table of simulated scenarios | `chaos` has 731 errors for 734 |
| The rest | Only constants, fixtures and new cases |

Two tests that are newer than ba20095 had their timing changed:

- `test_a_generator_does_not_begin_between_its_deadline_and_the_timer_that_ends_it` allowed five late starts in eight rounds. It now stops the timers' thread and allows none, which is stricter. Five at a time on two busy cores, it passed 20 of 20,
  and without its fix it failed 20 of 20, with all five streams begun. Nothing in it shows that the streams reached the queue, so a very slow machine could pass it for nothing.
- `test_an_adapter_that_is_edited_between_its_download_and_its_first_request_is_unknown` waits for the clock of files to move before its edit. So it does not cover an edit in the very tick of the download. Without the wait it passed 30 of 30.

## The guides

| Was added | Now |
|---|---|
| Ends needs "a caller in which a plain timer would fire on time". That would excuse a blocked runtime, which P27 does not | The words of 416700f again |
| Clocks "need only run at about the same rate" | Gone. Only the new deadline on the server's clock rests on that, as [its cost](../bugs/fixed/bug-a-held-request-starts-after-its-deadline.md#cost) and rule D4 say |
| Three open bugs read as plain limits: maps on tmpfs, changed weights, and `INTERNAL` for a long message | Each is called an open bug, with a link |

No condition remains for a bug that is mended. These new statements were let stand, as the stated costs of fixes or as bounds where there had been none:

- A handler behind `proxy out` must not block its server's HTTP/2 thread for 1.4 s, since that cannot be told from a frozen server.
- A transfer gives up after ten minutes in which a crowded path loses most of its packets, and a stream after a minute in which nothing gets through.
- Without `/proc`, an endpoint cannot start on a port that another has borrowed.
- A goodbye whose packets are all lost is a crash to that caller. That has since become [an open bug](../bugs/fixed/bug-a-goodbye-that-is-all-lost-costs-the-next-call.md).
- A new session can be displaced by 2,500 replays a second at one of eight partitions. That corrects a figure, and a session in use is still safe.
