# A batch that began before a server joined stored on its keys' former owner

Found as: an independent review, pools-10. No release had this

## How it showed

B joined {A} during a store of 5,000 keys. The keys were later replaced or deleted on B, and B left. 2,485 of 2,545 old values came back, with one client and no fault.

## Cause

A batch places its keys once. Each part of it then got a permit under the new members, which checked the other servers' views but not the client's own. A took the value after it had given the key away, and so believed it when the key came back.
The model placed each key by the members of the moment, and so could not see this.

## Fix

The client's own view must give the key to that server too. The server also checks that against the view that it is in. A `clear` during which the members change now fails, since it may have missed a server.

## Test

`a_batch_that_began_before_a_server_joined_leaves_no_value_with_a_keys_former_owner` in `crates/cache/tests/histories.rs`, which failed without the fix. The model now first tries each store at every other member.

## Cost

The keys of such a batch that have moved fail with `Moving`.
