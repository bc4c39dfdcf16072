# The tests of two versions of NFS drew the same folder

Found as: a run of CI

## How it showed

NFS 3's scenes failed as they made their first folder: "File exists".

## Cause

By reading: both versions mount one export, and `fastrand` is seeded by the clock, which can be the same for two processes of a guest.

## Fix

A folder's name begins with that of its file system.

## Test

    scripts/test-file-systems

## Cost

None.
