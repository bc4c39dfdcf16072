# A program's own handlers for `fork` hung in the library

Found as: an independent review, apps-2 and apps-4

## How it showed

A C program called `pthread_atfork` before its first `lb_open`, and its handlers opened or freed an endpoint. `fork` never returned (apps-2).
A child that was forked with no free descriptor kept its parent's ports (apps-4).

## Cause

The library registered its handlers at its first socket. So the program's ran inside them, while they held the list of descriptors. And a child closed a socket only by putting a new descriptor in its place.

## Fix

The handlers are registered as the library is loaded. A child that gets no new descriptor closes the socket first.

A lock that its holder may take again would not do, since `lb_open` makes its sockets on another thread.

## Test

`crates/c/tests/forks.c`:

    scripts/test languages

## Cost

Each `fork` takes a lock, even in a program that has opened no endpoint.
