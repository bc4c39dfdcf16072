# In Python, a call that was refused for a mistake never returned its `Lent` message

Found as: an independent review

## How it showed

`call`, `send` and the steps raised `ValueError` for a bad `timeout`, and never called `on_return` (P89). Nor was it called for the messages that came after a bad one, in a step or in a cache's `set`. A pool would have lost those buffers.

## Cause

`on_return` was noted only when its message was exported, and a mistake could come before that.

## Fix

A call notes the `on_return` of all its messages before it checks anything. Nothing is lent until the call is entered: not if its arguments do not fit its signature, as with a peer that is no `str`, nor by a coroutine that never runs.

## Test

    scripts/test-python -k another_mistake

## Cost

None.

## Review

An independent review lent 1,189 messages to calls, steps, quorums, `arrivals`, long calls and responses, with good and bad timeouts and neighbours. Each came back exactly once.
