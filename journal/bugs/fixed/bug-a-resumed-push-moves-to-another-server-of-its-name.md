# A program's push moved to another server of its name when it was resumed

Found as: an independent review's lead, copies-5. A Python push with `resume_for` showed it, at 44806875 too.

## How it showed

A name had the addresses of two servers with different folders. The first was away for two seconds, and the second confirmed the resumed push. A pull by that name could then give the old file.

## Cause

As with calls, [each silence moves a transfer on](bug-a-transfer-never-moved-on-from-a-dead-address.md) to its name's next address. That is what programs rely on if the addresses are one server's, or if the servers share a folder.

## What was tried

A transfer kept to the address that had answered for as long as its name had that, as `cp` does. That mends this case. But a server with two addresses could then no longer be reached once one was cut,
and `a_push_that_was_resumed_at_another_address_of_its_server_withdraws_its_commit_there` failed. It was undone.

## Fix

Once a push has a draft, it asks any other address of the name who is there (`home.rs`). It moves only to the same run of its server, or to a server of the same folder. Otherwise it stays, for as long as the name has its address.
A stranger's answer does not end the outage, so `resume_for` still runs out. A server of 44806875 does not say who it is, and a push moves on from it as before.

The first version stayed at the dead address if it was cancelled while it asked, and so could not withdraw its commit. The test that is named above showed that.

## Test

In `crates/transfer/tests/transfers/restarts.rs`, `a_push_that_is_resumed_keeps_to_its_server_though_its_name_has_another` failed without the fix. Another test there moves between two servers of one folder.

## Cost

A push whose server never returns, and stays in the name, must be started again. A resume waits 1.6 s more for each other address that is silent too.
