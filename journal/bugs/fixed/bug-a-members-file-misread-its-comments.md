# A members file listed a member that was commented out, and refused a comment in Latin-1

Found as: an independent review of 0e476101, among the leads of its report on operators' tools

## How it showed

`;10.0.0.3:7400` was a member, though such a line takes a key out of a key file. One comment in Latin-1 made the whole file unusable.

## Cause

A semicolon separated names wherever it stood, and the file had to be UTF-8 before its comments were dropped.

## Fix

A line that begins with `;` or `//` is a comment. Within a line a semicolon still separates names. Only what is outside comments must be UTF-8.

## Test

`a_comment_lists_nobody_and_may_be_in_any_encoding`, in `crates/lanebreak/tests/services/files.rs`.

## Cost

A list whose line begins with a separating semicolon loses that line's members.
