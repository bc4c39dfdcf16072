# Endpoints that closed each other from inline handlers hung

Found as: an independent review

## How it showed

Two endpoints in one process each closed the other from an inline handler, at the same moment. Neither `close` returned, nor would any later one.

## Cause

A close waits for the endpoint's threads, unless it is called on one of them. Here the own thread of each waited for that of the other.

## Fix

A lane's thread notes which endpoint it waits for (`crew.rs`). A close that would complete a ring of such waits only begins, as an endpoint's close of itself does.
Any other close still returns with the ports free, in an inline handler too.

## Test

`crates/lanebreak/tests/api/lifecycle.rs`: `endpoints_may_close_each_other_from_inline_handlers`, with rings of one to three, and `an_inline_handler_that_closes_another_endpoint_finds_its_ports_free`.

    cargo test -p lanebreak --test api -- close_each_other closes_another

## Cost

One close of such a ring returns before its ports are free.

## Review

An independent review saw the test fail without the fix. It ran 150 rounds in which two to five endpoints each closed all of them at once, some with Tokio handlers too. None hung, and all ports came free with no further `close`.
The list of waits has one lock for the process, which a child of `fork` could inherit held. That [is mended](bug-a-forked-child-could-inherit-a-held-lock.md).
