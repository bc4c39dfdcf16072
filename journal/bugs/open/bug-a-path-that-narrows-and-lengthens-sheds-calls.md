# A busy path that gets narrower and much longer at once sheds calls for seconds

Found as: an independent review

Kind: Calls that fail though their load fits

Users see: If a busy route moves into a tunnel that silently drops full packets and adds 160 ms to the round trip, thousands of calls can fail for seconds after the packet size has been found.

## How it showed

A caller made 5,000 calls a second of 8,000 bytes. Its path then began to drop packets of over 1,400 bytes, and to delay the rest. These are the failures among the next 20,000 calls:

| Delay each way | Only longer | Only narrower | Both |
|---|---|---|---|
| 10 ms | 0 | 0 | 0 |
| 20 ms | 0 | 0 | 19,596 |
| 40 ms | 0 | 0 | 0 |
| 80 ms | 0 | 8,451 | 14,100 |

Small changes to the prober move it between the rows: an earlier one failed 12,164 at 10 ms and 14,434 at 40 ms.

## Cause

Not traced. The size was found within 0.6 s in the runs with the earlier prober, and failures went on for seconds. Until then every answer shows a loss and more delay than the least, which is
how the window knows an overflowing queue (rule R6). At 80 ms, the eight rounds of a check also take most of a call's time.

Since [a window gives up a usual rate that seems lost](../../decisions/a-host-that-is-short-of-time.md), the test's load fails 6,560 calls, where it failed 1,116.

## Test

An expected failure in `crates/proto/src/tests/false_alarms.rs`:

    cargo test -p lanebreak-proto --lib a_busy_path_that_narrows

## Mended in part

A path that proves narrow now reopens its peer's window, and a slow check of the size ends after three rounds. No call fails at 20, 40 or 60 ms each way. At 80 ms, 1,125 of 15,000 still do.
