# `lanebreak_key_info` showed a key that nobody has

Found as: an independent review of 0e476101, among the leads of its report on operators' tools

## How it showed

After `revoke` of a server's last key, the metric had an unknown fingerprint with `first="true"`.

## Cause

An endpoint whose own key has gone calls with a random one, so that it never calls in another role. That key was listed with the others.

## Fix

It is left out, and no other key is then marked as the first.

## Test

`the_metrics_show_no_key_in_place_of_a_first_one_that_has_been_revoked`, in `crates/lanebreak/tests/api/key_files.rs`.

## Cost

None.
