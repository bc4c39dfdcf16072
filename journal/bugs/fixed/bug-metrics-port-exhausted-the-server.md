# With no key, the metrics port used up a server's memory or its descriptors

Found as: storage-10

## How it showed

One connection that sent 512 MiB with no newline grew `lanebreak cache --memory 16MiB` by as much. With 1,024 descriptors, 491 idle
connections made `serve` refuse pushes, and the metrics port stayed dead after they had closed.

## Cause

The HTTP library had no limit on a line, on connections or on time, and its accepting thread ended at the first `EMFILE`.

## Fix

The port has a small listener of its own, on one thread: 32 connections, 16 KiB for a request's head, and 10 s for a connection. The oldest
connection makes way for a new one, so idle ones keep no scraper out. A failed `accept` is tried again.

## Test

`lab/cli/tests/operating/metrics_port.rs`:

    cargo test -p lanebreak-lab --test operating metrics_port

## Cost

No keep-alive: each scrape makes a connection. One dependency fewer.

## Review

An independent review flooded a real server with idle connections, with scrapes and with junk, at 5,000 to 19,000 a second. Its memory grew by
under 1 MiB, and it kept no descriptor. But the idle flood pushed out 3% of prompt scrapes, and 23% of those whose request came 5 ms late.
Room is now made at the cost of the address that has most connections. `a_flood_from_one_address_closes_no_connection_from_another` in
`crates/cli/src/metrics_port_tests.rs` failed before that. A flood from the scraper's own address, or from 32 others, can still do it.

A second review read that rule and its test, and found nothing.
