# 300 KB of compressed headers took nearly 2 GiB in the proxies

Found as: second-7

## How it showed

1,000 calls on one connection, from a client with no key, took 1,579 to 1,917 MiB. Nothing bounded calls or connections.

## Cause

One byte of HPACK names 3,700. Each call's were spelt out, up to 1 MiB, and nothing counted the total.

## Fix

A call's path and metadata beyond 8 KiB are charged to 32 MiB that all calls share, for the call's whole life. `proxy in` charges them as they arrive, before h2
decodes them, and every server, `proxy out` included, before its service sees them. A call that finds no room is *not executed*. `proxy in` takes 4,096 connections
and 32,768 calls, and closes a connection that has sent no preface in 20 s.

## Test

`crates/grpc/tests/proxies/memory.rs`: `compressed_metadata_takes_little_memory`, `long_paths_share_a_budget_at_the_server_until_their_calls_end`,
`the_inlet_takes_only_so_many_connections`.

    cargo test -p lanebreak-grpc --test proxies memory -- --test-threads 1

## Cost

Only about 30 calls with 1 MiB of metadata can be open at once. A client that takes the whole budget makes others' calls with over 8 KiB fail, *not executed*.

## Review

An independent review sent 12,000 calls on twelve connections, each of which spelt out to between 4 KB and 925 KB. Neither proxy took over 170 MB. A connection with half
a preface was closed after 20 s. It added a test of the limit on calls, in `crates/grpc/src/proxy/inlet/screen_tests.rs`.
