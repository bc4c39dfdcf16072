# A declared call did not wait for its buffer

Found by: an independent review, on real processes

## How it showed

A `call_into` of an idempotent method went through a service, whose member was killed and came back at once. It ended `SessionLost`, where it should be sent again, 7 times in 31 kills. Calls without a buffer never did.

## Cause

The service chose a member for the second try while a bulk thread still had the buffer for the first. It then gave up.

## Fix

The call waits for the buffer, as it would for a member.

The review also saw that such a call gets no backup, so 11 timed out in 10 kills of a member that stayed dead. Two calls cannot share one buffer, and the guide's table had left that out. [That was mended later](bug-a-call-into-a-buffer-stayed-with-a-dead-member.md).

## Test

It forces the order that real processes showed by chance.

    cargo test -p lanebreak --lib a_call_waits_for_the_buffer
