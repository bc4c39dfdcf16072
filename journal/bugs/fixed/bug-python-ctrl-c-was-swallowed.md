# Ctrl-C was lost if it came just as a call failed

Found as: reading the code

## How it showed

Python printed "Exception ignored in: 'hold'" and a `KeyboardInterrupt`, and the program went on.

## Cause

A call's error names its method by `repr`, which runs the handlers of pending signals. Rust's formatting dropped what they raised.

## Fix

What they raise is raised, also from a step, whose calls' errors are results.

## Test

`test_ctrl_c_is_not_lost_while_the_error_of_a_call_is_put_in_words` in `crates/python/tests/test_interrupts.py`: `scripts/test-python -k not_lost`.

## Cost

None known.

## Review

An independent review saw the test fail without the fix. It sent 9,000 signals at random moments into calls, steps, arrivals, quorums, streams and pulls that were failing. Each raised its `KeyboardInterrupt`.
