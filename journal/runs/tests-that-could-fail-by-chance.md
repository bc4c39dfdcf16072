# Tests that could fail by chance

An independent review of 0e476101 listed the tests that it thought might fail by chance. Those below were run again and again on four cores, most of them several at a time.
They ran under `scripts/stall` with its defaults, and beside four busy loops. No limit, timing, workload or seed was changed.

## The counts

Failures, with each test as it was. Few runs rule out only frequent failures.

| Test | Under stalls | Beside busy loops |
|---|---|---|
| `lab/networks`: hosts, middleboxes and packet sizes | 0 of 50 tests, once each | 0 of the 13 of packet sizes, once each |
| Its hop that begins to drop marked packets | Among those | 0 of 5 |
| `the_transports_over_udp..` | 0 of 9 | 0 of 3 |
| `a_ping_that_has_spent_half..` | 0 of 60 | 0 of 20 |
| `a_call_by_name_keeps_its_timeout..` | 0 of 40 | 0 of 20 |
| `test_a_lost_server_gives_misses..`, with each of three signals | 0 of 6 | 0 of 2 |
| `a_transfer_tells_a_crowd..`, which has an expected failure | 0 of 2 | 0 of 1 |
| `test_idle_memory.py`, an expected failure | 0 of 6 | 0 of 2 |
| `a_good_name_does_not_wait..`, an expected failure | **1 of 10** | 0 of 2 |
| `a_wide_step_starts_send_threads..` | 0 of 40 alone, and **4 of 40** among some 30 other tests | **1 of 2** |
| `a_request_that_runs_out_of_time_waiting_for_a_worker..` | 0 of 60 | 0 of 40, after its fix |
| `idle_lanes_never_wake` | **3 of 6** | 0 of 10 |
| `a_lone_call_wakes_its_server..` | 0 of 6 | 0 of 3 |
| `a_server_that_polls_busily_sleeps_only..` | **1 of 15** alone, and **6 of 6** among other tests | Not run |
| The other two in `wakings.rs` | 0 of 6 each | Not run |

The later runs of `crates/lanebreak`, among them those beside busy loops, had the fixes below. Those of Python, the lab and the transfers had neither.

## Two bugs in the product

- [A pause turned busy polling off for long](../bugs/fixed/bug-a-pause-turned-busy-polling-off-for-long.md). A hypervisor's stall would do the same, so this could fail an ordinary run.
- [A pool started more than 512 workers](../bugs/fixed/bug-a-pool-started-more-than-512-workers.md). That is the likely cause of two failures of the test that waits for a worker.

Both tests that showed them are unchanged.

## Two tests that changed

**`a_good_name_does_not_wait..`** demanded the words "took too long". If a stall holds the lookups' watcher for 20 ms past the deadline, the watchdog ends the call, with "its time ran out before it could start". Both are true, and both are *not executed*.
The mark now demands that outcome on any machine, and the words unless `Stopwatch` has measured a stall. It then passed 20 runs of 20 under stalls, of which 2 excused the words.
The watchdog's error could name the lookup too. That was not built. So a watcher that only waits for a core can still fail the test.

**`a_connection_for_pages_that_is_dropped_in_silence..`** had been [judged looser](the-check-of-tests-for-version-0.2.md) since 79b33c91. It again demands all that its first form did: the server gives the connection up, the caller does too, a new one is made, and further pages arrive.
It now also demands that a new connection carries a page. It passed 75 runs of 75 under stalls, and 20 of 20 beside busy loops. With a server that bears that connection's silence for 60 s, it failed 3 of 3.
The first form knew the connection by its 44 bytes of handshake. Requests for an echo now add 14 bytes each, so up to nine are allowed for. Why that form failed 3 runs of 75 is still not traced.

**A wrong try** counted two connections at the server, and failed all 30 runs. Most likely the first long response had opened a third, for the bulk lane.

## Left as they are

| Test | Why it fails |
|---|---|
| `idle_lanes_never_wake` | It needs 2 s without a freeze. The script's signals count as wakings: the failures had 14, 28 and 42, which fits a fixed number for each freeze. A hypervisor's stall sends no signal |
| `a_server_that_polls_busily_sleeps_only..`, on shared cores | P231 has the server leave a contended core to others |
| `a_wide_step_starts_send_threads..`, on shared cores | Its thread has a niceness of 19. By reading, it then falls behind, and a caller that is behind shares no sends. That fits four of the five failures. In the fifth a call timed out, which was not traced |

`scripts/test` gives each of these tests cores of its own.

`lab/networks` and `the_transports_over_udp..` still have no excuse for a stall. One of about two seconds, which is a call's whole time, would fail them.

## Two that failed in a run of all tests

Each had passed two such runs before.

| Test | Cause | Change |
|---|---|---|
| `a_child_of_fork_keeps_no_connection_that_is_still_in_its_handshake` | It counted new sockets from before the server's thread had started. The two too many were most likely that thread's runtime's | It first waits for a greeting. The count is the same. 30 of 30 runs passed |
| `test_a_pull_gets_one_version_though_its_server_is_forked_anew` | Its pull was over before the first report, so it could not be stopped half way. `link_gbps` [does not slow every pull](faults-that-have-no-test.md), on 0e476101 either | It sets its scene again if that happens, and fails after 20 tries. What it asserts is the same |
