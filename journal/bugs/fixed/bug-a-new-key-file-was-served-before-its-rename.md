# A reader pulled a new key file before its rename

Found as: an independent review of 0e476101, suspects-11 and ops-5

## How it showed

An operator wrote `cluster.key.new` in the served folder, to rename it. A role that may only pull got it with `cp -r`, and so had the writer's key.
The same review read that a server at the last stage of a move to certificates serves and replaces the key file, which other hosts still accept.
With one export mounted twice, the key file was also served and replaced through the other mount.

## Cause

A key file was known only by its inode, and only if the process had read it.

## Fix

A file of up to 256 KiB that begins as a key file does, and has a key that the process has ever held, is treated as the key file is. A process that serves a folder also notes the file that `LANEBREAK_KEY_FILE` names, whether or not an endpoint uses it.

The list of former inodes was to go with this. It stays, since it also guards a certificate's former private key, and a former key file whose first line is damaged.

## Test

`a_copy_of_the_key_file_is_guarded_too_and_a_file_of_other_keys_is_not` and `the_key_file_that_the_environment_names_is_guarded_though_no_endpoint_uses_it`, in `crates/transfer/tests/transfers/key_file.rs`.

## Cost

A server reads each file of up to 256 KiB whenever it lists or opens that. A copy of the key file can no longer be pulled or replaced, on purpose either.
