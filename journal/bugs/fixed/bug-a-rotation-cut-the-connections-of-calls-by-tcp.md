# A rotation cut the connections of calls that went by TCP

Found as: an independent review of the fix for lane-4

## How it showed

UDP was blocked. At a round trip of 40 ms, each rotation of keys failed one call of every caller whose timeout was 150 ms, and renewals of a certificate did much the same (P121).
At 100 ms and 100 Mbit/s, four rotations failed 5 pulls of 10 MB out of 15, with the default timeout. 0e476101 failed none.

## Cause

[A connection ends with the key that it has proved](bug-a-revoked-members-connections-kept-all-others-out.md), and a caller never proved another. So the last step of a rotation cut every connection at once, as did the end of a pair key each hour.

## Fix

A caller that is in use makes one more handshake when its keys have changed, and the server ties all of that caller's connections to the new key (rule C5). An expelled member has no key to prove.

A new first connection would have needed no new `purpose`. But it too drops what is on its way, and starts ten slow starts.
To keep a connection whose key has gone until the server is full would let an expelled member hold the server's backlog.

## Test

    cargo test -p lanebreak --test tcp a_rotation_ends_no

## Cost

One short connection for each lane on TCP and each change of keys, and a look at the keys every 125 ms while a port is in use. A server of 0.2.0 closes that connection, and needs none.
This fix missed [idle callers](bug-a-rotation-cut-an-idle-callers-connections.md) and [lost SYNs](bug-a-renewal-by-tcp-that-failed-was-not-repeated.md).
