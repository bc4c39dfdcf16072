# What replaced a link got rights that were too wide, or came from outside

Found as: an independent review, ops-5 and ops-13

## How it showed

A link led to a file of mode 0644 in a private folder. Its replacement could be read by all.
A link led out of the served folder. Its replacement got the outside file's owner and mode.

## Cause

A replacement took the rights of the link's target, by a plain `stat`.

## Fix

A link is followed only within the served folder. What replaces any other is private, whether or not its target exists.
Each folder on the link's way that is not also above the link takes rights from those who may not enter it. With an ACL or another owner there, the replacement is private.

## Test

In `crates/transfer/tests/transfers/rights.rs`:

- `what_replaces_a_link_is_no_more_readable_than_the_folders_on_its_way_allowed`
- `a_push_takes_no_rights_from_a_file_outside_the_served_folder`

Each was seen to fail without the fix.

## Cost

Such a replacement may need a `chmod`.
