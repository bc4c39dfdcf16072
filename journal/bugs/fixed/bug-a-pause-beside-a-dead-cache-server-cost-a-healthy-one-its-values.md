# With one cache server dead, a short pause cost a healthy one all its values

Found as: an independent review, pools-7. No release had this

## How it showed

One of a service's two servers was killed. Later the other, or the only client, was paused for 0.95 s. None of the healthy server's 46 values came back.

## Cause

A dead member stayed a witness for as long as it was listed. So every later lapse of a lease needed its word, under rule 4 of [the decision](../../decisions/a-cache-believes-only-its-witnesses.md).

## Fix

A client that has found a member silent for three heartbeats has the others enter a view in which its seat is empty. Its keys stay its own, and it is seated again when it answers. It keeps its seat while any server hides values for want of its word.

Letting a client vouch for the whole of a server's pause was the other option. It does nothing for a pause of the client.

## Test

`a_server_that_fell_silent_beside_an_open_client_is_not_needed_after_a_later_pause` in `crates/cache/src/ownership/model_tests`, which failed without the fix.

## Cost

Each such silence is two more views. And a writer that later reaches only the unseated server reaches no witness, which widens [the history that cannot be cured](../open/bug-cache-clients-that-share-no-server-keep-old-values.md):
B is silent, then A is cut off as B returns, the members go to {B} and back, and B is silent again as A returns. If the two ever answer one client together, the old values go.
