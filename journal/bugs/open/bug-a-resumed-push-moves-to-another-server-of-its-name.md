# A program's push moves to another server of its name when it is resumed

Kind: Restarts, failover and the rest

Users see: If a plain name has the addresses of two servers with different folders, and the first is away for over two seconds, a resumed push from Python or Rust is confirmed by the second. A pull by that name may then give the first's old file. Name a member of a service instead.

Found as: an independent review's lead, copies-5. A Python push with `resume_for` showed it, at 44806875 too.

## Cause

As with calls, [each silence moves a transfer on](../fixed/bug-a-transfer-never-moved-on-from-a-dead-address.md) to its name's next address. That is what programs rely on if the addresses are one server's, or if the servers share a folder.

## What was tried

A transfer kept to the address that had answered for as long as its name had that, as `cp` does. That mends this case. But a server with two addresses could then no longer be reached once one was cut,
and `a_push_that_was_resumed_at_another_address_of_its_server_withdraws_its_commit_there` failed. It was undone.

## Test

    cargo test -p lanebreak-transfer --test transfers keeps_to_its_server
