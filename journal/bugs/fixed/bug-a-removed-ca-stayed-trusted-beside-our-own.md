# A removed CA stayed trusted if the same edit removed the server's own

Found as: an independent review of 0e476101, suspects-6

## How it showed

The CA file went from `old, new, stolen` to `new` while the server's certificate was from `old`. A caller from `stolen` pulled a file 8 s later.

## Cause

The choice was between the whole new file and the whole old one.

## Fix

The new file is always taken. Only the lowest listed CA of our own certificate is kept beside it. Removed CAs above that one still revoke it, and admit nobody.

## Test

By `cargo test -p lanebreak-tls`:

- `an_edit_that_removes_our_own_ca_holds_up_nothing_else`
- `a_removed_root_above_our_own_ca_admits_nobody_and_still_revokes`

## Cost

A wrong CA file that is well formed now counts at once for all but our own CA.
