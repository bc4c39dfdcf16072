# A service's call into a buffer had no pages

Found as: an independent review of 0e476101, design-10

## How it showed

By reading. Through a service, or by name with a certificate, a response into a buffer never travelled as a page, and several threads could not write it at once. It cost only speed.

## Cause

The wrapper that brought the buffer back between tries passed on neither `runs` nor `is_plain`, and both had defaults.

## Fix

[The wrapper is gone](../../decisions/a-loan-has-one-owner.md), and each try's buffer is readied for a page as a plain call's is. The protocol's `Buffer` has no defaults for what kind of memory it is.
The public `ReceiveBuffer` keeps its two, so that programs still compile. The library's own wrappers of it deny Clippy's `missing_trait_methods`.

## Test

It fails on 0e476101.

    cargo nextest run -p lanebreak --test services a_response_into_a_buffer_comes_as_a_page

## Cost

None.
