# A push that had failed in its commit, and was then dropped, still replaced its object

Found as: an independent review

## How it showed

A push was cut off for two seconds during its server's last sync, and failed as `Silent`. The path healed and the program dropped the push. When the sync ended, the object was replaced.

## Cause

Only a push's own thread withdrew its commit, and that had ended. After `resume` it also told whichever address the name had by then.

## Fix

`cancel`, and so `drop`, withdraws a commit that was never answered, on a thread of its own. Each withdrawal goes to the server that was asked to commit.

## Test

`a_push_that_failed_while_its_commit_went_on_withdraws_that_when_it_is_dropped` in `crates/transfer/tests/transfers/cancels.rs`.

    cargo test -p lanebreak-transfer --test transfers withdraws_that

It needs root and `nft`.

## Cost

That thread keeps the endpoint for up to a second, unless it is closed. Nobody learns whether it was in time.

## Review

An independent review saw the test fail without the fix. It also dropped the push while the path was still cut, up to 6 s after the failure, and healed the path up to 0.6 s later. Each commit was withdrawn.

It found one that was not. A push was resumed at a second address of the same server, since the first was dead, and was then cancelled. It told only the dead address, and the object was replaced.
It now tells both. The test is `a_push_that_was_resumed_at_another_address_of_its_server_withdraws_its_commit_there`.

A process that ends as soon as its push has failed, as `cp` does, may still tell nobody. The server then has the old object or all of the new.

A second review saw the new test fail without the change.

A push that was dropped after a failure, and not resumed, still told only the address at which it had asked to commit. If that was dead, the object was replaced, though the server had another that worked.
A withdrawal now goes to every address of the name at once, which costs a short call to each. `a_push_that_is_dropped_while_one_address_of_its_server_is_dead_withdraws_its_commit_at_another` failed before that.
