# Idle connections cut a probe that was slow to ask

Found as: an independent review, grpc-10 and journal-27

## How it showed

A probe connected to the admin port, and sent its request 50 ms later. Forty idle connections came from its address meanwhile. Thirty probes of thirty got no answer.

## Cause

With 32 connections open, the port closes the oldest of the address that has most, however young it is.

## Fix

The listener has `TCP_DEFER_ACCEPT`, so a connection takes a place only once its request begins to come. A request that is there whole is answered before the next is accepted.

## What else was considered

A grace for each connection, with newcomers left in the backlog. A flood from one address would then fill the backlog, and keep out probes from all others.

## Test

    cargo test -p lanebreak-lab --test operating slow_to_ask

## Cost

None.

## Review

An independent review filled the backlog of 128 with 300 idle connections (guards-6). The bug was then back, and without SYN cookies no address could connect. The backlog is now `net.core.somaxconn`, which is 4,096 by default.
More idle connections than that still do the same. The test now has those 300, and failed before.
