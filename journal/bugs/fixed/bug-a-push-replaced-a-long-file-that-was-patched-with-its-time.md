# A push replaced a long file that was patched with its length and time kept

Found as: an independent review, what was left of ops-6

## How it showed

During a push, another program changed one byte of an object of 8 MB, and set its time back. The push replaced that file.

## Cause

The byte lay between the [samples](bug-a-push-replaced-a-file-that-was-rewritten-with-its-time.md). The time of change shows such a write, but also a link or a `chmod`, which may fail no push.

## Fix

A server watches the last 1,024 files that pushes may replace, by `inotify` (`rewrites.rs`). That reports writes, and neither links nor rights. A write gives the file a new version, whatever its times say.

A hash of every byte lost by argument. Taken before the claim, it would leave the order of two pushes open for minutes. Taken after it, it misses a patch during the reading, which takes about as long as the push.
[A patch that no running server could see](bug-a-rewrite-with-the-same-time-escapes-the-fence.md) was still missed, and its fix has replaced the watch.

## Test

`a_push_does_not_replace_a_long_file_that_was_patched_with_its_time_kept`, in `crates/transfer/tests/transfers/operators.rs`, failed without the fix.

## Cost

One descriptor for each process whose served files are replaced. A push that begins after such a patch fails as `Superseded` if its server then restarts.
