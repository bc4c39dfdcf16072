# `cp` confirmed a push at an address that its name had lost

Found as: an independent review, last-6

## How it showed

A name had two addresses. During a push its server was killed and came back elsewhere, the name followed, and another server got the old address. `cp` exited 0, with the file only on that stranger.

## Cause

Several addresses may be several servers', so [the mend of copies-5](bug-a-transfer-went-to-the-server-that-got-its-address.md) gave the transfer a bare address. Nothing compared that with the name again.

## Fix

`cp` still keeps to the address, and gives the name too, by `Transfer::require_name`. After an interruption, or if it is late, an answer to a request without a ticket counts only if the name has that address within two seconds. Otherwise the copy fails, and says why.

Two other cures were considered. Following the name would bring copies-5 back, when one of two servers leaves the name while it restarts. Treating the address as silent could wait for ever, since the stranger's answers to pings would end each outage.

## Test

`a_copy_is_not_confirmed_at_an_address_that_its_name_has_lost`, in `lab/cli/tests/operating/copying.rs`. It failed without the fix.

## Cost

Such a copy must be started again. So must one whose own server answers again while the name lacks its address, or the resolver is down, for over two seconds.
