# Beyond 4,022 running calls a server ignored its caller

Found as: proto-5, second-10

## How it showed

Of 10,000 calls to a handler that slept for a second, 5,978 ended "unknown". Each idle stream keeps a call running, so streams ended too, well below their limit.

## Cause

Each running call reserved 8 KiB for its answer, out of a session's 32 MiB. A call that found no room got no answer at all.

## Fix

A running call reserves 256 bytes. A larger answer is saved if there is room when it comes, and otherwise sent once. New calls are refused as *overloaded* at a fifth of the
partition's memory, which leaves room for their verdicts and for answers (rule O7). So that saved answers do not fill the share, a caller acknowledges
every 256 calls that no floor has covered, even if it has no further request to send.

That removes this cause. **But 16,000 idle streams from one thread still do not all live** on three cores, even with ample memory, because [their calls saturate them](bug-streams-end-on-a-saturated-thread.md). That is open.

## Test

`crates/proto/src/tests/bounds.rs`: `twenty_thousand_slow_calls_to_one_server_all_succeed` and `a_call_beyond_its_sessions_share_is_refused_as_overloaded`.

    cargo test -p lanebreak-proto --lib bounds

For streams, `crates/stream/tests/streams/overloads.rs`: `idle_streams_live_beside_thousands_of_running_calls_from_their_thread`.

    cargo test -p lanebreak-stream --test streams thousands

## Cost

While a session holds its whole share, 32 MiB by default, an answer of over 256 bytes is not saved unless the endpoint's reserve has room. If it is then lost, or dropped from a full send queue, its call ends
"executed: response refused". A call that finds the share full is refused, where it might have got in with a retry.

## Review

An independent review read the change and ran the first reproduction again, which holds. It showed that [a burst of answers is refused](bug-a-burst-of-answers-is-refused.md), which has since been mended.
The tests' check that nothing ran twice is now a set that is never cleared, which is stricter than the list that it replaced.
