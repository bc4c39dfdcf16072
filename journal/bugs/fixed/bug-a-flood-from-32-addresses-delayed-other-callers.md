# A flood from 32 addresses delayed other callers

Found as: an independent review, journal-26

## How it showed

A server on one core has an inline handler of 1 ms. One program keeps 5,000 calls open to it. From 30 endpoints, that delayed another caller by at most 76 requests. From 32 it did by up to 1,105, and from 40 its calls could time out (P5, P76).

## Cause

A reader does not read ahead [while a crowd has the backlog](bug-a-server-that-reads-ahead-is-polled-to-death.md), and any 32 peers were a crowd. Everybody then waited in the socket, where there are no turns.

## Fix

They are a crowd only while they have under three requests each, on average.

| Requests for each peer | The longest wait, in requests, beside 40 addresses | Beside 100 | The audit's `behind` |
|---|---|---|---|
| Any number | 1,095, and a timeout | 1,382, and a timeout | Holds, with 2.4 datagrams a call |
| Under 8 | 141 | Timeouts | Not run |
| **Under 3** | 74 | 131 | Holds, with 2.4 |
| There is never a crowd | 67 | 130 | 1,597 requests wait over 500 ms, with 4.7 |

Each cell is one run. In the second and last rows the flood shared the server's core. `behind` had its full load, on four cores.

## Test

    cargo test -p lanebreak --test api many_addresses

## Cost

None was measured. A flood that looks just like a crowd, with a request or two from each of hundreds of addresses, is still served as one. Nothing tells it from a crowd, and turns would shorten its delay at most threefold.
