# A server of 100 streams refused some calls of 100 workers

Found as: an independent review of 0e476101, bindings-11

## How it showed

100 workers each made one long call at a time, to a server with `MaxStreams: 100`. 2,406 of 30,000 were refused as overloaded (P55).

## Cause

A stream on a trunk kept its place until the next `Fetch` confirmed its end. Its client's next `Open` could come first.

## Fix

The place is freed as the trunk sends the end. Such a stream may still hold megabytes, so no more may be in that state than the server has places.

## Test

    cargo nextest run -p lanebreak-stream freed_its_place

## Cost

Clients that confirm nothing can make a server keep twice `max_streams` streams of full size.
