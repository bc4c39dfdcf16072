# Two short pauses in a row ended a stream

Found as: an independent review of 0e476101, bindings-3

## How it showed

An idle stream's client was stopped for 0.8 s, ran for 0.3 s, and was stopped again. After six such pauses, 9 of 18 streams had ended (P49).

## Cause

The silence allows for news that is two holds old, and one pause. After a pause the news was older by that pause, and the client then asked for a whole hold more.

## Fix

A client asks for no longer a hold than keeps its news two holds old. After a pause that is none, so both ends have fresh news within two round trips.
Two pauses of a server that are each over two seconds [can still end a stream](../../runs/a-review-of-the-fixes-to-streams-and-connectors.md#left-open).

## Test

    cargo nextest run -p lanebreak-stream fresh_news

## Cost

One more call after a pause.
