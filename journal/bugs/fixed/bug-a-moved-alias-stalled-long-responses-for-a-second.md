# After an alias had moved, long responses stalled for a second

Found as: an independent review, mixed-11

## How it showed

A DNAT alias moved to another host, and the router kept its flows. Responses of 4 MB then had gaps of up to 1.17 s (P21). No call failed.

## Cause

Stripes had tied all of the caller's bulk ports to the old host. The express lane found the new one, but each bulk port was replaced only after a second of its own without an answer.

## Fix

If a new session's first long message has heard nothing in the bulk lane for 100 ms and two round trips, every port that awaits an answer is replaced (`bulk/unheard.rs`, rule P6). That holds for requests and responses.

## What else was considered

A shorter wait for every port. Probes back off and take the eight paths in turn, so by reckoning a port would still get its third send only after about 0.7 s. Every pause of a server would replace ports too.

## Test

    cargo test -p lanebreak --test api leads_to_an_old_server

## Cost

Calls to a peer whose bulk port is closed have each source port replaced up to once a second. Stripes of other peers then lose what was on its way to that port.
