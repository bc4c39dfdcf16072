# A key rotation in an overload leaves thousands of calls unknown

Found as: an independent review of 0e476101, core-6

Kind: Restarts, failover and the rest

Users see: If keys are rotated while many callers overload a link, thousands of calls end *unknown* over the next few seconds, where they would have been shed as *not executed*.

## How it showed

32 callers offered twice what a link of 200 Mbit/s with a buffer of 4 MB carries, and had settled. The key was then rotated in the guide's three steps. From the second step, 3,265 to 4,229 calls ended unknown in three runs, and 7,612 in another.
Where the new key was only accepted, 15 to 22 did. That breaks P25 and P121. One caller alone stalled for a second, with none unknown. An overload of the server's processor showed no clear difference.

## Cause

By reading, a peer with calls in flight is retired when its key changes (`express/caller/peers.rs`). Its replacement has a fresh window, gate and path, and the old one's calls do not count against those.
The renewal of a certificate's pair key should do the same, and was not run.

## What was considered

Hand the window, the gate and the steering over to the replacement. Nothing was built.

## Test

The same load on the virtual clock leaves thousands of 48,000 calls unknown after the second step, and under ten with no change of keys.

    cargo nextest run -p lanebreak-proto callers_change_keys
