# `cp` panicked after a good copy, when its output could not be written

Found as: an independent review, field-8

## How it showed

With standard output on /dev/full, `cp` exited 101. So did `keygen` and `ping`.

## Cause

`println!` panics if it cannot write. Only a broken pipe was handled.

## Fix

The hook that handled that ends every command with the error and exit code 1. `cp` says that its summary is lost, and still exits 0.

## Test

`a_command_whose_output_is_on_a_full_disk_says_so_and_a_good_copy_still_succeeds` in `lab/cli/tests/operating/pipes.rs` failed without the fix.

## Cost

None.
