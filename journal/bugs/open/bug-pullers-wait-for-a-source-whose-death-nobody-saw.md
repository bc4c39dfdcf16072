# Pullers that have every block wait for a source whose death no other puller saw

Found as: an independent review of the fix for suspects-13

Kind: Restarts, failover and the rest

Users see: If a folder's source dies while all of a puller's peers are paused, that puller gets every block from them, but then waits for the source and fails as `Silent`. Version 0.2 finished.

What to do: Pull with [`--version`](../../../docs/checkpoints.md#exact-versions), or run the command again once the source is back.

Proof: Hosts that were not listening cannot know whether the source warned of a new file before it died. If they finish the unchanged folder, they finish the half-saved one too.

Other tools: rsync has no peers to take pieces from, so it cannot finish without its source.

## How it showed

Three hosts pulled one folder, and between them had every piece. They were stopped, the source was killed, and a second later they went on. All three failed. With 0e476101 all three finished, and without the pause they still do.

## Cause

R173 says that pullers go on from their peers if the source dies. [The rule for one whole version](../../decisions/one-whole-version.md) lets them commit only with a witness, for the sake of Q96.

## Why no fix is possible

In run A the folder rests. In run B a file is added while the pullers are paused, and the source dies a second later. The pullers get the same packets in both, since the source only answers calls.
A source that sent warnings unasked could narrow the case, but those can be lost.

## Test

An expected failure in `crates/transfer/tests/folders/peers.rs`: `a_puller_finishes_an_unchanged_folder_though_its_peer_was_paused_as_the_source_died`.
