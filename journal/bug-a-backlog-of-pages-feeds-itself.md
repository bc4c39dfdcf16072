# A backlog of small long messages feeds itself, until thousands fail

Found as: pages-1

Status: open

## How it showed

Simulated, one core, pages of 20 KB at 60% of the link: after one pause of 0.2 s the receiver never caught up, and 2,464 to 3,311
pages failed. In the lab, at 80%, up to 27,485 did, where TCP failed none.

## Cause

Hosts pay by the send, and the lane made more sends for each page just when it was behind. Each fairness chunk, and its grant, was
a send of its own. And grants shrank with the estimated rate, so that a page took several.

## What was tried

Nothing yet.

## Test

`lab/sim/tests/sim/pages.rs`: `cargo test -p lanebreak-sim --test sim a_backlog_of_pages`

## Cost

None: nothing has changed.
