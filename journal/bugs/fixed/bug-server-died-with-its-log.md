# A server whose log had gone died at SIGHUP, and did not drain at SIGTERM

Found as: storage-13

## How it showed

With the reader of its standard error gone, `lanebreak cache` exited 141 on either signal, and lost all that it held. A log on a full disk
made a server panic, and one that nobody read made it wait for ever.

## Cause

The commands that serve wrote with `eprintln!`, which panics on an error and blocks on a full pipe.

## Fix

Every line of a command that serves, the proxies' and `LANEBREAK_LOG`'s too, goes through a bounded queue to one thread, which ignores
errors. At its exit a command gives that a second. Signals are caught from before the endpoint is bound, so none that comes while it serves
can end it undrained.

## Test

`a_server_reloads_and_drains_though_its_log_is_gone_full_or_stuck` in `lab/cli/tests/operating/pipes.rs`:

    cargo test -p lanebreak-lab --test operating its_log_is_gone

## Cost

A log that falls 16,384 lines behind loses lines, as does a process that is killed with some queued.

## Review

An independent review ran a real cache with `LANEBREAK_LOG` at `trace` into a pipe that nobody read, under storms of SIGHUP. It went on
serving and taking new keys, and exited 0 about a second after SIGTERM.
