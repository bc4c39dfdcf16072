# `Config::validate` accepted partitions that cannot work

Found as: an independent review

## How it showed

With `partitions: 0` a server divided by zero, and a `partition` of 16 or more spoiled the route. The library never passes those.

## Cause

They were not checked.

## Fix

They are now: `ConfigError::Partition`.

## Test

`crates/proto/src/tests/sessions.rs`: `partitions_that_no_route_can_name_are_not_valid`.

    cargo test -p lanebreak-proto --lib sessions

## Cost

`ConfigError` has one more variant.

## Review

An independent review saw the test fail without the fix. Of every `partition` with up to 39 `partitions`, 256 pairs are valid, and each carried a short call and a long one. Those include a `partition` that is not under `partitions`.
