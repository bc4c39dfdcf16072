# A private file arrived readable by all, and a program lost its execute bit

Found as: an independent review

## How it showed

Files of mode 0600 and 0755 both arrived as 0644, alone or in a folder. rsync keeps both modes.

## Cause

No mode travelled. Every new file was made as 0666, less the umask.

## Options

| Design | Fault |
|---|---|
| Put the modes in the manifest | Its hash names stored drafts, so none would resume. A `chmod` would make another version, and split the hosts that share one |
| Ask for the modes by the manifest's hash | Two folders may have the same contents and other modes |
| Give a single file its mode at the commit | Its draft would be readable until then |
| Make a folder's files with their modes | A draft that is resumed has the modes of an earlier attempt |
| Read the umask | `umask` changes it for every thread, and a default ACL overrides it |
| **Send the modes at the end of existing messages** | Chosen |

## Fix

A new file gets its source's mode within the receiver's umask, without set-ID or sticky bits, and its owner may always read and write it (`crates/transfer/src/mode.rs`).
A replacement keeps the old file's rights, as before.

A single file's draft is made with that mode. A folder's draft lies in a private folder, and gets its modes whenever it is opened (`folders/modes.rs`).
Hosts that share a folder's pieces all take the modes from the source.

With an ACL, the group's bits are the ACL's mask. So a file of mode 0600 that one more user may read shows as 0640. Its group gets no more than others.

## Test

`crates/transfer/tests/transfers/modes.rs`.

## Cost

A reader under another user can no longer read the copy of a private file. Python's `tempfile` makes such files and folders.

A folder's modes take two bytes for each run of equal modes, in one message, and one `stat` of each entry of the draft. It has not been timed.
Owners, groups and ACLs do not travel, so a group's rights go to the receiver's group, as with `cp`. A file system without modes keeps its own.
