# As a container's first process, `cp` died of SIGSEGV on SIGTERM

Found as: an independent review, ops-24

## How it showed

One SIGTERM, as from `docker stop`, ended it with a crash.

## Cause

It raised the signal, and then aborted. The kernel delivers neither to a first process that does not catch them.

## Fix

`crates/cli/src/signals.rs` has a first process exit with 128 plus the signal's number. The second signal to `cp` or to a server goes the same way, which has no test of its own.

## Test

`as_a_containers_first_process_a_copy_exits_on_sigterm` in `lab/cli/tests/operating/copying.rs` failed without the fix.

## Cost

None.
