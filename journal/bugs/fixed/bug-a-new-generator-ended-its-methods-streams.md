# Giving a method a new generator ended its open streams

Found as: an independent review, bindings-8

## How it showed

After `endpoint.handle` in Python, ten streams of ten ended `SessionLost`.

## Cause

Each generator got a new `Server` with an empty table, which then got the old streams' calls.

## Fix

A method keeps its `Server`, and only the generator for new streams changes.

## Test

    scripts/test-python -k a_new_generator_for_a_method

## Cost

None.
