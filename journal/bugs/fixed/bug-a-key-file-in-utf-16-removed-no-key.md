# A key file in UTF-16 removed no key

Found as: an independent review, a lead of `admin`

## How it showed

An operator removed a key, and the editor saved the file as UTF-16. The server warned, and went on accepting the key.

## Cause

No line of such a file parsed, and none seemed to name a key.

## Fix

Files of keys and of members are read as UTF-16 if they begin with its byte-order mark.

## Test

    cargo test -p lanebreak --test api saved_as_utf16

`an_unusable_file_is_refused_with_the_reason` gave UTF-16 as its unreadable encoding, and now gives Latin-1.

## Cost

None.
