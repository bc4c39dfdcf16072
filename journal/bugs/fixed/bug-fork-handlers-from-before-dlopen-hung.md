# Handlers for `fork` that were older than the library hung in it

Found as: a developer's reading of [the fix for apps-2](bug-a-programs-own-fork-handlers-hung.md)

## How it showed

A program registered handlers with `pthread_atfork`, and loaded the library afterwards, as by `dlopen`. If a handler freed or opened an endpoint, `fork` never returned.

## Cause

Older handlers run inside the library's own: while those hold the list of descriptors, and in a child that has not yet been told from its parent.

## Fix

Each function of the C library first asks whether its thread is in the midst of a `fork`. In the parent it lets go of the list meanwhile. In the child it runs the library's handler at once. One handler now both counts the fork and closes the descriptors.

## What else was considered

A list without a lock. `fork` copies the descriptors before the memory, so a socket that is closed in between would stay open in the child, unlisted.

## Test

`crates/c/tests/forks.c` plays each case again with handlers that it registers before any library starts. Without the fix its alarm ends it.

    scripts/test languages

The test of a child that is slow to start had lost its point when the library's handlers became the oldest. Its own handler is older again.

## Cost

A look at a thread-local variable in each function.
