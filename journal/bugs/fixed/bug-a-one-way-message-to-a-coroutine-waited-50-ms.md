# A one-way message to a coroutine waited for 50 ms

Found as: an independent review, again-3

## How it showed

`send` took 51 ms, in place of 0.3 ms, if its asyncio handler awaited for longer than that. If the handler ended its process after awaiting for 10 ms, the message ended *unknown*.

## Cause

[The fix of names-3](bug-a-one-way-message-succeeded-before-its-handler-began.md) took a Tokio handler's first yield as a sign of its start, but not a coroutine's first suspension.

## Fix

`Responder::send_receipt` is public. A one-way message's task has its loop call that after the task's first step, in which the handler begins.

## What is left

A plain function gives no sign, so its message still waits for its return or for 50 ms. An exit of the interpreter in that time [lost the receipt](bug-a-python-server-exited-without-its-receipts.md).

## Test

    scripts/test-python -k first_suspension

## Cost

One more callback on the loop for each such message.
