# Tests that changed with the layers

No limit, seed or load changed. Imports and names apart:

| Test | Why | Now |
|---|---|---|
| `transfers_share_their_pings_and_what_they_hear` | An endpoint's table of peers is swept when a watch begins, and no longer when one ends | It begins another watch, and then finds the first gone |
| `a_child_that_was_forked_while_a_transfer_began_may_watch_its_own_peers` | The process-wide lock that it held no longer exists | It holds the lock of the parent's endpoint. It can fail only if endpoints come to share that again |
| The cache's tests that give `streams` | That counts bulk threads of one endpoint, where it counted endpoints | Their text is the same |

An independent review found that the new `a_call_ends_as_overloaded_if_no_other_member_is_left` counted the tries of only one of its two calls. It now counts both, at the server.
