# After a SIGHUP, a key that had left the file was accepted for ever

Found as: storage-11

## How it showed

A key was added to the file, the server was sent SIGHUP, and the file was restored 50 ms later. The key went on working. Also,
`LANEBREAK_KEY_FILE=<(...)` failed in every command.

## Cause

Two readers. The signal's handler set the keys behind the thread that follows the file, which acts only when the text differs from the last
that it saw itself. And a command read the file once to check it and once more in the endpoint, which a pipe does not allow.

## Fix

SIGHUP wakes the follower, which alone reads the file, waits for it to settle, and reports. A file that is missing for a moment just after
the start is still followed. A command reads a pipe once, and gives its keys to each of its endpoints.

## Test

`a_key_that_leaves_the_file_just_after_a_sighup_is_refused` in `lab/cli/tests/operating/service.rs`, and `the_keys_may_come_from_a_pipe` in
`pipes.rs` beside it:

    cargo test -p lanebreak-lab --test operating -- just_after_a_sighup from_a_pipe

## Cost

A changed file takes effect 0.1 s after SIGHUP, and not at once.

## Review

An independent review rewrote a real server's key file with old, new, empty and unusable keys under a storm of SIGHUPs, twelve times. A second
after each storm, only the key in the file was accepted. It checked that the split of `Process::start` in the tests' support changes no test.
The cache's library client binds several endpoints, so by its code it cannot take its keys from a pipe; that was so before.
