# A puller that was paused confirmed a version that its source had warned against

Found as: an independent review of 0e476101, suspects-13

## How it showed

One of three pullers was stopped for a second. A file was added, the source warned the other two, and was killed. The third took its last pieces from them, and succeeded without the file.

## Cause

Only the source's answer to a join carried a warning, and a puller that had heard none went on. It made no joins during its last sync either.

## Fix

A puller asks for the source's word throughout its pull (`folders/listener.rs`). Without the source it commits only if the latest word that it or its neighbours have is no warning, and one of those was listening until the source fell silent (`folders/word.rs`). See [the rule for one whole version](../../decisions/one-whole-version.md).

## Test

`a_puller_that_has_missed_a_warning_gets_it_from_its_peer` and `a_puller_does_not_finish_without_its_source_unless_a_peer_was_listening_to_that`, in `crates/transfer/tests/folders/peers.rs`, and the model.

## Cost

A puller makes up to five short calls a second to its source for this, where it made one to keep the pins. In a crowd of 200 or more it is still one.
A puller whose peers have all gone, or were all paused as the source died, now waits for the source.
