# Many small pushes overfill a slow link

Found as: an independent review

Kind: Calls that fail though their load fits

Users see: If over a hundred requests of about 10 KB wait for one link of 10 Mbit/s, about one in ten fails, where TCP finishes all. The same bytes in fewer requests do not fail, nor does the same load at 100 Mbit/s.

## How it showed

Sixteen real processes each pushed eight requests of 10 KB every 2.1 s, through a port of 10 Mbit/s with one queue of 100 KB. Steps took 1.9 s, and 8 to 10% of the calls failed, in six runs of six. TCP took 1.07 s.
The link carried 1.8 bytes for each byte of payload, in 29,700 packets for TCP's 7,400. bcfcbf23 failed 44 of 1,024. With one request of 80 KB from each process, a step took 1.14 s.

## Cause

Not traced. The packet counts suggest that the 128 waiting requests' polls, each a copy of its head every 40 to 80 ms, fill the link together with the fairness grants.

## What was tried

Nothing.

## Test

The simulator fails about a third of the 1,024 calls.

    cargo test -p lanebreak-sim --test sim slow_links
