# The check of tests for version 0.2

An independent review read each change to a test, a limit, an expected failure, a snapshot, an audit rule or a promise from f729741c to 589219a9. It wrote none of them, took its list from git, and ran nothing.
It also compared the promises with bcfcbf23's, and followed up an earlier reading that had left no record.

## Looser, and not justified

`a_connection_for_pages_that_is_dropped_in_silence_is_replaced` is new. Its first form failed 3 runs of 75 under stalls, and 79b33c91 rewrote it with the cause untraced.
It still demands a new connection, and then pages. But it no longer shows that the server gives the old connection up, and no other test does.

Two guides came to promise less after a review had shown that the product broke them. Neither sentence was ever released. [One fault](../bugs/fixed/bug-a-call-into-a-buffer-stayed-with-a-dead-member.md) has since been mended, and [the other](../bugs/open/bug-the-fallback-to-tcp-is-slow-at-long-round-trips.md) has a test.

| Guide | It promised | It now says | What is missing |
|---|---|---|---|
| [The fallback to TCP](../../docs/tcp.md) | A first wait of under a second, at round trips of up to 500 ms | That holds up to 50 ms, and first calls can fail from 200 ms | A test and an open bug. The knock moved the failures from 300 ms to 200 |
| [Failover](../../docs/failover.md#idempotent-methods) | A declared call through a service has a backup | Not if it reads into the caller's buffer | A test and an open bug. It breaks P163, as it did at bcfcbf23 |

## Other changes

| Test | Change | Verdict |
|---|---|---|
| The audit's `SCENE_SECONDS` | 240 s for 150, after `histories` was cut off | **Looser, and justified.** It only ends a hung scene, and no rule's limit changed. It is longer for all scenes, though only one needs that |
| The scenarios' snapshot | `chaos` fails 441 calls for 436. `incast-loss` stalls for 141 ms for 100. The port peaks at 184 KB for 19 in `starve`, and at 359 for 323 in `shuffle` | **Worse figures, accepted.** No limit in `scenarios.rs` changed. The journal does not explain them |
| `udp/tests/datagrams.rs` | Three tests of `MemoryNetwork` went with it | Justified. The test of the kernel's sockets is unchanged |
| `a_lent_response_is_given_back..` | No longer an expected failure. Four cases for one, a control, and 200 ms for 500 | Stricter |
| `marks_alone_make_no_megabyte_late` | A ceiling of 43 for 60 | Stricter |
| `slow_hedged_calls_share_the_pings..` | A second case, with a new server. The first keeps its bound | Stricter |
| `another_program_at_the_port..` | One byte for 29, and a third kind of program | Stricter |
| `tcp/src/handshake_tests.rs` | Five messages for three. Each byte is still changed in turn | As strict |
| The hostile members, `any_frame` and the vectors | They also send leases, grants and pushed pages | Stricter. Their random draws differ |
| The cache's model, and the express tests' `Hosts` | New settings, whose defaults are the old behaviour | As strict |
| `trial.py`, the planted bugs, `hand_over.rs`, the dissector's test and others | Paths, names, context and a message | As strict |

## The earlier reading

It judged four changes looser, and not justified. All four have been put right.

| Test | The fault | Now |
|---|---|---|
| `test_a_virtual_address_whose_backend_moves..` | An expected failure that was meant to pass at times | The mark is gone, and the test must pass |
| `a_backlog_of_pages_goes_to_the_scheduler..` | It gave pages 600 ms to return, for 200 | It demands the time of rule E5 to within 2 ms, and no page before. The 200 ms have not come back, since the rule changed |
| `pages_on_a_very_slow_link..` | It gained a wait of 3 s | The same exact demand |
| `steady_pushes_beside_a_long_one_fail_no_call` | It passed whether or not the bug showed | The simulator has the load as a strict expected failure, with a ceiling of 16,000 for 14,304. The real run still demands Whole, Once and one success, under a name that says so |

It accepted three expected failures only as open bugs. Each had passed before, and none has changed since.

| Test | Bug |
|---|---|
| `sixty_receivers_behind_one_slow_uplink_all_keep_moving..`, and seed 3 of `callers_that_fill_a_link_with_short_calls..` | [Crowded links](../bugs/open/bug-crowded-links-miss-their-aims.md) |
| `senders_behind_a_slow_uplink_keep_out_no_message_between_busy_hosts` | [Slow senders](../bugs/open/bug-slow-senders-keep-a-fast-one-out.md) |

## New expected failures

Each is a new test on the virtual clock, and has an open bug. None replaces a test that passed.

- Two of [a hop that begins to drop packets](../bugs/open/bug-a-hop-that-begins-to-drop-packets-can-stall-a-call.md). The first allows a stall in all 20 of its draws, and has no ceiling on their length.
- [Many small pushes on a slow link](../bugs/open/bug-many-small-pushes-overfill-a-slow-link.md), with a control.
- [A pusher behind a queue that it cannot see](../bugs/open/bug-a-pusher-fills-a-queue-that-it-cannot-see.md), with a control, and [peers that return together](../bugs/open/bug-peers-that-return-together-shut-the-shared-window.md). Neither has a ceiling.

## Promises, against bcfcbf23

None was removed. The last column is of 589219a9, where the changelog also named Q64, which is in neither list.

| Promise | Weaker? | In the changelog? |
|---|---|---|
| P59 | No. It covers arrays and cloned machines too | Yes |
| P89, P112, P252 | No. Each promises more | Yes |
| P114 | No. The same bound for one serving partition, and a lower one for more | Yes |
| Q116 | No. Every reset of the prefix cache now stops the sharing | Yes |
| P141 | No. Only its words changed | It needs no line |
| P281 | It is new | Yes |
| P202 | In part, as agreed. The exception for lone calls is gone, but credit may be given ahead, and to several peers | Yes |
| P221 | Yes for calls that are not declared idempotent, as agreed | Yes |
| Q96 | Yes, as agreed. A pull may fail as `Changed` | Yes |
| Ends: a call to a dead peer waits | It fails at once at a suspect, as agreed | Yes, with an upgrade step |
| Once | Only for methods that are declared idempotent | The feature is, but not its exception to Once |
| Fast needs UDP, and a restart with certificates needs time for handshakes | Only where bcfcbf23 had no such feature | The features are, but not these conditions |
| A caller that is short of processor time | Yes. It may now refuse steps before it has 1.2 s of backlog | No |

## New tests on the real clock

The review looked for a way in which a stall of 100 to 300 ms could fail each, and for tests that assert nothing. It found neither, but it only read them.

| Tests | Why a stall does no harm |
|---|---|
| Three in `tcp/falling_back.rs`, and the one in `tcp/strangers.rs` | They wait for 30 s, or try again. The slowest event is a keepalive after 6 s |
| Two in `streams/endings.rs` | Every order of events ends `TimedOut`. After a stall of 250 ms in its setup, the second passes without reaching its case |
| `a_new_server_removes_the_watermarks..` | It sets the files' ages, and a server removes them before it prints its address |
| The new case of `slow_hedged_calls..` | Its bound leaves room for 300 pings, where about 90 are sent |
| `test_otel.py` | It waits up to 20 s for the spans, and ignores their order |
| Go's `TestChangesFollow..`, and C's `a_watch_ends..` | Each change follows the sight of the last |
| `a_call_waits_for_the_buffer..` | Its call is issued a minute ahead |
| The examples with a dead member, in the README and two guides | A live member that seems silent is waited for, within the call's two seconds |
