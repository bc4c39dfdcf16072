# A folder with a live log could not be copied

Found as: an independent review, last-5

## How it showed

A log got a line every 0.8 s, and each `cp -r` of its folder failed as `Changed`. On an overlay a line every 4 s was enough, and a copy of the log alone failed too. 44806875 did all these in 0.1 s.

## Cause

Two fixes. A copy begins only once [its folder has rested for a second](bug-a-folder-was-confirmed-without-its-later-files.md), and a file on an overlay was delivered only [five seconds after its last write](bug-a-half-written-file-of-another-user-was-confirmed.md).

## Fix

`folders/logs.rs` watches a file that has grown. It is a log if it is text, is closed between its lines, keeps the lines that it had, gains at most 256 KiB, and still grows after five seconds. The copy has it as it stood at the survey.
A file that comes to rest makes a new version, as before. So the exception applies only where there is no new version to take. [The decision](../../decisions/when-a-source-is-finished.md#logs-and-smaller-folders) has the other designs.

An overlay's lease misses only maps. So there, text that ends with a whole line, and that no visible process has mapped, need not settle.

[Other folders that never rest](../open/bug-a-folder-that-never-rests-cannot-be-copied.md) still fail.

## Test

In `crates/transfer/tests/folders/logs.rs`. `a_folder_with_a_live_log_is_copied_though_lines_come_meanwhile` and `on_an_overlay_text_has_to_settle_only_if_it_is_mapped` failed without the fix. The other two pin what is no log.
last-5's script holds, with and without an overlay. So do those of field-1, field-2, copies-10 and copies-11.

## Cost

The first copy of such a folder took 7 to 8 s, and a server's later ones 1.4 s. A pull's source hashes the folder twice.
A table that is saved as slowly as a log, by opening it for each few lines, is copied with the lines that it has. So it is when it is copied alone.
