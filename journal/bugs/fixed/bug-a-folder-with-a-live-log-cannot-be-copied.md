# A folder with a live log could not be copied

Found as: an independent review, last-5

**This fix [gave wrong answers](bug-a-file-with-a-logs-name-was-copied-in-part.md), and was undone with its tests.** The bug is [open again](../open/bug-a-folder-that-never-rests-cannot-be-copied.md). The code is in 031e88b9.

## How it showed

A log got a line every 0.8 s, and each `cp -r` of its folder failed as `Changed`. On an overlay a line every 4 s was enough, and a copy of the log alone failed too. 44806875 did all these in 0.1 s.

## Cause

Two fixes. A copy begins only once [its folder has rested for a second](bug-a-folder-was-confirmed-without-its-later-files.md), and a file on an overlay was delivered only [five seconds after its last write](bug-a-half-written-file-of-another-user-was-confirmed.md).

## Fix

A survey takes a file for a log if it is named like one, is text, is closed between its lines, and was written to in the last ten minutes (`folders/logs.rs`). The copy has it as it stood then, and later lines are no change.
A version stays on offer for those who pull it while its folder only gains lines.

An overlay's lease misses only maps. So there, a log that no visible process has mapped need not settle.

[Other folders that never rest](../open/bug-a-folder-that-never-rests-cannot-be-copied.md) still fail.

## The first attempt

It went by behaviour alone: text that still gained a few lines after five seconds. An independent review broke that in five ways.

| Find | Fault | Mend |
|---|---|---|
| trees-1 | A table that was saved by `>>` for 25 s was confirmed with 30% of its rows | The name counts |
| trees-2 | On an overlay, text that an unseen process rewrote through a map arrived as a mix | The same |
| trees-7 | A line every 7 s was too rare for a log, and too frequent to settle | No watching is needed any more |
| trees-6 | A folder with a log that also lost a file never gave the same manifest twice | Lines do not count there either |
| trees-10 | Each puller's look replaced the others' version, and up to 5 of 12 failed | Earlier versions stay on offer |

The second attempt had a fault too (trees-11). A `metrics.json` that was replaced during the survey arrived as the new bytes, cut to the old length. A survey now holds each log to its inode and its last 4 KiB.
`a_file_with_a_logs_name_that_is_replaced_during_the_survey_is_not_cut_to_its_old_length` failed without that.

## Test

`crates/transfer/tests/folders/logs.rs`. `a_folder_with_a_live_log_is_copied_though_lines_come_meanwhile` and the test of an overlay failed without any fix. Those of an overlay, of appending and of one line failed with the first attempt.

## Cost

A pull's source hashes the folder twice. Data that is saved by appending lines, under a log's name, is copied with the lines that it has. So it is when it is copied alone.
A short file with such a name that is replaced by a longer one after it has been sent passes for a log that has grown, so the copy has the old one, whole.
On an overlay, such a file that an unseen process rewrites through a map can still arrive as a mix.
