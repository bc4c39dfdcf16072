# A draining server committed a push that had been cancelled

Found as: an independent review

## How it showed

A server began to drain during a push's last sync, and the push was then cancelled, as when a job and its server are stopped together. It said `Cancelled`. When the sync ended, the object was replaced (P56, P67).
The same happened if the server's endpoint had been closed, or had been told to serve a store again.

## Cause

A push [withdraws its commit](bug-a-cancelled-transfer-replaced-its-file-afterwards.md) by a call. A draining server refuses every call, and in the other two cases the call no longer reached the service whose thread was in the sync.

## Fix

For two seconds, as long as a call can last, a drain lets withdrawals through (rule A6). They carry no metadata, which would hide their method.

A commit that no withdrawal can reach counts as withdrawn. The endpoint sets a flag before calls stop reaching that handler: after those two seconds, at a close, or when it is given another store. The commit looks at the flag just before its rename.

## Test

In `crates/transfer/tests/transfers/cancels.rs` and `crates/proto/src/tests/calls.rs`:

    cargo test -p lanebreak-transfer --test transfers -- a_push_that_is_cancelled_ a_drain_lets withdrawals_do_not a_push_whose_commit_a
    cargo test -p lanebreak-proto an_exempt_method

## Cost

A commit that outlasts a drain or a close used to replace the object, if its process lived on, though its push could not learn that. Now it is stopped. The push goes on if the server is back within about 1.5 s, and otherwise fails and can be resumed.
Withdrawals can make a drain last its full two seconds.

## Review

The first fix set the flag as the drain began. An independent review found that this broke P29: a commit that had begun, and that nobody had cancelled, was stopped, and its push failed unless a successor came.
The review added the two seconds, and replaced the test that expected the stop with `a_drain_lets_a_commit_that_has_begun_finish`.
It undid the flag, the two seconds, their end and the removal of metadata, one at a time, and a test failed each time.

A second review could not break that. Its unit test failed without the exemption, and the commands' tests of drains pass.
While four callers sent withdrawals of 8 bytes to 200 KB without a pause, a drain ended after 1.95 s, on one lane thread and on three. It refused all 400 other calls, with metadata or without, and ran no other handler.
No push replaced its object that was cancelled at one of 40 moments from 0 to 2.3 s into a drain. It added [two tests](../../runs/tests-that-were-replaced.md#a-commit-in-a-drain) that a stopped push goes on.
By reading, a member that sends only part of a "withdrawal" of several packets just in time can hold a drain for one more call's time. A push's withdrawal is one packet.
