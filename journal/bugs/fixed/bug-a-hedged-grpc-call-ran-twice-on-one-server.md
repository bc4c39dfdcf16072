# A hedged gRPC call ran twice on a server with two addresses

Found as: a lead of an independent review of gRPC, and apps-5

## How it showed

An `lbgrpc` call to `127.0.0.1`, with the backup `127.0.0.2`, ran twice on the server that had both addresses (P36). So did one to two names of a server, while the first was being looked up.

## Cause

The client knew only that two names had the same address.

## Fix

Both legs carry the same random id. A server gives only one of them to its handler, and refuses the other as not executed.

Comparing the servers' identities at the client was not built. The client would have to withhold the second leg even when the first was lost on its way, and a second address is often a second path.

## Test

`TestAHedgedCallRunsOnceOnAServerThatHasBothAddresses` in `go/lbgrpc`, and:

    cargo nextest run -p lanebreak-grpc legs::

## Cost

A hedged call has a header more. A server keeps the ids of the last 450,000 to 900,000, in up to 20 MB. A leg that came after so many others had ended would run again.
