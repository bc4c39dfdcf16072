# The second searches and fixes after 44806875

Independent reviews searched 59477eaf, and others attacked the fixes up to 8d487d07. Each find was shown on real processes, with a control.

| Finds | Part | How many |
|---|---|---|
| fleet | The core, and a record against each promise | 6 |
| apps | Clients and connectors | 7 |
| admin | The operator's tools | 14 |
| doors | Fixes to hedges, key files and addresses | 6 |
| tenants | Fixes to names, roles and the cache | 8 |
| relays | Fixes to gRPC and the proxies | 9 |
| trees | Fixes to folders | 12 |
| loads | Fixes for hosts that are short of time | 4 |
| second | The second fixes to names, the cache and hedges | 5 |
| pushes | The backpressure on pushes | 3 |

Most of what the attacks found had been made by a fix. tenants-4 is not counted, since the guide refuses that setting.
admin-10, tenants-9 and rpcs-3 are costs of an upgrade, and have steps in [the changelog](../../CHANGELOG.md).

`scripts/check-vllm` passed whole at 59477eaf (journal-4).

## Tests that were judged weaker

| Test | Since |
|---|---|
| The table of gRPC's cases had lost the race detector, and took any refusal for a deadline | Only the stock server does without the detector. A paused server's calls must say `DEADLINE_EXCEEDED`, and under half of the hasty ones may be refused, for overload alone |
| `TestAHandlersErrorDoesNotWaitForABackupThatHasDied` was deleted | It is back, as an expected failure |
| `TestASlowMethodsBackupIsCalledAtOnceIfItsPeerIsDead` had gained a deadline | It runs with and without one |

## Tests that failed on a crowded machine

These failed while compilers and other tests shared their cores, at load averages of over 100.

| Test | What its output shows |
|---|---|
| `a_switch_with_priority_queues_is_told_from_one_without` | A marked call took 7 ms through the software switch, so the queues could not be told apart |
| `on_two_cores_an_overload_breaks_no_promise` | The software switch relayed packets 200 ms late |
| `a_server_that_polls_busily_sleeps_only_when_its_traffic_has_ended` | It was never left in peace for 30 s, and a poller yields to rivals |
| `lbgrpc`'s tests, which hung | Two of them waited for ever if their call expired before its handler began. They now meet their server before the clock starts, and fail after a minute |

The first three are unchanged. `scripts/test` gives each of them cores of its own.
