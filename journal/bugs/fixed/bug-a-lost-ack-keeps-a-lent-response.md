# A server keeps a lent response for too long if its acknowledgement is lost

Found as: an independent review of pages

Kind: Calls that fail though their load fits

Users see: Where packets are lost, a server that lends its responses from a pool of fewer buffers than one caller has calls open can wait for a buffer until those calls time out.

## How it showed

A Python server lent responses of 100 KB from a pool of one, to steps of eight calls. With 1% of loss, 6 of 207 steps failed, and with none, none of 1,268. With a pool of four and steps of twelve, 1 of 1,232 did.
bcfcbf23 stalls with pools under sixteen even without loss.

## Cause

A long response is acknowledged once. The next word of it is the caller's floor, which cannot rise while an earlier or a fellow call waits for that very buffer.

## Fix

For 2 s after a long response, each poll of a bundle whose handlers have not answered repeats the acknowledgements of its own responses, and of the bundles that have ended just before and after it.
That needs no record of what was lost. A lost acknowledgement now costs one poll, which is 40 ms.

## Test

    cargo test -p lanebreak-proto --lib a_lent_response_is_given_back
