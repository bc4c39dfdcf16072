# While the resolver fails or is stale, a name's calls reach whoever has its old address

Kind: Wrong answers

Users see: If a server's address passes to another that holds the same key, while DNS fails, is slow or still gives the old record, calls by name run on that other server. That ends once DNS gives the new address.

Found as: an independent review, hedges-3. It is what is left of once-1 and once-2

## Cause

A name is [looked up again](../../decisions/an-address-is-trusted-for-a-process.md) when its address has a new process. With no good answer, nothing tells a stranger from the same server after a restart.
By P164 the last known members outlive their resolver, so the call goes ahead, against P17.

## What is left to try

A server would have to know its own name, and a hello to state the name that was dialled. That changes the wire and the settings, and has not been attempted.
A resolver that answers rightly in 0.3 s is enough to misdirect four or five calls. Those could wait longer for it.

## Test

    cargo test -p lanebreak --test services while_the_resolver_fails
