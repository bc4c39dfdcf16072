# A file that gives its length as 0 was copied as empty, with success

Found as: second-6

## How it showed

A push or a pull of `/proc/version` replaced its destination with 0 bytes. And a pipe with no writer, as a source, blocked for ever.

## Cause

The length was trusted, and a source was opened in a way that waits.

## Fix

A file from which a byte can be read beyond its length is refused, unless it has only grown. A source is opened without waiting.

## Test

In `crates/transfer/tests/transfers/folders.rs`, by `cargo test -p lanebreak-transfer --test transfers folders::`:

- `a_file_that_is_longer_than_it_says_is_neither_sent_nor_served`
- `a_pipe_with_no_writer_is_refused_as_a_source_at_once`

## Cost

One more system call each time a source is opened.

## Review

An independent review read the fix and ran the first reproduction again, which holds. It found no hole.
