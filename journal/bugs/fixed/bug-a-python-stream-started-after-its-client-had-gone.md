# A Python stream started after its client had gone

Found as: an independent review, bindings-4, bindings-5 and bindings-6

## How it showed

A long call that waited for a thread ran after Ctrl-C had closed its client, and after a pause of its server in which the client had given up. With a contended GIL, 15 of 1,150 began up to 757 ms after their deadline. Plain calls did none of this.

## Cause

1. A cancelled stream's `Close` is sent by a task on another thread, and the endpoint had closed by then.
2. A silent client was noticed only by a timer, and the handler's thread could wake first.
3. The deadline was checked on the thread that took the request, and the generator then began on a new one.

## Fix

1. `close` first shuts down the runtime of its own streams, so each tells its server.
2. The start asks the clock whether the client has been silent for too long (`Exchange::client`).
3. A stream starts on its own thread, by the same `Taken` as under asyncio.

## Test

    scripts/test-python -k 'closing_a_client_cancels or starts_no_long_call or begins_after_its_deadline'

## Cost

`close` waits for one more thread, if the endpoint has opened a stream.

## Review

An independent review still saw a third of the waiting streams start after `close` (guards-8). The first test had passed by chance. The `Close` now left, but the endpoint's close cancelled it like any call, and a server that read both together never started it.
An urgent call now runs though it has been cancelled. The test closes twelve clients, and failed before that.

The test of the pause then failed 4 runs of 12 on a loaded machine. The first guess was that its handler had stopped waiting before the pause. It had not: the client's `Close` lay in the socket, and counted as news of a live client until the stream's task had run.
A `Close` now renews nothing.
