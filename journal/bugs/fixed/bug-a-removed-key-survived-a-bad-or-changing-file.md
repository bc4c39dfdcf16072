# A removed key went on working while its file had a bad line, or kept changing

Found as: an independent review, grpc-7, record-8 and C21

## How it showed

A key was removed, and the new file had a key that lacked a digit, or a comment in Latin-1, or only a key that was commented out. The removed key worked for good.
It also worked for 3 s while a script added a role every 70 ms.

## Cause

A reading counted wholly or not at all: only if it was UTF-8, had no bad line, and was the same 100 ms later.

## Fix

Adding keys still needs all of that, but for the encoding of comments. Removing one needs less: its line is plainly gone from a settled text, or from five readings in a row of a changing one.
A line that has 24 of a key's digits in a row is that key's with a slip, so a typo costs no caller its access. A text with no trace of a key removes none, which [stays open](../open/bug-an-emptied-key-file-leaves-its-keys-working.md).
If the first key goes, and no other has its role, the endpoint calls with a key that nobody holds, and not with another role's.

The file is read every 250 ms, so that five readings fit in the promised second. An error no longer prints a key that was given in place of a path.

## What else was considered

Dropping a key that two readings lack, as the review proposed. A loop that writes a file in place would then expel other roles after only 100 ms. Using the good lines of a bad file: a typo in the first line would change the key that calls.

## Test

    cargo test -p lanebreak --test api key_files

Five of these seven failed without the fix. The other two show what must not change.

## Cost

Two more wakings a second for each endpoint that follows a file. A file that is written in place, line by line, for over 400 ms now loses its later keys until their lines are there. So does one that a full disk cuts in the middle of a line, as one that is cut at a line's end always did.

## Review

An independent review showed that this cost was itself a bug against P122, and found a worse one.

- **guards-1.** A full disk cut the file in the middle of a key, and the later roles were shut out. An error page with a request's number of 64 digits shut out all. The guess that any long run of digits shows a list of keys was wrong.
  A text must now name one of the keys in use. If its last line is unfinished, it says nothing of the keys after the last that it names.
- **guards-2.** A loop wrote the same 40 lines in place, one every 40 ms. The later roles were dropped, and **stayed dropped**, since the settled text equalled the old one and was not applied.
  A settled text is now always applied. A changing file that keeps its inode counts as unfinished.

Three more tests failed before that. So a file's last key that is removed in place stays for as long as the file is then appended to without a pause of 100 ms. That cannot be told from a slow write.

A second review found more (again-2): a cut file in which the last key had moved to the top, and one that ended with the fetcher's error. Both shut out the later roles.
A key is now gone from a damaged text only if its old neighbours are there in order, or it alone is missing at one end. The test is `a_cut_file_removes_no_key_though_one_has_moved_up_or_an_error_follows`.
An error that stands in the place of exactly one key still removes that key, since a mistyped replacement looks the same.

A third review (admin-1) showed that this went too far. A typo anywhere made the text count as cut, so two keys that left one end survived, and so did one that left a sorted file.
A cut spoils only the end. A text whose last line is a key's, even with a slip, is now whole. A key behind `//` or `;` is gone too. The test is `a_whole_file_with_a_slip_loses_every_key_that_has_left_it`.

A fourth (doors-4) put the fetcher's error first, or ended it with a digest, and later roles were shut out again. A text is now whole only if every bad line is a role and nearly a key. The test is `an_error_anywhere_in_a_cut_file_removes_no_key`.
A cut that takes only a key's last four digits, and adds a newline, has the very bytes of a slip.

A fifth (loads-3) showed that other slips, such as `web: KEY`, then kept two removed keys again. A text that still ends with its old last key is now whole too.
