# The verdict on each promise

An independent review, by someone who wrote none of the library, gave a verdict on each of [the 130 promises](../../docs/promise-list.md). It rests on [the last audit](the-last-audit.md), and on the 59 bugs that are open.

**83 held, 7 held in part, 38 are broken and 2 were not judged.** Of the five main promises, Whole and Once held. Ends, Fast and Moves are broken.

| Verdict | Means | Promises |
|---|---|---|
| Held | What judges it passed, and no open bug breaks it. That is evidence, and no proof | The rest |
| Held in part | Likewise, but nothing judges the clause that its row names | P27, P34, P107, P112, P113, P119, P130 |
| **Broken** | An open bug or the last audit breaks it, however rarely, even if what judges it passed | P2, P4, P5, P6, P11, P14, P21, P22, P23, P25, P28, P29, P31, P40, P49, P51, P56, P57, P59, P60, P61, P62, P64, P65, P66, P78, P79, P81, P83, P84, P85, P86, P93, P94, P102, P106, P108, P129 |
| Not judged | Nothing that was run judges it | P76, P111 |

*Audit* and *Programs* are the rules of [the audit's two parts](../../lab/audit/README.md), and *Black box* those of [the black box](../../lab/audit/README.md#through-a-relay). All that are named passed on the final code, but for the black box's under P22, P29, P31, W5 and W15.
Each named test is in `scripts/test`, was read to see that it asserts its promise, and passed. That and the probes by hand were on the earlier commit. A row names what suffices, and not every test of its subject.

No promise on the list is broken by [a lost panic hook](../bugs/fixed/bug-a-panic-hook-is-lost-while-a-runtime-is-asked.md), [the aims of crowded links](../bugs/open/bug-crowded-links-miss-their-aims.md) or [rare turns](../bugs/open/bug-turns-are-rare-behind-a-lasting-backlog.md), which are open too.

## The five main promises

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P1 | Whole | Held | Audit: `whole.request`, `whole.response`. Programs: `exchange.order`, `pages.whole` |
| P2 | Ends within 2 s | **Broken**: [a partition heals](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) | Audit: `ends.2s`, `ends.hang`, `process.crash`. Programs: `exchange.timeout` |
| P3 | At most once | Held | Audit: `once.twice`, `once.cut-off`. Programs: `exchange.once`, `exchange.outcome` |
| P4 | Fast | **Broken**: [an incast](../bugs/open/bug-an-incast-misses-fast.md), [a very slow bottleneck](../bugs/fixed/bug-turns-fill-a-very-slow-bottleneck.md) | Audit: `fast.p99`. [By hand](the-last-audit.md#by-hand) |
| P5 | Moves | **Broken** by the bugs of P21 and P22 | Audit: `moves.stall`, `moves.short`, `moves.needless`, `transfer.needless`. Programs: `exchange.moves` |

## Calls

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P6 | P1 to P3 under faults | **Broken**: [a partition heals](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) | Audit: `whole.*`, `once.*`, `ends.*` |
| P7 | Clocks may differ or be stepped | Held | Tests: `a_clock_that_has_stood_still_costs_no_call`, `a_clock_that_drifts_costs_no_call_however_long_the_session_lasts`, `a_step_back_of_the_wall_clock_shortens_no_wait`, `a_step_forward_of_the_wall_clock_lengthens_no_wait`. [By hand](the-last-audit.md#by-hand). No real clock was stepped |
| P8 | 0 bytes to 256 MiB | Held | Audit: `whole.*`. Test: `bad_calls_get_clear_errors_and_harm_no_other`. [By hand](the-last-audit.md#by-hand) |
| P9 | A message may be kept | Held | Test: `messages_are_whole_in_buffers_that_are_used_again_and_outlive_their_endpoint`. Black box: `memory_stays_put` |
| P10 | A returned buffer is left alone | Held | Audit: `python.buffer`. Black box: `memory_stays_put` |
| P11 | A shorter timeout is kept | **Broken**: [a partition heals](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) | Audit: `ends.timeout`. Black box: `timeouts_are_kept` |
| P12 | A stopped caller's call ends as it wakes | Held | Audit: `ends.2s` |
| P13 | No handler starts late | Held | Audit: `handler.start`. Programs: `exchange.start` |
| P14 | A handler is told of its deadline | **Broken**: [too much time](../bugs/open/bug-a-handler-was-told-of-more-time-than-it-had.md) | Audit: `handler.stop` |
| P15 | "Not executed" is true | Held | Audit: `once.not-executed` |
| P16 | "Executed" is true | Held | Audit: `once.executed` |
| P17 | It runs only where addressed | Held | Audit: `once.address`. Black box: `runs_where_sent` |
| P18 | Handlers' errors and panics | Held | Audit: `whole.response`, `process.crash` |
| P19 | Metadata is unchanged | Held | Audit: `whole.request` |
| P20 | A step's results | Held | Audit: `whole.response` |
| P21 | No stall of 500 ms | **Broken**: [a lost call](../bugs/open/bug-lost-call-waits-for-its-retry.md), [a full port](../bugs/open/bug-a-full-port-shuts-out-a-sender-with-jitter.md), [a burst of short calls](../bugs/open/bug-burst-of-short-messages-waits.md), [a server that catches up](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md), [jitter at every port](../bugs/fixed/bug-jitter-at-every-port-stalls-messages.md), [a hidden overflow](../bugs/fixed/bug-jitter-hides-an-overflowing-port.md), [an overload of larger calls](../bugs/fixed/bug-an-overload-of-calls-of-over-2-kb-is-not-shed.md), [unknown in an overload](../bugs/fixed/bug-an-overload-leaves-more-calls-unknown.md), [a pressed host](../bugs/fixed/bug-a-pressed-host-amid-jitter-stalls-or-fails-calls.md), [a relapse](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md), [a very slow bottleneck](../bugs/fixed/bug-turns-fill-a-very-slow-bottleneck.md), [little memory](../bugs/open/bug-a-backlog-beyond-the-memory-stalls.md), [jitter beside a neighbour](../bugs/fixed/bug-jitter-beside-a-neighbour-sheds-calls.md) | Audit: `moves.stall`, `moves.short` |
| P22 | What fits gets no errors | **Broken**: [steady pushes](../bugs/open/bug-steady-pushes-collapse-a-busy-receiver.md), [a backlog of pages](../bugs/fixed/bug-a-backlog-of-pages-feeds-itself.md), [overlapping bursts](../bugs/fixed/bug-bursts-that-run-into-each-other-are-refused.md), [hanging lookups](../bugs/open/bug-a-new-name-waits-while-4096-lookups-hang.md), [slow senders](../bugs/open/bug-slow-senders-keep-a-fast-one-out.md), [long jitter](../bugs/fixed/bug-half-a-second-of-ambient-delay-sheds-calls.md), [a little loss](../bugs/fixed/bug-a-little-loss-sheds-calls-of-several-packets.md), [heavy loss](../bugs/fixed/bug-heavy-loss-amid-jitter-passes-for-an-overflow.md), [a long path](../bugs/fixed/bug-a-long-path-sheds-calls-after-an-overload.md), [a pressed host](../bugs/fixed/bug-a-pressed-host-amid-jitter-stalls-or-fails-calls.md), [a lossy caller](../bugs/fixed/bug-a-lossy-caller-beside-a-neighbour-sheds-a-call.md), [hasty long requests](../bugs/fixed/bug-hasty-long-requests-take-short-calls-room.md), [slow handlers](../bugs/fixed/bug-slow-handlers-keep-a-cut-window-small.md), [a very slow bottleneck](../bugs/fixed/bug-turns-fill-a-very-slow-bottleneck.md), [a full port](../bugs/open/bug-a-full-port-shuts-out-a-sender-with-jitter.md), [a neighbour's queue](../bugs/fixed/bug-a-pressed-host-yields-to-a-neighbours-queue.md), [a neighbour's marks](../bugs/fixed/bug-a-neighbours-marks-starve-a-sender-with-jitter.md), [jitter beside a neighbour](../bugs/fixed/bug-jitter-beside-a-neighbour-sheds-calls.md), [an outage after congestion](../bugs/fixed/bug-an-outage-after-congestion-passes-for-an-overload.md) | Audit: `moves.needless`. Programs: `exchange.needless`, `pages.needless`. Black box: `no_needless_errors` |
| P23 | An overload finishes what fits | **Broken**: [an unknown rate](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md), [a crowd of transfers](../bugs/open/bug-a-crowd-of-transfers-wastes-a-slow-link.md), [an overload of larger calls](../bugs/fixed/bug-an-overload-of-calls-of-over-2-kb-is-not-shed.md) | Audit: `moves.overload` |
| P24 | A known rate refuses the fewest at once | Held | Test: `what_cannot_fit_at_the_stated_rate_is_refused_at_once_and_no_more`. Black box: `excess_is_refused_at_once` |
| P25 | Steps are shed whole, and others go on | **Broken**: [a deep port](../bugs/fixed/bug-a-deep-overloaded-port-now-and-then-sheds-other-calls.md), [a shallow port](../bugs/fixed/bug-a-shallow-overloaded-port-amid-jitter-sheds-other-calls.md), [a hidden overflow](../bugs/fixed/bug-jitter-hides-an-overflowing-port.md), [an overload of larger calls](../bugs/fixed/bug-an-overload-of-calls-of-over-2-kb-is-not-shed.md), [unknown in an overload](../bugs/fixed/bug-an-overload-leaves-more-calls-unknown.md) | Test: `an_overload_sheds_whole_steps_that_cross_the_bottleneck_and_no_others` |
| P26 | Tower, and any executor | Held | Tests: `tower_layers_wrap_both_sides`, `a_call_ends_on_another_executor_inside_a_tokio_task` |
| P27 | A blocked runtime delays no end | Held in part | Tests: `calls_end_while_the_runtime_that_made_them_is_blocked`, `a_quick_handler_that_suddenly_blocks_holds_up_neither_earlier_answers_nor_later_requests`. Not judged: by how much it may be late |

## Restart and drain

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P28 | A restart costs no later call | **Broken**: [a congested caller](../bugs/fixed/bug-restart-costs-a-congested-caller-a-call.md) | Audit: `restart.second` |
| P29 | A drain finishes what began | **Broken**: [a lost answer](../bugs/fixed/bug-a-drain-ends-before-a-lost-answer-is-asked-for.md) | Audit: `drain.finish`. Black box: `a_drain_outlasts_a_lost_answer` |
| P30 | A drain refuses new calls | Held | Audit: `drain.refuse` |
| P31 | A close tells its callers | **Broken**: [a first call](../bugs/fixed/bug-a-first-call-that-crosses-a-goodbye-ends-unknown.md), [a lost goodbye](../bugs/fixed/bug-a-goodbye-that-is-all-lost-costs-the-next-call.md), [a late successor](../bugs/open/bug-a-call-that-waited-for-a-successor-ends-unknown.md) | Black box: `closes_are_announced` |
| P32 | SIGTERM drains, and a second ends it | Held | Programs: `process.drains`. [By hand](the-last-audit.md#by-hand) |
| P33 | A close ends calls and frees ports | Held | Tests: `closing_an_endpoint_ends_its_calls_and_refuses_new_ones`, `close_frees_the_ports_though_two_threads_call_it` |
| P34 | Hellos do not hold up open sessions | Held in part | Test: `fresh_hellos_displace_only_each_other`. Not judged: any delay short of an error |

## Failover

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P35 | A backup spares the call | Held | Audit: `failover.backup` |
| P36 | A hedge runs once on each host | Held | Audit: `once.twice`, `once.not-executed` |
| P37 | Hedges are few | Held | Tests: `if_every_call_wants_a_hedge_one_in_twenty_five_gets_one_after_a_bounded_burst`, `every_call_is_hedged_away_from_a_server_that_is_dead_or_restarts` |
| P38 | Failing fast | Held | Audit: `failover.fast` |
| P39 | Only 2 s of silence make a suspect | Held | Audit: `failover.suspect` |
| P40 | A suspect is served within a second | **Broken**: [many suspects](../bugs/open/bug-one-of-many-suspects-returns-late.md) | Audit: `failover.return` |
| P41 | Quorums | Held | Audit: `failover.quorum` |
| P42 | Arrivals | Held | Audit: `whole.response`, `ends.hang` |
| P43 | Round a dead path | Held | Audit: `moves.needless` |
| P44 | A wrong key is named | Held | Programs: `check.mismatch` |

## Streams

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P45 | At most once | Held | Audit: `stream.once` |
| P46 | Items whole and in order | Held | Audit: `stream.order`. [By hand](the-last-audit.md#by-hand) |
| P47 | A cut never looks complete | Held | Audit: `stream.complete` |
| P48 | It ends at its timeout | Held | Audit: `stream.timeout` |
| P49 | It lasts while both ends live | **Broken**: [a saturated thread](../bugs/fixed/bug-streams-end-on-a-saturated-thread.md), [a blocked only thread](../bugs/fixed/bug-a-long-call-dies-if-it-blocks-its-only-thread.md) | Audit: `stream.needless`. Programs: `exchange.needless` |
| P50 | Silence ends it in 2 s | Held | Audit: `stream.silence` |
| P51 | An overload only slows it | **Broken**: [a saturated thread](../bugs/fixed/bug-streams-end-on-a-saturated-thread.md) | Programs: `exchange.moves`, `exchange.needless` |
| P52 | A reader holds back its writer | Held | Audit: `stream.needless`. Test: `a_reader_that_stops_holds_back_its_handler_and_loses_nothing` |
| P53 | Dropping drops the handler | Held | Audit: `stream.cancel` |
| P54 | An error follows its items | Held | Audit: `stream.complete` |
| P55 | A full or draining server refuses | Held | Audit: `stream.once`. Test: `a_server_that_is_full_or_draining_does_not_execute_a_new_stream` |

## Transfers

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P56 | Nobody sees a part | **Broken**: [a shared draft](../bugs/fixed/bug-hosts-that-share-no-locks-share-a-draft.md) | Audit: `transfer.whole`. Programs: `object.whole`, `object.untouched` |
| P57 | A success is in place | **Broken**: [a server that cannot look](../bugs/fixed/bug-a-server-that-cannot-look-misses-a-mount.md), [a renamed folder](../bugs/fixed/bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md), [a shared draft](../bugs/fixed/bug-hosts-that-share-no-locks-share-a-draft.md) | Audit: `transfer.saved`. Programs: `object.saved` |
| P58 | It is on disk | Held | Programs: `object.durable`. On ext4, with a copied image for the loss of power |
| P59 | One version | **Broken**: [a memory map](../bugs/fixed/bug-bytes-changed-back-through-a-map-go-unnoticed.md) | Audit: `transfer.whole`. Test: `a_file_that_is_written_to_while_it_is_pushed_is_not_delivered` |
| P60 | No push replaces a later one | **Broken**: [a shared draft](../bugs/fixed/bug-hosts-that-share-no-locks-share-a-draft.md) | Audit: `transfer.fence`. Programs: `object.fence` |
| P61 | A push goes on | **Broken**: [a server that cannot look](../bugs/fixed/bug-a-server-that-cannot-look-misses-a-mount.md), [an orphan's lock](../bugs/open/bug-an-orphan-keeps-a-draft-locked.md) | Audit: `transfer.needless`. Programs: `object.needless` |
| P62 | Only what differs is sent again | **Broken**: [a copied draft](../bugs/open/bug-a-resume-in-a-shared-folder-copies-its-draft.md) | Programs: `object.resumes` |
| P63 | A quick restart is no error | Held | Audit: `transfer.needless`. Programs: `object.needless` |
| P64 | Load is no error | **Broken**: [long load or a dead end](../bugs/open/bug-a-transfer-cannot-tell-long-load-from-a-dead-end.md) | Audit: `transfer.needless`. Programs: `object.needless` |
| P65 | Silence fails it | **Broken**: [long load or a dead end](../bugs/open/bug-a-transfer-cannot-tell-long-load-from-a-dead-end.md), [an orphan's lock](../bugs/open/bug-an-orphan-keeps-a-draft-locked.md) | Audit: `transfer.silence`. Programs: `object.silence`, `object.stalled` |
| P66 | Nothing outside the folder | **Broken**: [a server that cannot look](../bugs/fixed/bug-a-server-that-cannot-look-misses-a-mount.md), [a renamed folder](../bugs/fixed/bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md) | Programs: `check.confined` |
| P67 | Cancelling stops it | Held | Audit: `transfer.silence`. Programs: `check.still` |

## The cache

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P68 | A hit is whole | Held | Audit: `cache.whole`. Programs: `cache.whole` |
| P69 | A store stays | Held | Audit: `cache.saved`. Programs: `cache.saved` |
| P70 | A batch lets go of its buffers | Held | Programs: `check.buffers` |
| P71 | A dead server costs its own keys | Held | Audit: `cache.needless`. Programs: `cache.needless` |
| P72 | A dead server is found out | Held | Audit: `cache.ends`. Programs: `cache.ends`. Test: `after_a_lull_a_dead_server_is_not_waited_for_again_and_one_that_is_back_is_used` |
| P73 | A restarted server is empty | Held | Audit: `cache.restart`. Programs: `cache.restart` |
| P74 | A key has one server | Held | Programs: `check.placement` |
| P75 | Eviction, and sizes | Held | Programs: `check.eviction`. [By hand](the-last-audit.md#by-hand) |
| P76 | A lookup does not wait behind shards | Not judged | Only `scripts/check-lmcache` measures it, and that was not run |

## gRPC

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P77 | At most once | Held | Audit: `grpc.once`. Programs: `exchange.once`, `exchange.outcome` |
| P78 | Messages whole and in order | **Broken**: [a cut upload](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) | Audit: `grpc.order`. Programs: `exchange.order`. The bug's 16 false bytes |
| P79 | A cut never looks complete | **Broken**: [a cut upload](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) | Audit: `grpc.complete`. Programs: `exchange.complete`, `exchange.upload` |
| P80 | It ends at its deadline | Held | Audit: `grpc.timeout`. Programs: `exchange.timeout` |
| P81 | It lasts while both ends live | **Broken**: [a saturated thread](../bugs/fixed/bug-streams-end-on-a-saturated-thread.md), [a blocked only thread](../bugs/fixed/bug-a-long-call-dies-if-it-blocks-its-only-thread.md), [an upload's very long message](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) | Audit: `grpc.needless`. Programs: `exchange.needless`. The first two bugs were shown only in the streams beneath |
| P82 | Silence ends it in 2 s | Held | Audit: `grpc.silence`. Programs: `exchange.silence`, `exchange.dropped` |
| P83 | Four kinds, with metadata | **Broken**: [an upload's deadline](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) | Audit: `grpc.cancel`. Programs: `check.metadata`. Only behind `proxy out`, where the handler is told of 1.2 s too much |
| P84 | A reader holds back its writer | **Broken**: [shared connections](../bugs/open/bug-calls-that-share-a-connection-stall-each-other.md), [an upload's very long message](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) | Programs: `exchange.apart`. Test: `a_client_that_does_not_read_holds_back_its_handler_and_no_other` |
| P85 | Statuses are as in the guide | **Broken**: [a long message](../bugs/open/bug-a-failure-in-a-long-message-was-internal.md) | Audit: `grpc.once`. Programs: `exchange.reason` |
| P86 | All that through the proxies | **Broken**: [a cut upload](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md), [a long message](../bugs/open/bug-a-failure-in-a-long-message-was-internal.md), [a saturated thread](../bugs/fixed/bug-streams-end-on-a-saturated-thread.md), [shared connections](../bugs/open/bug-calls-that-share-a-connection-stall-each-other.md) | Programs: `exchange.*`, `process.drains`. Test: `grpc_go_passes_its_interop_cases_through_the_proxies` |

## Python

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P87 | Calls keep P1 to P3 | Held | Audit: `whole.*`, `once.*`, `ends.*`. The bug of P2 was shown only on Tokio |
| P88 | Buffers are free once a call ends | Held | Audit: `python.buffer`. Tests: `test_a_request_that_is_overwritten_after_its_cancellation_never_arrives_mixed`, `test_ctrl_c_interrupts_a_call_and_frees_its_buffer` |
| P89 | `Lent` comes back once | Held | Audit: `python.lent` |
| P90 | Cancelling reaches the handler | Held | Programs: `exchange.dropped`. Test: `test_cancelling_a_task_reaches_the_handler` |
| P91 | A waiting request is not executed | Held | Audit: `once.not-executed`, `handler.start`. Programs: `exchange.start` |
| P92 | Lists and `Pages` | Held | Audit: `whole.*`. Tests: `test_pages_of_one_array_arrive_in_other_pages_and_the_rest_are_untouched`, `test_a_buffer_that_cannot_be_used_in_place_is_refused_and_not_copied` |
| P93 | Streams keep P45 to P55 | **Broken**: [a saturated thread](../bugs/fixed/bug-streams-end-on-a-saturated-thread.md) | Programs: `exchange.*`. [By hand](the-last-audit.md#by-hand). The bug was shown only in the streams beneath |
| P94 | Transfers keep P56 to P67 | **Broken**: [a server that cannot look](../bugs/fixed/bug-a-server-that-cannot-look-misses-a-mount.md), [a renamed folder](../bugs/fixed/bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md), [a memory map](../bugs/fixed/bug-bytes-changed-back-through-a-map-go-unnoticed.md), [long load or a dead end](../bugs/open/bug-a-transfer-cannot-tell-long-load-from-a-dead-end.md), [an orphan's lock](../bugs/open/bug-an-orphan-keeps-a-draft-locked.md), [a shared draft](../bugs/fixed/bug-hosts-that-share-no-locks-share-a-draft.md), [a copied draft](../bugs/open/bug-a-resume-in-a-shared-folder-copies-its-draft.md) | Programs: `object.*`, `check.still`. The bugs were shown in the transfers beneath |
| P95 | The GIL, threads and Ctrl-C | Held | Tests: `test_the_lanes_move_and_drop_buffers_while_the_gil_is_held`, `test_ctrl_c_interrupts_a_call_and_frees_its_buffer`. Audit: `whole.*` |
| P96 | Exits and forks | Held | Programs: `check.fork`. Test: `test_the_interpreter_exits_cleanly_with_calls_and_handlers_under_way` |

## Connectors, with stand-ins for the engines

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P97 | Only offered blocks are read | Held | Programs: `kv.right` |
| P98 | Never after they are reused | Held | Programs: `kv.right` |
| P99 | Freed blocks are not written | Held | Programs: `check.blocks` |
| P100 | A dead prefill host is recomputed | Held | Programs: `kv.silence` |
| P101 | Leases | Held | Programs: `kv.needless`, `kv.released` |
| P102 | Unequal engines recompute | **Broken**: [changed weights](../bugs/fixed/bug-engines-share-kv-across-a-small-change-of-weights.md) | Tests: `test_other_engines_are_refused_by_name`, `test_engines_differ_by_name_in_each_setting_that_decides_the_kv` |
| P103 | Pages are exact, and of one layout | Held | Programs: `cache.whole`. Test: `test_only_engines_that_lay_a_page_out_alike_share_it`. Other weights count under P102 |

## Security

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P104 | Encrypted and authenticated | Held | Audit: `whole.*`. Test: `a_packet_with_any_bit_changed_does_not_open_and_leaves_nothing_decrypted`. Black box: `payloads_are_sealed`. [By hand](the-last-audit.md#by-hand) |
| P105 | No run by an outsider or a replay | Held | Audit: `once.twice`. Tests: `a_whole_conversation_replayed_at_any_time_runs_nothing_and_harms_nothing`, `an_endpoint_withstands_an_outsider` |
| P106 | An outsider redirects and ends nothing | **Broken**: [a false router](../bugs/open/bug-an-outsider-passes-for-a-router.md) | Tests: `an_endpoint_withstands_an_outsider`, `a_forged_reset_ends_no_call` |
| P107 | An outsider holds no memory | Held in part | Tests: `a_flood_of_replayed_hellos_is_bounded_and_displaces_no_session_in_use`, `junk_holds_nothing_and_gets_back_far_less_than_it_cost`. Not judged: the 20 MB, since the tests allow 100 |
| P108 | No amplification | **Broken**: [a false router](../bugs/open/bug-an-outsider-passes-for-a-router.md) | Tests: `an_endpoint_withstands_an_outsider`, `junk_holds_nothing_and_gets_back_far_less_than_it_cost` |
| P109 | No packet causes a panic or a hang | Held | Tests: `the_parser_withstands_any_bytes`, `an_endpoint_withstands_an_outsider`, `an_endpoint_withstands_a_member_that_follows_no_rules` |
| P110 | A member harms no other | Held | Tests: `a_number_runs_once_whether_its_call_is_kept_swept_acknowledged_or_below_the_floor`, `an_endpoint_withstands_a_member_that_follows_no_rules` |
| P111 | No undefined behaviour | Not judged | Nothing has run Miri or a sanitizer on this code |
| P112 | No nonce twice, and no forged bytes left | Held in part | Tests: `a_packet_with_any_bit_changed_does_not_open_and_leaves_nothing_decrypted`, `a_grant_that_comes_again_is_not_served_again`. Not judged: the nonces of all packets, which nothing compares |
| P113 | Keys are needed, hidden and removable | Held in part | Programs: `check.expelled`. Test: `bad_settings_and_taken_ports_get_clear_errors`. Not judged: `Debug`, which prints `Key(..)` by reading |

## Bounds on memory

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P114 | Calls' memory | Held | Tests: `a_member_with_any_habits_harms_nobody`, `a_caller_that_never_takes_its_responses_is_refused_at_half_of_the_memory` |
| P115 | A member's memory is freed | Held | Test: `an_endpoint_withstands_a_member_that_follows_no_rules`. [By hand](the-last-audit.md#by-hand) |
| P116 | Idle peers and endpoints | Held | Tests: `an_idle_peer_with_a_session_each_way_costs_under_two_kilobytes`, `a_short_call_allocates_once_at_each_end_and_an_idle_endpoint_sleeps`. [By hand](the-last-audit.md#by-hand) |
| P117 | Buffers go back | Held | [By hand](the-last-audit.md#by-hand). No test asserts it |
| P118 | `serve` is bounded | Held | Programs: `process.memory`. Test: `no_member_exhausts_a_served_folder` |
| P119 | A `MemoryStore` is bounded | Held in part | Test: `a_store_counts_names_and_empty_objects_against_its_limit`. Not judged: the four pieces |
| P120 | A cache is bounded | Held | Programs: `process.memory`. Test: `no_member_exhausts_a_cache` |

## Operations

| | Promise | Verdict | Judged by |
|---|---|---|---|
| P121 | A rotation fails no call | Held | Audit: `moves.needless`. Programs: `object.needless` |
| P122 | Key files are followed | Held | Programs: `check.followed` |
| P123 | It needs no privilege or option | Held | Test: `an_endpoint_does_without_any_option_that_is_refused_and_says_so_once`. [By hand](the-last-audit.md#by-hand) |
| P124 | Two ports are enough | Held | Programs: `check.doctor`, `object.needless`. Test: `endpoints_whose_other_ports_are_all_taken_or_do_not_exist_still_call_and_answer` |
| P125 | Wildcards and aliases | Held | Tests: `a_server_on_a_wildcard_is_reached_at_each_of_its_addresses_by_a_caller_with_several_threads`, `a_server_behind_a_relay_runs_only_the_calls_that_were_addressed_to_its_alias` |
| P126 | No fragments, and the smaller MTU | Held | Test: `calls_work_without_offloads_or_keys_and_between_different_mtus`. [By hand](the-last-audit.md#by-hand) |
| P127 | Wire versions are named | Held | Test: `a_peer_with_another_wire_version_is_named_as_such`. [By hand](the-last-audit.md#by-hand) |
| P128 | `ping` and `doctor` | Held | Programs: `check.doctor` |
| P129 | An incast fits without priorities | **Broken**: [an overflowing port](../bugs/open/bug-grants-overflow-the-port.md) | [By hand](the-last-audit.md#by-hand). The bug was shown with priorities, which add no room |
| P130 | Metrics and examples | Held in part | Tests: `metrics_count_calls_by_size_and_outcome_and_drops_by_cause`, `test_an_example_runs`. Not judged: each metric against the guide |

## Weakenings

Each was an excuse in the guides. *Gone* means that no open bug shows it, and that what judges it held.

| | Excuse | Verdict | Judged by |
|---|---|---|---|
| W1 | Ends needs threads that run | **Remains**: [a partition heals](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) | The scenes `heal` and `busy` |
| W2 | A Python call into a lent buffer is late | Gone | The scene `python` |
| W3 | Fast needs priorities and free cores | **Remains**: [an incast](../bugs/open/bug-an-incast-misses-fast.md) | The scene `incast`. [By hand](the-last-audit.md#by-hand) |
| W4 | Moves needs a path both ways | Not judged | Nothing can move without one |
| W5 | Half of what fits | **Remains**: [an unknown rate](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) | The scene `overload`. Black box: `most_of_what_fits_finishes` |
| W6 | Busy cores with loss refuse a long message | Gone | The scene `pulls` |
| W7 | Near saturation, calls wait and are shed | **Remains**: [a relapse](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md), [a lost call](../bugs/open/bug-lost-call-waits-for-its-retry.md), [a server that catches up](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md) | The scenes `behind` and `busy` |
| W8 | Loss or jitter holds short calls back | **Remains**: [heavy loss](../bugs/fixed/bug-heavy-loss-amid-jitter-passes-for-an-overflow.md), [long jitter](../bugs/fixed/bug-half-a-second-of-ambient-delay-sheds-calls.md), [jitter at every port](../bugs/fixed/bug-jitter-at-every-port-stalls-messages.md), [a little loss](../bugs/fixed/bug-a-little-loss-sheds-calls-of-several-packets.md) | The scene `loss` |
| W9 | A server that is behind loses sessions | Gone | The scene `behind` |
| W10 | Bursts wait over 500 ms | **Remains**: [a burst of short calls](../bugs/open/bug-burst-of-short-messages-waits.md), [little memory](../bugs/open/bug-a-backlog-beyond-the-memory-stalls.md) | The scene `burst` |
| W11 | A suspect behind a dead path | **Remains**: [many suspects](../bugs/open/bug-one-of-many-suspects-returns-late.md) | The scene `suspect` |
| W12 | Hanging lookups | **Remains**: [hanging lookups](../bugs/open/bug-a-new-name-waits-while-4096-lookups-hang.md) | The bug's test |
| W13 | A congested caller's restart | **Remains**: [a congested caller](../bugs/fixed/bug-restart-costs-a-congested-caller-a-call.md) | The bug's test |
| W14 | Hundreds of suspects | **Remains**: [many suspects](../bugs/open/bug-one-of-many-suspects-returns-late.md) | Test: `a_suspect_that_returns_is_served_within_a_second_beside_hundreds_of_others` |
| W15 | A call that crosses a close | **Remains**: [a first call](../bugs/fixed/bug-a-first-call-that-crosses-a-goodbye-ends-unknown.md), [a lost goodbye](../bugs/fixed/bug-a-goodbye-that-is-all-lost-costs-the-next-call.md) | Black box: `closes_are_announced` |
| W16 | Slow disks, and memory maps | **Remains**: [a memory map](../bugs/fixed/bug-bytes-changed-back-through-a-map-go-unnoticed.md) | The bug's test |
| W17 | A dead cache server after a lull | Gone | Test: `after_a_lull_a_dead_server_is_not_waited_for_again_and_one_that_is_back_is_used` |
| W18 | Frozen servers and long messages at the proxies | **Remains**: [a long message](../bugs/open/bug-a-failure-in-a-long-message-was-internal.md) | Programs: `exchange.silence`, `exchange.reason` |
