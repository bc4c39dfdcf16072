# With a long CRL, a server that woke from a pause served a revoked caller

Found as: an independent review of 0e476101, tools-16 and design-13

## How it showed

With a million entries, about 155 pulls ran in the 2.4 s after the server woke. With no pause the revocation took 2.4 s too, and reading the file used over half a core.

## Cause

Calls waited 450 ms for the files, whether the file system hung or the file was being parsed. x509-parser built every entry, and did so again to check the signature. The file was read four times a second.

## Fix

After a pause, calls wait until a new reading has been taken up. Only a single read that hangs for 400 ms ends the wait. With no pause, they wait in the same way once a change has been in work for too long. The entries are walked once, for their serial numbers.
A file of over 1 MiB is not read while its inode, length and times stay the same, once they have done so for twelve readings.

## Test

By `cargo test -p lanebreak-tls`:

- `after_a_pause_a_reading_is_waited_for_however_long_it_takes_to_work_through`
- `after_a_pause_a_file_system_that_hangs_is_not_waited_for`
- `a_change_that_takes_long_is_overdue_until_it_is_in_use`
- `a_long_crl_is_not_read_again_until_it_changes`

And `calls_wait_for_a_reading_that_is_sure_to_come_however_late_it_is`, in the crate `lanebreak`.

## Cost

A server starts all calls later if its CRL changed during its pause, or takes over about 1.5 s to parse.
With a million entries and no pause, a revoked caller was last served 1.0 s after the change in three runs, and an idle server used under 1% of a core. That was a test build on a busy machine. With the serial numbers in a hash set, and not in a sorted list, it was 1.5 to 1.9 s.
