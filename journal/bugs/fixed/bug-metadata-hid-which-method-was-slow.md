# Metadata hid which method was slow

Found by: an independent review, on real processes

## How it showed

One blocking method of a server was overloaded, and a caller made 50 calls a second to a quick one. With metadata on the calls, as every traced endpoint has, the quick method's median was 280 to 555 ms,
and 71 to 86 of 400 calls were shed. Without metadata it was 0.4 ms, and 0 to 2.

## Cause

A call with metadata goes to the one method `lanebreak.metadata`. The caller keeps its list of slow methods, and its expected lengths of responses, by method, so all such calls shared one entry.

## Fix

Both go by the method at the start of the envelope (`Method::opened`). A second method in each call was the other way, but a hedge or a call that is sent again is rebuilt from its bytes, and would have lost it.

## Test

    cargo test -p lanebreak-proto --lib metadata_does_not_hide
