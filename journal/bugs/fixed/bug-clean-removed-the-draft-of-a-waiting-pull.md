# `clean` removed the draft of a pull that was waiting for its server

Found as: an independent review, before `clean` was released

## How it showed

A `cp` of a file waited out its server's restart, and `lanebreak clean` ran meanwhile. The copy was right, but 63 MB were sent instead of 19.
`clean` also listed the mark in each folder that a given-up push had made as a draft that "may be in use".

## Cause

Only a lock shows that a draft is in use. A file's pull gave its lock up at the end of each run, and took it again once the server had answered.

## Fix

After an outage the draft stays open for two seconds, and a run that begins within them keeps it. `clean` passes over the marks.

Keeping it until the `Transfer` is dropped was the other option. A program that starts a new pull while it holds the failed one would then wait for its own lock.
On a network file system `clean` still goes by the time of the last write.

## Test

`crates/transfer/tests/transfers/cleaning.rs`.

## Cost

A sleeping thread. A new pull to the same path waits for up to two seconds, if the failed one has not been dropped.
