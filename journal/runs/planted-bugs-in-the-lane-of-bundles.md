# The planted bugs, in the lane of bundles

Each bug of the deleted lane was moved to the place that now does the same work. None was dropped. Where both lanes had a patch, one is left, and one is new: a constant salt. That makes 75.

    lab/planted/run

**A test catches each of the 75.** Three tests were added.

| Bug | At first | Now |
|---|---|---|
| `believe-a-reject`, without the 250 ms that the old patch also took away | No test of under 2 s failed. The forged rejects were always outrun within that time | A test with one forged reject, and a server 200 ms away |
| `repairs-earn-nothing` | Only a test about jitter failed. The test for this rule loses 1,000 calls, which are now 32 bundles and fit the bucket | A test that loses 500 bundles |
| `ignore-the-checksum` | No test of under 2 s failed, and the slower ones were not tried | A test of the cipher alone |

`hedge-to-the-same-server` now removes the check of the server's incarnation, `leak-a-slot` leaks the calls that end before their bundle, and `shed-part-of-a-step` lets one call of a shed step go.

## Why a patch names its test

The script used to run all of a crate's tests and 1,000 seeds of the swarm for each bug. The protocol's tests alone take six minutes of a core, so that comes to over seven hours, and patches went stale unnoticed.
Each now names one test, which was found by running those that cite the bug's rule and then the quickest. Three copies of the script, side by side, took ten minutes on a busy machine.
What is lost is the table of which bugs the swarm catches.

Four of the audit's patches were ported too. They apply, but their scenes were not played again.
