# Absurd messages and arguments crashed the interpreter

Found as: python-11

## How it showed

Freeing a million nested `Lent`s or `Pages` overflowed the stack. A stream's item whose pages repeated to more than memory aborted the process. So did `Pages` of endless indices,
and `range(1 << 44)` as a cache's keys.

## Cause

Rust aborts where it cannot allocate, and nothing bounded what Python asked of it.

## Fix

`Lent` and `Pages` refuse to nest. A message has 4,194,304 pieces at most. A stream's item or request of over 256 MiB is refused before it is copied. Sequences go by way of a Python list.

## Test

`test_nothing_absurd_takes_the_interpreter_down` in `crates/python/tests/test_pages.py`: `scripts/test-python -k "absurd or over_256"`.

## Cost

A message in more pieces than that is refused.

## Review

An independent review found that going by way of a list [let sets through](bug-python-cache-paired-a-set-of-keys-at-random.md), and mended that.
