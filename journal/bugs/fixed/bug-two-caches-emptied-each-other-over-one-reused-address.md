# Two caches emptied each other when a server of one got an old address of the other

Found as: an independent review, pools-1 and pools-9. The error for an older server is pools-2

## How it showed

Two caches shared a key. A server of each restarted, and one got the other's old address. The servers that never restarted kept 0 of 109 and 0 of 104 values.
With a service of names the epochs had this too. For `dns:` and fixed lists, [the five rules](../../decisions/a-cache-believes-only-its-witnesses.md) brought it.
Within one cache, an idle client likewise emptied a member when another got its old address.

## Cause

Heartbeats go by address, so no name was looked up again, and both caches' clients claimed the new server. Each followed its view to the other's servers, took those for members that had left, and had them forget everything.

## Fix

A new process at a member's address counts only once a call by that member's name has reached it too. But the resolver itself may be late, so that is not enough.

A view has a lineage, which it inherits. A client follows no view of another lineage, and such a view takes no keys from a server that it never seated. So only the disputed server loses its values.

Counting only the views of servers that know each other would not do. Once the disputed server has been in both caches, its record is just that of a member which went from {A, B} to {B, C}.
And ignoring the other lineage altogether would let A keep old values when that is what did happen. So a witness that has been in another lineage counts as one that has restarted.

A client that meets a server of an earlier version now says so, where it used to advise storing again.

## Test

`a_server_that_two_caches_take_for_their_own_costs_neither_the_values_of_its_others` and `a_server_of_an_earlier_version_is_called_that` in `crates/cache/tests/histories.rs`. Both failed without the fix. So did `an_idle_client_does_not_take_a_stranger_at_a_names_old_address_for_its_server` in `names.rs`.

## Cost

One more round trip as a client first meets a server. Lineages brought [two bugs of their own](bug-lineages-kept-apart-two-halves-of-one-cache.md).
