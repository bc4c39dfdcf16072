# A signal did not end `lb_poll` while that spun or read packets

Found as: an independent review, clients-8 and bindings-15

## How it showed

With `polling=busy`, 20 C servers of 20 ignored SIGTERM. With the default polling, 30 of 30 did while they were being pinged.

## Cause

Only `EINTR` told of a signal, and only a sleep gives that.

## Fix

An `lb_poll` that may wait blocks its thread's signals, and lets them in only within `ppoll` and `epoll_pwait`. `epoll_pwait` alone would not do, since it looks for a signal only if it is about to sleep.

## Test

`one_signal_ends_a_poll_that_spins_or_reads` in `crates/c/tests/api.c`:

    scripts/test languages

## Cost

Two more system calls for such a poll, and one for each pass. Go's polls never wait, and pay nothing. While the poller is awake, the kernel gives a signal for the whole process to any other of the program's threads that takes it.
