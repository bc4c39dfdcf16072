# A hedged `lbgrpc` call ran twice when a server of bcfcbf23 crashed

Found as: an independent review of the cures

## How it showed

A server of bcfcbf23 had both addresses of a hedged call. It ran the second leg and crashed, and its upgraded successor ran the late first leg.

## Cause

The second leg's first try names a server that does not exist, to learn the real one's name and age. So the client counted that leg as having left only at its second try. An old server ignores names, and ran the first try.

## Fix

The calls have a new method, `lanebreak.grpc.unary.3`, so a server that does not keep the rules of legs runs none. A leg that names no server, as old clients sent, is gone too.

Counting the leg as having left before its first try, and taking that back at a refusal, was the rival. It was not built: it mends one order of events, while an old successor would still run either leg again. The wire of streams changes in the same release, so old and new `lbgrpc` could not have talked anyway.

## Test

The test shows the cause, with a stand-in for the old server, and failed before the fix. The crash itself was not staged again.

    cargo test -p lanebreak-grpc --test unary ignores_the_names

## Cost

Old and new `lbgrpc` cannot call each other. Such a call ends `UNIMPLEMENTED`, and is not executed.
