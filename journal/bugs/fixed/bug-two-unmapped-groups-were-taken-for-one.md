# In a user namespace, two groups were taken for one

Found as: an independent review, keeper-14

## How it showed

A server in a user namespace replaced a file that only one group could read. The new file had another group, and the same mode (P146).

## Cause

Every group that a namespace does not map has the same number there.

## Fix

That number names nobody, unless the namespace maps all of them. A replacement then gets the rights of one whose group cannot be kept. The same goes for owners, and for the folder of drafts.

## Test

    cargo test -p lanebreak-transfer --test transfers namespace_cannot_name

## Cost

In such a namespace, a file that really is `nogroup`'s loses that group's own rights, unless the receiver is root there and only the file's owner, another user, may write it.

## Review

An independent review found that a container's root then took `nobody`'s files away from it (volumes-9). Root's powers reach only files whose numbers are mapped, so it now tries them on the old file. The test is `nobody_keeps_its_file_in_a_user_namespace_that_maps_it`.
