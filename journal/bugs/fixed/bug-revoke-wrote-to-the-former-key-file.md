# `revoke` wrote to the former key file, and reported success

Found as: an independent review of 0e476101, ops-2

## How it showed

On NFS one host replaced the key file and kept the former one. Another host ran `revoke` three seconds later. It printed "revoked", the key still worked, and the backup had the new text.

## Cause

`revoke` opened the file by a cached name, and only then had the name looked up again to read it. A rename on a local disk, while `revoke` waited for its lock, did the same.

## Fix

It has the path looked up again first, and starts over unless the path still leads to the file that it has locked. After the write it reads the path once more, and fails unless that has the new text.

## Test

`a_key_is_revoked_in_the_file_that_has_the_name_and_not_in_the_former_one`, in `lab/cli/tests/operating/revoking.rs`.

## Cost

One more reading of the file.
