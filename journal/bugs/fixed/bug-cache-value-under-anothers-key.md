# A restarted cache stored a value under another's key

Found as: storage-14

## How it showed

In a program that embeds the cache's `Server` and seeds `fastrand`, a value that was sent again after a restart was stored under a key that
somebody else had just offered.

## Cause

Tickets count up from a random start, which came from the thread's generator. The program shares that generator, and a fork repeats it, so
two runs issued the same tickets.

## Fix

The start comes from the operating system. Nothing else in the cache or the commands draws a number that must differ between runs.

## Test

`a_ticket_names_nothing_after_a_restart_though_the_program_seeds_its_generator` in `crates/cache/src/server/tests.rs`:

    cargo test -p lanebreak-cache --lib seeds_its_generator

## Cost

None known.

## Review

An independent review made 20,000 tables of tickets, each after the same seed, and no two began alike. It read the accounts of tickets, and
found no use of `fastrand` outside the tests of the cache, the transfers or the commands. It did not try a fork.
