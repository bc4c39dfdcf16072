# A clear reported success, and immutable values came back

Found as: an independent review. [Immutable keys](../../decisions/immutable-cache-keys-need-no-owner.md) had made it, before any release

## How it showed

Forty immutable keys were stored on two servers. One server was unlisted, `clear` succeeded, and all were stored anew. When the server was listed again, 22 keys gave the old value, against P69, P270, Q108 and Q110.
The connectors choose such keys by default, and `clear` is their user's remedy for bad pages.

## Cause

Immutable keys skipped all six [ownership rules](../../decisions/a-cache-believes-only-its-witnesses.md). A store claimed no view, so no server or client knew of the former member, and that server believed an immutable value whatever it heard.

## Options

| Design | Verdict |
|---|---|
| SGLang's `clear` always begins a new era in its keys | Not built. It protects one engine until it restarts, and that engine stops sharing. Other engines, LMCache and `delete` gain nothing |
| The servers keep an era, which `clear` renews | Not built. Eras need an order that survives restarts, and clients to carry them between servers. Views already do that job |
| Keep all six rules | Every promise holds, but values miss after a second with no client, which is what immutable keys are for |
| **Skip only rules 4 and 6** | Chosen |

## Fix

An immutable key takes a permit like any other. Its permit leaves out rule 6's floor and wait (`ownership/agreement.rs`), and the server's doubts do not hide it (`ownership/ledger.rs`).
A client that has called `clear` applies rule 6 to every key. That costs it nothing, since it wants no older value.

## Test

`a_clear_or_delete_reaches_the_immutable_values_of_a_server_that_is_unlisted` and `immutable_values_survive_their_servers_absence_from_the_list`, in `crates/cache/tests/histories.rs`. The model plays only ordinary keys.

## Cost

As for ordinary keys, a store may wait for a change of members, an idle client makes calls, and a client that stores with another list moves keys. The test that such a client costs no value was removed.
[One history](../open/bug-an-immutable-value-outlives-a-clear-that-no-server-recalls.md) still brings a removed value back.
