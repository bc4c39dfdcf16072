# A crash loop erased the watermarks of quiet sessions

Found as: an independent review, mixed-12

## How it showed

A server was restarted nine times in two seconds. The next calls of its 300 quiet callers ended `SessionLost`.

## Cause

A watermark passed to at most eight successors, however quickly they came.

## Fix

It also passes to any successor within a minute of the first, by the system's clock. A wrong clock only changes how long it is kept.

## Test

`a_crash_loop_keeps_a_watermark_for_a_minute_however_quick_it_is`, in `crates/proto/src/express/watermarks_tests.rs`, fails without the fix.

## Cost

The file can hold a minute's worth of a crash loop's sessions.
