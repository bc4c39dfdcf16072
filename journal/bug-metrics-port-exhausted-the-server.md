# With no key, the metrics port used up a server's memory or its descriptors

Found as: storage-10

Status: mended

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
