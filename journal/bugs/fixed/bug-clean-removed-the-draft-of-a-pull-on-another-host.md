# `clean` removed the draft of a pull that was waiting on another host

Found as: an independent review of 0e476101, suspects-10

## How it showed

A pull into a shared folder had waited 65 s for its server. `clean` through a second mount removed its draft, and the pull began from nothing.

## Cause

Where locks do not reach other hosts, a draft counted as given up after a minute without a write.

## Fix

Such a draft moves the time of its own folder every five seconds while it is open, and `clean` counts from that too. This also covers a push that waits its turn, a long comparison and a long sync.
Touching the draft's file would not do, since a commit fails if that time moves.

## Test

`a_draft_that_another_host_has_open_is_kept_however_long_ago_it_was_written`, in `crates/transfer/tests/transfers/cleaning.rs`.

## Cost

A sleeping thread for each open draft on a network file system. A process that is frozen for a minute can still lose its draft.
