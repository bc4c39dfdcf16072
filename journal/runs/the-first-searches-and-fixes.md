# The first searches and fixes after 44806875

Independent reviews searched 44806875 for new bugs, and others attacked the fixes. Each find was shown on real processes, with a control. The entries in [`bugs/`](../bugs) name the finds by these ids.

| Finds | Part | How many | Made by a fix |
|---|---|---|---|
| mixed | The core, and [a record against each promise](a-record-of-44806875-under-faults.md) | 17 | |
| bindings | Clients and connectors | 17 | |
| ops | The operator's tools | 27 | |
| guards | Fixes to keys, policies, watermarks, forks and streams | 10 | 5 |
| copies | Fixes to transfers | 12 | 8 |
| pools | Fixes to names and the cache | 11 | 9 |
| rpcs | Fixes to Go, C and the proxies | 8 | 4 |
| again | The second fixes to the core | 5 | 3 |
| last | The second fixes to transfers and the cache | 7 | 4 |
| hedges | Fixes to hedges, quorums and suspicion | 3 | 2 |

Over half of what the attacks found had been made by a fix. Most came from a rule that guesses what some bytes mean: whether a key was removed or its file cut, whether a folder has shrunk or is going, whether a silent server has left.
The mends that followed the last review of each part have not been attacked.

## Tests that changed

A review compared each of these with its form at 44806875. Those that only gained cases, or were as strict, are left out.

| Test | Verdict |
|---|---|
| [The healing](../bugs/fixed/bug-two-tests-of-timing-failed-under-a-hypervisor.md) | As strict if no time is stolen. Looser otherwise, as far as P12 justifies |
| The takeover, in the same entry | **Slightly weaker**: nothing times a takeover on a server that has had thousands of calls |
| `a_missing_right_and_a_missing_key_are_named` | Justified. It demanded an exit code that broke P128 |
| The removal of a file of watermarks | One assertion has gone with its rule. That is justified if callers forget a session within a minute, which the review did not test |
| `unconfirmed_push` | It demands `Unsynced` and not `Cancelled`. Justified, since the object is in place by then |
| Four tests in `c_core.rs` and two in `requests_tests.rs`, deleted | **Weaker.** They tested calls to a C core without the interceptor, which now gets none. One that hides behind a forwarder still does (rpcs-7) |
| The proxies' helper `plain`, and the audit's `grpc_edges.py` | The same assertions, but they now vouch for their servers, and so pass by the default guard |
| `fair_queue_tests.rs` | It had lost the case of a few peers, which has been added again |
| The marks in `lab/sim` and `crates/proto` | As strict or stricter, with ceilings. Those in `processes.rs` and in the streams' `overloads.rs` still bound nothing |

No review has seen the change to `an_inspection_shows_how_each_end_sees_the_other`. It demanded that the earlier of two inspections fails, which was ops-10. It now demands that of 65, and that 64 succeed.
Nor has one seen an assertion in `test_vllm_connector.py` that was reversed, since it pinned C15, or the histories that the cache's new model excuses, which were widened three times.

## Reproductions that needed a change

Those of operator-6, operator-11, operator-12 and ops-16 use a grpcio server without the interceptor, which `proxy out` now refuses. They hold with the interceptor, or with `--server-checks-uploads`.
That of clients-14 wants `INTERNAL` for 20 MB of metadata, and gets `RESOURCE_EXHAUSTED`.

## Not run

The audit as a whole, the scoreboard, the planted bugs, and the checks against real engines.
