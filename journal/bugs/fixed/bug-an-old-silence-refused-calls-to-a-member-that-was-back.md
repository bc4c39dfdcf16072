# An old silence refused calls to a member that was back

Found as: an independent review, mixed-8 and mixed-16

## How it showed

A member crashed, missed one call and restarted. Up to 25 s later, calls that fail fast were refused at once (mixed-8). A hedged call timed out, since that member was its backup (mixed-16).

## Cause

A tenth of a second of silence turns a service's calls away, and its record lasts for 30 s. But only a suspect was probed, and that takes two seconds of tries.

## Fix

A silent peer that has had such calls is probed like a suspect, whenever no call tries it (rule F2). To let the record lapse was weighed, and not built: each later call to a dead member would then wait again.

## Test

`an_old_silence_refuses_no_call_to_a_member_that_has_been_back_for_a_second`, in `crates/proto/src/tests/returns.rs`, failed before the fix.

## Cost

Hellos to a dead member for 30 s after its last call. They make it suspect, which it was not before.
