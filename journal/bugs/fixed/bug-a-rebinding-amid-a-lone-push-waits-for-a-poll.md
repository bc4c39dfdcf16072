# A rebinding amid a lone push waits for its caller's next poll

Found as: what is left of [mixed-13](bug-a-rebinding-failed-pushes-with-a-short-timeout.md)

## How it showed

Pushes of 6 ms with a timeout of 80 followed each other through a real NAT. Three of twenty rebindings still failed one, and others cost 50 to 70 ms.

## Cause

Only a caller can open a flow, and one that sends a long request speaks only when it is granted. The server's grants no longer reach it in either lane, until its next poll opens the express lane's flow (P132).

## Fix

An unfinished long request is polled within a quarter of its time (rule R3), if its session has at most 32 calls. More would poll too much.
An earlier attempt, relaying sooner, had mended only a rebinding between two calls, and one beside another call.

## Test

    cargo test -p lanebreak-proto --lib forgets_its_flows_midway

It was an expected failure. The real NAT was not tried again.

## Cost

Up to three more polls for a push with a timeout of under 320 ms.
