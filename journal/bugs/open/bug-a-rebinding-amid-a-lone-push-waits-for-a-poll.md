# A rebinding amid a lone push waits for its caller's next poll

Found as: what is left of [mixed-13](../fixed/bug-a-rebinding-failed-pushes-with-a-short-timeout.md)

Kind: Restarts, failover and the rest

Users see: If a NAT or firewall forgets its flows while a long request is on its way, and the caller has no other call to that server, the request stops for tens of milliseconds. That fails it if its timeout is as short.

## How it showed

Pushes of 6 ms with a timeout of 80 followed each other through a real NAT. Three of twenty rebindings still failed one, and others cost 50 to 70 ms.

## Cause

Only a caller can open a flow, and one that sends a long request speaks only when it is granted. The server's grants no longer reach it in either lane, until its next poll opens the express lane's flow (P132).

## What was tried

Relaying sooner mends a rebinding between two calls, and one beside another call. This case needs the caller to poll within a part of its timeout, which was not built.

## Test

An expected failure in `crates/proto/src/tests/routers.rs`.

    cargo test -p lanebreak-proto --lib forgets_its_flows_midway
