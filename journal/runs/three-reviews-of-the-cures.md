# Three reviews of the cures for lost data and wrong answers

After the cures since bcfcbf23 had merged, three independent reviews attacked them with real processes. The third took the fixes of the first two. Each find has an entry in [`bugs`](../bugs).

| Review | What it attacked | Finds | Wrong results among them |
|---|---|---|---|
| First | Transfers and folders | 6 | A pull gave a mix of two saves. A blocking push took a change to its array |
| Second | Bindings, the core, gRPC and the cache | 8 | A coroutine's push stored a later version. `lbgrpc` ran a hedged call twice. A member was shown another role's key. A shared array gave another call's bytes. Apart from the eight, `clear` missed immutable values |
| Third | Their fixes, and the first changes for speed | 6 | Two pulls missed a write that the new watch did not cover. `lbgrpc` runs a hedged call twice if an *old* server crashes |

**Most finds were made by the cures themselves.** Pinning a version made a removed folder deliverable, and each review then found a write that the removal hid. The last fix has had no review: it checks that the watch covers the walk, rather than adding a watch for each case.
The third review also caught a rule for overload before it merged, which refused 100 of 132 calls of a step that fitted.

## Tests that became weaker

The reviews read every changed test. All others are as strict, or follow the new Q96. [A later check](the-check-of-the-weaker-tests.md) has a verdict on each of these.

| Test | What it no longer shows |
|---|---|
| Hedged calls in `returns.rs` | That a server's other address saves a call. [That is listed](../bugs/open/bug-a-servers-other-address-does-not-save-a-hedged-call.md) |
| The audit's `folder.needless` | That a pull survives a replacement: Q96 now allows `Changed`. `folders/pins.rs` shows it |
| `rivals/clones.rs` | A clone that writes a byte which no receiver issued. Its clone only repeats writes |
| `slow_hedged_calls_share_the_pings_of_their_peer` | The cost of a first call to a new server, which is refused once. It now makes one call before it counts |
| `lasting_file_tests.rs` | That a takeover removes abandoned files. It calls the removal itself |
| The cache's `histories.rs` | That a store of an immutable key never waits. It now can, so that `clear` holds |
| The simulator's hosts | A young server, in a host's first life. With none old, the swarm's seed 55000000052 fails, which nobody has traced |
| `lab/networks/trial.py` | That TCP passes each condition. Behind a policer TCP alone missed the time in 4 runs of 4 at bcfcbf23. What it asks of Lanebreak is the same |

## Limits that the reviews added

Somebody who did not write their proofs read each, and ran nothing.

| Limit | Cure that was considered | Verdict |
|---|---|---|
| [A mapped write as a push begins](../bugs/open/bug-a-mapped-write-as-a-push-begins-is-replaced.md) | Read or sync the file before the push is acknowledged | Holds. That only moves the instant at which the push begins |
| [A response that is unlocked before its return](../bugs/open/bug-a-response-that-is-unlocked-before-its-return-can-change.md) | Run one method's handlers one at a time | Holds, unless handlers may not run side by side |
| [An immutable value that outlives a clear](../bugs/open/bug-an-immutable-value-outlives-a-clear-that-no-server-recalls.md) | Treat such keys as ordinary | Holds only by the choice that they hit in an idle cache. bcfcbf23 missed there, and so did not have this fault |
