# A transfer to one member of a service went to another, and succeeded

Found as: an independent review, drafts-2 (design-12)

## How it showed

Two members restarted during a transfer, and got each other's addresses. A push to `store-a` was confirmed by `store-b`, and a pull gave `store-b`'s object.

## Cause

A transfer kept its member's first address through every resume. A search found the same mistake twice more: a transfer to a plain name looked it up only at the start of a run, and so not after a quick restart, and `cp` looked its name up only once.

## Fix

`route.rs` keeps the name, or the member that first answered (`Choice::member_at`). It is located again at each run, and after each stale ticket. A ticket binds a request to one server, but any server answers a request that has none.
So such an answer counts only if the name still leads to its address afterwards. Looking only beforehand would not do, since a call waits for up to two seconds for whoever takes the address.

A name that gives a few of its addresses at a time would fail that check for ever, so a run moves for it at most twice. `cp` passes on the name, unless that has several addresses.

## Test

In `crates/transfer/tests/folders/outages.rs`. Each failed without the fix.

- `a_transfer_that_is_resumed_follows_its_member_to_another_address`
- `a_transfer_follows_its_servers_name_through_a_restart_that_is_too_quick_to_fail_it`

## Cost

A lookup after each restart, and after a first answer that took over 0.1 s. If the resolver is down just then, the transfer ends as `Silent`.

## Review

An independent review found two faults that the fix had made. Each test failed before its mend.

- copies-3: a folder's pull failed at its last listing if the name of its live server had moved on. A listing now names its server's run, which is checked against the name only once: `a_pull_finishes_with_its_live_server_though_the_name_has_moved_on`.
- copies-5: after a pause, `cp` finished its push on another server of the same name. It now keeps to the address of a name that has several: `a_copy_waits_for_the_server_that_has_answered_though_its_name_has_another`.
