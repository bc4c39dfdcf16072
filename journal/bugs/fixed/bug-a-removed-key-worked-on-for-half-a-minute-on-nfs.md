# A removed key worked on for half a minute on NFS

Found as: an independent review, admin-6

## How it showed

A server read its keys by NFS. On another host an editor renamed the file to a backup, and wrote a new one without a role. That role was served for 26 s, though SIGHUP said that the keys were reloaded (P122, P182).

## Cause

The client's cached name led to the backup. Transfers had met this, and files of keys and of members had not got the cure.

## Fix

Both kinds of file are now read by `paths::read_afresh`, which first asks the server about each folder on the way. The transfers' further step for FUSE, a link that fails, is not made four times a second on a folder of secrets.

## Test

The scene "a key file that an editor has replaced is read anew", on real NFS:

    scripts/test-file-systems

## Cost

One system call for each folder of the path, at each reading. On NFS each is a round trip.

## Review

An independent review (doors-6) kept the file on a tmpfs below an NFS folder, and stopped that server. The question hung, and a removed key went on working. Only the folders on the file's own file system are asked about now. CI has no test of that.
