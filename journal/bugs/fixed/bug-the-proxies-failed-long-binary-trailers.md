# The proxies failed long binary trailers

Found as: a lead of an independent review, beside layers-4

## How it showed

A binary trailer of 900,000 bytes turned a success into `UNKNOWN` (P83, P86), though a trailer of text may have 1 MiB.

## Cause

The limit counted binary values in Base64, which two C cores do without.

## Fix

A response's headers and trailers count as the application has them (`decoded_bytes` in `crates/grpc/src/wire/headers.rs`). The limits on their encoded forms follow from that.

A request still counts in Base64, and is refused as not executed. A server of the previous release would fail a longer one in a way that looks like its handler's error.

## Test

    cargo test -p lanebreak-grpc --test proxies before_they_are_encoded
    scripts/test-python -k an_odd_call

## Cost

`proxy out` reads a header block of up to 1.8 MiB before it refuses it, where it read 1 MiB.
