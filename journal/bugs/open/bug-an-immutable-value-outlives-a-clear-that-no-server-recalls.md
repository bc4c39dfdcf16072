# An immutable value outlives a clear if no server that saw the clear answers

Found as: what is left of [an independent review's find](../fixed/bug-a-clear-missed-the-immutable-values-of-an-unlisted-server.md)

Kind: Wrong answers

Users see: A value under an immutable key, as the connectors for vLLM and SGLang use, can come back after `clear` or `delete` has succeeded. Its server must be out of the list at that time, and either silent or unknown to all the listed servers. It must then return while no running server that answers knows of both it and the removal. That matters only if the value was bad, or had to be erased. A client of a service that has itself called `clear` does not get it.

What to do: Restart a server before you put it back. If you clear because of bad values, change the connector's tag too.

Proof: The returning server and a new client see exactly what they would see if the cache had only been idle, or its other servers had died. Immutable keys exist to hit in those cases. Ordinary keys miss in them.

Other tools: memcached's `flush_all` also reaches only the servers to which it is sent (not tried).

## How it showed

A client stores on the members {A}. Another clears {B}. A new client of {A} finds the values, against P270, Q108 and Q110.

## Cause

Immutable keys skip rules 4 and 6, and so choose the hit in histories 1 and 2 of [the decision](../../decisions/a-cache-believes-only-its-witnesses.md#what-no-rule-can-do). Ordinary keys do so only under a fixed list.

## What was tried

The other four rules apply to immutable keys, and carry a removal to a former member through any server that knew it. To apply all six would end this, and make immutable keys ordinary.

## Test

`a_clear_holds_for_immutable_values_though_no_server_that_saw_it_is_left` in `crates/cache/tests/histories.rs`. Outside the mark, the client that cleared must miss.
