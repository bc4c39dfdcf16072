# At stage 2, a server with an expired certificate stayed ready

Found as: an independent review of 0e476101, tools-8

## How it showed

`/readyz` was 200 while callers of the same stage got `Untrusted`.

## Cause

The expiry counted only at stage 3.

## Fix

It counts from stage 2, when the fleet calls by certificate. At stage 1 it calls by key, and the guide says so.

## Test

`an_expired_certificate_makes_a_server_unready_from_the_second_stage_of_a_move`, by `cargo test -p lanebreak --features tls,admin --test certificates`.

## Cost

Such a server also leaves the rotation for callers that are still at stage 1.
