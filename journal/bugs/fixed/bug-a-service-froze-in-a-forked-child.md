# A service froze in a forked child

Found as: an independent review, names-14 and design-16

## How it showed

A Rust program made a `Service::file` and forked. The child's calls went on succeeding at a member that had left the file.

## Cause

The child has none of the service's threads, and nothing noticed that.

## Fix

A service knows its process. In another, its calls end "not executed" and say why, as Python and C refuse it.

To start the threads again was weighed, and not built: the child may have inherited the members locked, or half changed.

## Test

`crates/lanebreak/tests/services/forks.rs` failed before the fix.

## Cost

A child must make its own service even for a fixed list of addresses, which used to work while no member failed.
