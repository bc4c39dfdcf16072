# A paused cache server loses its values if it misses an edit and its clients end

Found as: what is left of an independent review of the new design, cache-4 and cache-11, by the developer's reading

Kind: Lost data

Users see: A cache's server is paused or cut off for over a second. Meanwhile another member joins or leaves, or another's name is pointed at an address that stays silent for over a second. If the clients that saw this have all ended before the server is back, it can lose its ordinary values. Immutable ones stay.

## How it showed

In the model, under a service: B is silent, A leaves, and a second client takes over from the first. B returns with none of its values, against P74. If A's name moves instead, that is against P69.

## Cause

Only a client that watched all of B's silence can attest it, or one that finds its predecessors' word with another member. That word says that there was one list, and that each name was where the views have it. So it ends at such a change.

## What was tried

[One client that runs throughout](../fixed/bug-a-paused-cache-server-lost-its-values-when-another-left.md) now keeps the values, and so do [clients that take turns while a name moves to a server that answers](../fixed/bug-a-paused-cache-server-lost-its-values-when-clients-took-turns.md).
Letting the word run on through an edit gave old values in the model, when the design was made. It would have to carry the departures and moves that the client saw. That was not built.

## Test

`a_paused_server_keeps_its_values_through_a_change_that_only_an_earlier_client_saw` in `crates/cache/src/ownership/model_tests/losses.rs`. Outside the mark, the server that was not paused must keep its values.
