# In Python, a file's error swallowed the cancellation of a push

Found as: an independent review

## How it showed

By reading, and then with a stand-in for the transfer. A push whose commit is turned down, as by a server that has restarted, reads its file again.
If that read fails as its task is cancelled, the task got an `OSError`, and never heard of its cancellation.

A pull cannot meet this. One whose rename was delayed, and then failed, was cancelled as it should be.

## Cause

A transfer that has reached its commit holds a cancellation back until its result has come. It raised the cancellation in place of the package's own errors, but a file's error is none of those.

## Fix

It does so for an `OSError` too.

## Test

    scripts/test-python -k asked_to_commit

## Cost

None.

## Review

An independent review read the fix, and cancelled 400 pushes and pulls of files at random, half of them as their folders were removed. Every task ended cancelled. It did not make a real push read its file again.
