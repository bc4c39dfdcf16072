# A transfer never ended behind a blocked bulk port, a small MTU or a disk that hung

Found as: storage-3

## How it showed

With port P+1 dropped, with packets over 1,400 bytes dropped, or with the server's disk frozen, `cp` was still running after minutes, and
said nothing.

## Cause

Any refusal restarted the 30 s clock. A long message that gets no chunk is refused just before its deadline, and a peer whose own requests
hang in the store is refused as busy, or for memory, for ever.

## Fix

Only an answer restarts the clock, and a refusal that took half of the deadline counts as a timeout. That alone made load an error: of 120
pushes over 8 Mbit/s, some got no piece through in 30 s.

So a transfer that has had no answer for 10 s asks the server for its outlook, by a call that is never refused. The server says whether a
request is stuck in its store, whether it is syncing that name, and whether other transfers are served, or recover from lost pieces.
`docs/transfers.md` has the limit for each case. A transfer whose smallest pieces fail also sends one at a time, and at last a smaller one
that goes first. With that it moved over a link of 100 kbit/s.

## Test

`a_transfer_waits_out_load_and_ends_when_nothing_gets_through` in `crates/transfer/tests/transfers/patience.rs`, which needs root, `nft` and
`tc`. Five of its cases must end, and six must wait or move: a commit, a full store, a server with no memory and two crowded links, each for
35 s, and a link of 500 kbit/s. The long limits are in `waiting_tests.rs`.

    cargo test -p lanebreak-transfer --test transfers patience

## Cost

A new method, `lanebreak.transfer.outlook`; against a server without it, a refused transfer waits for an hour. A sync of over an hour now
ends its push as `Stalled`. A transfer whose path is broken waits for up to 10 minutes while others crowd its server. One that is crowded
out for 30 s by traffic other than that server's transfers ends as `Stalled`, where it might have waited. Each request takes one more lock
twice; not measured. The limits of ten minutes and an hour are [an open bug](../open/bug-a-transfer-cannot-tell-long-load-from-a-dead-end.md).

## Review

An independent review found that one slow request ended every transfer that had waited 30 s at that server, even one that only waited for a
draft while others were served. An overdue request now counts against another name only if no bytes have moved past it: those of its own peer,
for that peer, and anybody's for the rest. `it_waits_its_turn_at_a_store_that_is_slow_with_anothers_request` failed before that, and
`workload_tests.rs` has the rule. Each piece now costs a pass over the requests being served; not measured.

120 pulls from 40 servers over one slow link had no error in 45 s. Two remainders were mended later:
[a broken path in a crowd](bug-a-broken-path-is-taken-for-a-crowd.md), and [a flood of smaller calls](bug-a-flood-of-calls-stalls-a-transfer.md).

The test itself had once ended a case as `Silent`. A full server does not drop pings: it refuses them, which counts as an answer. But all the
cases shared a process. With 30 copies of that case in one process on crowded cores, two ended so, and in a second run express threads were
seen waiting over a second in `mmap` and `mprotect`, for the process's memory lock. Each case now has a process of its own, with the same
limits and load.
That is not the only way to starve it: one run keeps about three cores busy. Of 20 runs, four at a time on three cores and with the open cases
beside them, 16 passed. The other four were one batch, in which unrelated cases of all four ended as `Silent`; what held them up was not found, but [a pause of the host has that effect](bug-a-paused-transfer-took-its-peer-for-silent.md).
The open cases now run apart.

A second review checked the replaced test. Limits and load are as they were, each of the 13 cases runs in a network of its own, a failure
planted in one fails the test, and failures planted in the open cases do not. One case depends on a race: the calls of
`it_waits_for_a_server_whose_memory_is_taken` must take the memory before its push has moved 50 MB. In 35 runs on three cores it moved at most
5.4 MB. By reading, the rule for overdue requests adds no endless wait but the one that the guide names: refused, while others are served.
