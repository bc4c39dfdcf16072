# The check of the weaker tests

[The fourth searches](the-fourth-searches-and-fixes.md#tests-that-changed) and [three reviews of the cures](three-reviews-of-the-cures.md#tests-that-became-weaker) list tests that became weaker.
An independent review, which wrote none of them, compared each with its earlier form. It restored three. Nobody has reviewed those three changes.

## Restored

| What was no longer shown | Test | Checked by |
|---|---|---|
| A new server removes abandoned watermark files | `a_new_server_removes_the_watermarks..`, in `crates/lanebreak/tests/crash.rs` | It fails without the call of `remove_abandoned` |
| What hedged gRPC calls cost a server that the client has never called | A second case of `slow_hedged_calls_share_the_pings_of_their_peer` | 300 calls make 990 requests to a new server, and 680 to 691 to a known one. The bounds are 1,200 and 900. The earlier bound for a new server, 900, cannot return while that server refuses each leg once |
| A store of an immutable key does not wait after a time with no client | `after_a_time_with_no_client_only_the_stores_of_ordinary_keys_wait`, in the cache's model | Its control, with ordinary keys, stores nothing at once. "Never waits" cannot return: a store waits after a change of members, so that `clear` holds |

The first two use the real clock. Each passed 30 runs of 30, in which its processes were stopped for 300 ms at random times.

## Sound as they are

| Test | Why |
|---|---|
| `lines_that_are_added_once_make_a_new_version` | 3b3c1632 restored it. With `lines_that_are_added_once_fail_a_push_that_is_running` it asserts all that 8d487d07 did, and for a file named `log` too |
| `rivals/clones.rs` | The removed test wrote a byte that no receiver had issued into a committed file. No clone's kernel has such a write to send, and no design could pass. The replacements repeat real writes. `a_draft_that_a_clone_of_its_host_has_written_to_is_not_committed` keeps the foreign byte, before the commit |
| The audit's `folder.needless` | Only the scene `replaced_under_a_pull` sets the excuse, and only the error `Changed` is excused, as Q96 allows. `folder.right` and `folder.whole` still judge those pulls. `folders/pins.rs` and the test above demand success after a replacement, a removal and a write in place. The audit was read, and not run |
| `lab/networks/trial.py` | Any failure of Lanebreak still fails the test. A failure of TCP alone said nothing about Lanebreak. Read, and not run |
| The simulator's old hosts | With `is_first_life` ignored, so that every host is young, 3,000 ordinary seeds and 1,000 with backups break no promise. Seed 55000000052 still ends one call *unknown*, which is a true outcome. [An earlier trace](../bugs/fixed/bug-a-hedged-call-runs-twice-if-one-of-two-addresses-is-silent.md) blames a delayed WELCOME, and `a_new_backup_whose_first_welcome_is_delayed_saves_a_call` keeps that case as an expected failure |

## Still weaker, because the product does less

In each, the earlier demand is now an expected failure. Only a cure of its bug can restore it.

| Test | What it still demands | Bug |
|---|---|---|
| `a_pull_goes_on_from_a_replica_however_often_it_is_resumed` | No wrong bytes, and the one error that names the other disk | [A replica is refused](../bugs/open/bug-a-transfer-takes-a-replica-for-a-bare-mount-point.md) |
| The stopped commit, now `a_pull_finds_a_file_that_a_slow_commit..` and `an_object_can_be_pulled_after_a_host_has_died_within_its_rename` | A pull waits out a slow commit. After a dead one it gives a whole version or an error. The earlier test demanded the file in a state that a deletion also leaves | [Pulls fail after a host dies](../bugs/open/bug-pulls-fail-after-a-host-dies-within-a-rename.md) |
| Hedged calls in `returns.rs` | One run at most, and no outcome but success or *unknown* | [A server's other address](../bugs/open/bug-a-servers-other-address-does-not-save-a-hedged-call.md) |
| `marks_alone_make_no_megabyte_late` | 20 of its 101 draws fail a call today. Its ceiling is now 43, the bug's first count, and was 60 | [Marks amid jitter](../bugs/open/bug-marks-amid-jitter-make-a-megabyte-late.md) |

The snapshot's `relapse` fails 50 calls on its one seed, and failed 17 at 8d487d07. Its tests in `scenarios.rs` have not changed since then, and twenty seeds still keep the limits of 416700f.
[Its bug](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md) stays open.
