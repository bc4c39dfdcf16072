# An immutable value outlives a clear if no server that saw the clear answers

Found as: what is left of [an independent review's find](../fixed/bug-a-clear-missed-the-immutable-values-of-an-unlisted-server.md)

Kind: Wrong answers

Users see: A value under an immutable key, as the connectors for vLLM and SGLang use, can come back after `clear` or `delete` has succeeded. Its server must be out of the list at that time, or not be the key's owner, and be either silent or unknown to all the listed servers. It must then be given the key again while every server that knew of the removal is silent, out of the list, or has restarted without its file in `/dev/shm`. A file does not count if its server was in no list with the returning one before. That matters only if the value was bad, or had to be erased. A client of a service that has itself called `clear` does not get it.

What to do: Restart a server before you put it back. If you clear because of bad values, change the connector's tag too.

Proof: The returning server and a new client see exactly what they would see if nothing had been removed, and the other servers had died. Immutable keys are promised to hit then. Only the client's own settings could tell the two apart, and a program that was started before the clear has the same in both.

Other tools: memcached's `flush_all` also reaches only the servers to which it is sent (not tried).

## How it showed

A client stores on the members {A}. Another clears {B}, and B stops. A new client of {A} finds the values, against P270, Q108 and Q110.

## Cause

[Proof 4](../../decisions/a-caches-past-is-dated-facts.md#what-no-design-can-do). An earlier proof said that no design could do better. That was too much: a review pointed out that a generation in the key cures `clear` and keeps the hits.
But `clear` cannot raise a number that a later client will read, unless that client reaches a place that `clear` wrote to. So somebody must publish it beside the list, which is a setting. The connectors' tags are that setting.

## What was tried

- A server now leaves the removals that it knows of in a file. That cured the history in which the only witness restarts on its host.
- Immutable keys were made to need attestation, like ordinary ones. This bug's test then passed, and four tests of their hits failed, since they no longer survived a time with no client. bcfcbf23 had chosen that side.

## Test

`a_clear_holds_for_immutable_values_though_no_server_that_saw_it_is_left` in `crates/cache/tests/histories.rs`. Outside the mark, the client that cleared must miss.
