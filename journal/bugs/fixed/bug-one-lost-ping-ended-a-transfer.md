# Transfers that crowded a slow link said that their peer had fallen silent

Found as: a test that failed by chance

## How it showed

120 pushes from four hosts shared a link of 8 Mbit/s, whose queue dropped a quarter of the packets or more. In 5 of 8 runs some ended as `Silent`, also with cores to spare.
No host had been [paused](bug-a-paused-transfer-took-its-peer-for-silent.md): in the runs that logged it, each such ping had been watched for all of its 1.6 s.

## Cause

Each transfer had one ping under way, and took its failure for silence, though the peer was answering its neighbours. The tries of one ping can all be lost,
and a retry needs a token of the retry budget, for which all of an endpoint's calls compete.

## Fix

A quiet peer is pinged every 100 ms, whether or not the last ping has ended. A first try needs no token. The peer is silent only if a ping and all after it go unanswered.
An endpoint's transfers share the pings to a peer, and every answer from it (`transfer/src/client/ping.rs`), so a crowd sends fewer than before.

## Test

`it_waits_its_turn_on_a_link_whose_rate_is_not_known`, a case in `crates/transfer/tests/transfers/patience.rs`, which needs root, `nft` and `tc`. `ping_tests.rs` has the sharing.

    cargo test -p lanebreak-transfer --test transfers waits_out_load

## Cost

A dead peer leaves up to 16 failed pings in an endpoint's counts, where each transfer left one. All but one of the transfers to it may notice up to 100 ms later, which is within the 2 s.

On that link the crowd moves less: about 2 MB in 35 s, against 4 to 12 MB just before this fix, and 18 to 21 MB a few commits earlier (before 51a1e13, which changed the express window). Half of the packets are then dropped.
The link is slower than the least rate that the bulk lane assumes. That the pings' answers used to make the express window hold pieces back is a guess. A random pause of up to 6 s after a lost piece gave 6 MB, and was not kept.
That is now [a bug of its own](../open/bug-a-crowd-of-transfers-wastes-a-slow-link.md).

## Review

An independent review ran 60 scenes on real sockets. Up to ten pulls, to memory and to files, waited for one peer, while others that shared their pings began and were cancelled.
In 20 the peer was cut off, and every pull ended as `Silent` within 1.61 s. In 40 it was away twice for 1.2 s, or 30% of packets were lost each way, and no pull failed.
By reading, no wake-up can be lost for long: each transfer wakes by itself when the next ping is due.
