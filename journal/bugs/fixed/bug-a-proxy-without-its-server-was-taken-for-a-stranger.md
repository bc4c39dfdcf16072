# A proxy whose server was down was taken for another program

Found as: an independent review of 0e476101, lane-2 and reports-4

## How it showed

UDP was blocked, and a proxy closed each connection while its server was down. Calls failed for up to 1.9 s after the server was back (P28, P40).

## Cause

Any failed handshake counted as a sign of another program at the port, whose rest doubles up to 2 s.

## Fix

A close before any byte of the greeting counts as no connection. In the review's scripts the last failed call now begins at most 0.49 s after the server is back, as with no proxy.

## Test

    cargo test -p lanebreak --test tcp a_proxy_whose_server_is_down

## Cost

Another program that closes without a word gets two connections a second from each caller, with one byte in each, where it got one in two seconds.
