# An idle server kept a dead push's draft locked for ever

Found as: storage-9

## How it showed

After a push had died, a push of that name through a second server on the folder, and a pull to that path, waited without end. A draft that
had been deleted kept its disk full.

## Cause

Only the beginning of another push swept the table of pushes.

## Fix

A thread sweeps the table each second for as long as it is not empty. A push that is only waiting its turn keeps its draft, by asking for
the server's outlook. A pull that waits for a draft on its own host gives up after an hour.

## Test

The case `it_gets_a_draft_that_a_dead_push_left_with_an_idle_server` of `a_transfer_waits_out_load_and_ends_when_nothing_gets_through` in
`crates/transfer/tests/transfers/patience.rs`, which needs root, `nft` and `tc`:

    cargo test -p lanebreak-transfer --test transfers patience

## Cost

One thread while a server remembers any push.

## Review

An independent review held a push's last sync for 34 s, and the push still landed. Fifty pushes to one server had one sweeping thread, which
ended when the table was empty and came back with the next push. Ten servers that were dropped left none. By reading, a push that is forgotten
wrongly only begins again. It found nothing.
