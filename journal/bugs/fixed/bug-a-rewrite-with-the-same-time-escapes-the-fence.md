# A push replaced a long file that was patched with its length and time kept, unseen by its server

Found as: an independent review, what was left of ops-6

## How it showed

During a push, another program changed a small part of an object of over a MiB, and gave it its old time to the nanosecond. If it did so while the server was down, or from another host, the push replaced that file.
Beyond ext4 and XFS a file of any length was lost in this way, unless its time was a whole second.

## Cause

Only the time of change (ctime) shows such a write. A link or a `chmod` moves that time too, and each commit links the old file itself, so versions left it out.
[Samples](bug-a-push-replaced-a-file-that-was-rewritten-with-its-time.md) and [a watch](bug-a-push-replaced-a-long-file-that-was-patched-with-its-time.md) stood in for it, and each had gaps.

## Wrong guess

This was held to have no fix. If the server is killed before it has read the old file, a `chmod` and a patch look alike, and the argument assumed that the push must then go on. It can fail instead, which loses nothing.

## Fix

[Git's rule](../../decisions/gits-rule-for-a-changed-file.md): if the ctime has moved, the file is read again and compared with its first reading. Without a first reading the push fails as `Superseded`. The watch is gone, and samples are no part of a version.

## Test

`a_push_does_not_replace_a_file_that_another_host_has_patched_while_its_server_was_down` and five more, in `crates/transfer/tests/transfers/operators/rewrites.rs`, and a scene of `scripts/test-file-systems`.
They replace an expected failure that demanded another *version* of a patched file. The version now stays, and the push fails all the same.

## Cost

See [the decision](../../decisions/gits-rule-for-a-changed-file.md#cost).
