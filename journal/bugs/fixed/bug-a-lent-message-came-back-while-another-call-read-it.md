# A `Lent` message came back while another call read it

Found as: an independent review of 0e476101, bindings-2

## How it showed

`asyncio.gather` sent one `Lent` to two peers, and `on_return` refilled the buffer. The slower peer's handler got old and new bytes, and both calls succeeded. A step of three calls with one `Lent` ran `on_return` three times.

The review also suspected that the messages which a step's generator has yielded never come back if it then raises. That was so.

## Cause

Each use kept its own reference to `on_return`, and knew of no other. A generator's calls were gathered by `list`, which drops them on an exception.

## Fix

A `Lent` counts its open uses, and the end of the last calls `on_return`. A coroutine is a use from when it is made, or the first call could end before the second had started.
A `Lent` that is sent again after it has come back comes back again, unless a blocking method refuses that call for an argument's type. A generator's messages are returned if it raises.

To refuse a second use would have been simpler, but one shard for many peers is what `Lent` is for.

## Test

    scripts/test-python -k "three_times or of_two_calls or generator_raises"

## Cost

Two atomic operations for each use. A program that counted on one `on_return` for each call that shares a `Lent` needs a `Lent` for each call.
