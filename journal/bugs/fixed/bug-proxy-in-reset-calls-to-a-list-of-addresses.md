# `proxy in` reset every call whose target listed several addresses

Found as: an independent review, layers-4

## How it showed

A grpcio client with the target `ipv4:127.0.0.1:50052,127.0.0.2:50052`, or with `%2F` in its authority, got `INTERNAL` and no outcome.

## Cause

h2 resets a stream whose authority it cannot parse as a URI's.

## Fix

The screen gives h2 the authority as an ordinary header, and the inlet puts it back if it parses. Otherwise the server sees its own address.
Judging it in the screen would take a second Huffman decoder. [The find's other cases](../open/bug-the-proxies-fail-odd-calls-that-grpcio-carries.md) are open.

## Test

    cargo test -p lanebreak-grpc --test proxies authorities

## Cost

Each request's header block is moved once in memory. Metadata named `lanebreak-authority` is not passed on.
