# A hedged call runs twice on a server with two addresses, if one is silent

Found as: an independent review, doors-3 and loads-2

Kind: Wrong answers

Users see: If a call's peer and backup are two addresses of one server, and one address falls silent or the server is paused or restarts, the call can run there twice.

## Cause

The caller cannot tell whether the first request arrived. P35 asks that it send the second, and P36 that it not.

## What was tried

[The first fix](../fixed/bug-a-hedged-call-ran-twice-on-a-server-with-two-addresses.md) never sent it. A cut then failed every call of 0.7 s, which had all succeeded before. A method with a backup is idempotent, so the second run is the lesser harm.
Only the server could keep both, by an id in each leg and by sending one answer in two sessions. That was not built.
Nor was sending the first leg's own packets to the second address. A server answers a session only from the address of its hello, so that an outsider's copy cannot move it.
`lbgrpc` has such ids, but a server forgets them as it restarts.

A pause can be told from a cut, since it silences both addresses. In a trial, the second leg waited for two welcomes at its address, 25 ms apart.
Of 59 pauses on the virtual network none then ran the call twice, for 57. But a cut cost 50 ms, for 25, and 775 ms if the second address had no session yet, so calls with short timeouts failed. It was not kept.
**Left to try:** force both handshakes, and spare them a call that has little time left.

## Test

    cargo test -p lanebreak-proto --lib first_address_cannot_answer
