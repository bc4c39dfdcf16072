# A crowd of transfers wastes most of a slow link whose rate is not known

Found as: an independent review

Kind: Waits of over 500 ms, and queues

Users see: 120 transfers on a link of 8 Mbit/s whose rate is not stated put only a quarter to a half of it to use, though none fails.

## How it showed

120 pushes from four hosts share a link of 8 Mbit/s with a queue of 100 ms. It carries 35 MB in 35 s, of which 2 to 4 MB were pieces that arrived whole, and now 8 to 15 MB are. No push fails.
It was [18 to 21 MB](../fixed/bug-one-lost-ping-ended-a-transfer.md) before the express window changed.

## Cause

The link is slower than the least rate that the bulk lane assumes, so its queue overflows. And one smallest piece for each push is two seconds of the link, so most run out of time with a part sent.

## What was tried

A transfer now adds up the time that its smallest pieces lose, up to 8 s. It rests for that long after a piece that took over 600 ms, and each piece that gets through takes a quarter off.
`pace_tests.rs` has that rule, and `pass_tests.rs` fails if a pass does not follow it. These were measured, two or three times each:

| Tried | MB | Why it was not kept |
|---|---|---|
| A quarter off | 8 to 15 | It was |
| A half off | 7 to 9 | |
| An eighth off | 14 to 20 | A lone transfer on a slow link could rest for a minute in all after one outage |
| Random lengths of rest | 13 to 14 | No gain |
| A rest after each failure too | 14 to 19 | A broken path would be noticed later, and a starved transfer would wait longer for its smallest piece |

Then a window was built that an endpoint's transfers to one peer share, in place of the rests. They take turns at it, a lost smallest piece halves it, and quick pieces widen it. The rests alone gave 8 to 13 MB in those runs, and the test then asked for 17.5.

| A slow piece | Who waits for a turn | MB | Why it was not kept |
|---|---|---|---|
| narrows it | all | 18.4 to 18.9 | It never opens again where every piece is slow. 24 pushes to a disk that takes 0.7 s for each, and once stalled for 3 s, still moved 0.7 MB in 15 s half a minute later, against 8.4 |
| narrows it | those whose last piece got through | 17.3 to 18.1 | The same |
| widens it a little | all | 15.8 to 17.3 | That disk is unharmed. But it falls short, and a transfer on a broken path waits up to 8 s between tries |
| widens it a little | those whose last piece got through | 13.6 to 14.5 | Little gain |

No such window helps a crowd of processes with one transfer each.

## Test

A case of `a_transfer_tells_a_crowd_from_a_broken_path` in `crates/transfer/tests/transfers/patience.rs` is an expected failure. It asks for four fifths of the link, and outside its mark for a seventh. It needs root, `nft` and `tc`.
It first asked for half, [which the crowd sometimes reaches](../fixed/bug-a-mark-on-a-slow-link-showed-only-on-most-runs.md).

    cargo test -p lanebreak-transfer --test transfers tells_a_crowd

## Cost

After an outage, a transfer whose smallest pieces take over 600 ms rests for up to four times what it lost, and 32 s at most. Any other sends up to eight more of its smallest pieces before it speeds up.
200 kB there and back at 500 kbit/s took 21 to 24 s, against 19.

## Review

An independent review saw the test of the rests fail without them, and the crowd move 14.7 MB in one run. It saw no plain cure, and tried none.
