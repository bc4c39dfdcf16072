# A push replaces a write through a memory map that came before its server first read the file

Found as: an independent review, what is left of [a rewrite with the same time](../fixed/bug-a-rewrite-with-the-same-time-escapes-the-fence.md)

Kind: Lost data

Users see: A program changes a served file through a memory map just as a push over that file begins. The push replaces the file, instead of failing as `Superseded`. That takes a write before the server has read the page, or has synced the file on ext4 or XFS, or a server that may not read the file.

What to do: Do not push over a file that a program has mapped for writing. Have that program write a new file and rename it.

Proof: A write to a page that is dirty moves no time and raises no event. So until the server has read that page, the file looks exactly as if the write had come before the push, which must then replace it.

Other tools: `cp` and `mv` replace their target whatever has been written to it meanwhile.

## What was tried

[The server reads the old file twice](../../decisions/gits-rule-for-a-changed-file.md), or syncs it so that later writes move its times. That catches every later write.

A lease would show that some program has the file open to write, but not whether it writes. Refusing such a file would refuse the replacement of any file that a program keeps open.

## Test

An expected failure in `crates/transfer/tests/transfers/operators/rewrites.rs`: `a_file_that_is_patched_through_a_map_before_its_first_reading_is_not_replaced`.
