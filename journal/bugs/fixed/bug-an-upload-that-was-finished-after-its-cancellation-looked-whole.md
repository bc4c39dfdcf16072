# A Rust upload that was finished after its cancellation could look whole

Found as: an independent review of 0e476101, clients-2

## How it showed

A client dropped its responses, which cancels the stream, and then called `finish`. Now and then its handler read a clean end (P47).

## Cause

The drop only left news for the trunk's task. If the drop and the finish both fell between that task's reading of its news and its next batch, the batch had the clean end.

## Fix

A client's responses stop its requests as they are dropped, and a `finish` of stopped requests is a failure. tonic's client had [a guard of its own](bug-a-dropped-calls-upload-looked-whole.md) for this, which is gone. [The decision](../../decisions/who-owns-a-streams-end-turns-and-pauses.md) has the table of all such cases.

## Test

It uses the ends of two other streams to run its steps within the trunk's turn:

    cargo nextest run -p lanebreak-stream responses_were_dropped

## Cost

A stream's responses keep a reference to its requests until they end.
