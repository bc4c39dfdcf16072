# Hosts that pull a folder in a role call each other with their first key

Found as: an independent review, a lead of the review of keys and roles

Kind: Restarts, failover and the rest

Users see: `call_as` for a folder's source does not cover the other pullers. If they refuse the first key, each host takes the whole folder from the source.

## How it showed

A puller had the keys `first` and `reader`, and called its source as `reader`. Its peer saw requests of the role `first`. The copy was exact.

## Cause

An endpoint shows one key to an address, and `call_as` names addresses. A puller learns its peers' addresses from the source. It sends them only requests for pieces.

## What was tried

Two cures were considered, and neither was built. A puller could `call_as` for each peer. That would change the role of all the program's other calls to that address, and would let a source choose addresses to be called in a role: a worse fault.
Or it could shun peers to which it would show another key, which ends sharing where it works today. A cure needs sessions of two keys with one address.

## Test

An expected failure in `crates/transfer/tests/folders/peers.rs`: `a_puller_calls_its_peers_in_the_role_in_which_it_calls_its_source`.
