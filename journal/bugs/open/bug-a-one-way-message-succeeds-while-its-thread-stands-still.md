# A one-way message succeeds while its handler's thread stands still

Found as: what is left of [names-3](../fixed/bug-a-one-way-message-succeeded-before-its-handler-began.md)

Kind: Lost data

Users see: `send` can succeed before its handler's first statement has run, if its thread alone gets no core for 50 ms at just that point, while the rest of the server runs. A crash of the server then loses the message.

What to do: Use `call` for anything that must not be lost. Even a `send` whose handler has started is lost if the server crashes before the handler is done.

Proof: Two promises conflict for a handler that neither returns nor yields: `send` succeeds only once it has started, and `send` does not wait for it to finish. A thread that stopped just before its first statement looks the same as one that is inside it. So the library must guess, or fail every message to a slow handler, or have handlers say that they have begun. It guesses.

Other tools: A TCP `send` succeeds even if the receiving program never reads the bytes (tried).

## Cause

A message must succeed while its handler still runs, and a plain function gives no sign that it has been entered. So the library goes by time (P16).

## What was tried

The fix for names-3 waits for a sign wherever there is one. Nothing can be exact for the rest: the library's last instruction comes before the handler's first, and a thread can stop between any two.
The thread's state in `/proc` was considered and not built. It cannot tell a handler that sleeps from a thread that waits for Python's lock, and says nothing of a goroutine.

An independent review rejected the first proof, which took the second promise for a necessity. Its cure, to confirm only on a sign and else end *unknown*, was built: see the commit "Try confirming a one-way message only on a sign from its handler".
It cures this bug's test. But `no_kind_of_handler_has_to_finish_first` then fails for four of its five kinds of handler, and so does a handler that closes its endpoint. Every `send` to a handler that blocks for 1.9 s would wait that long and raise.
That is the plain use of `send`, against a loss that needs a starved thread and then a crash. To keep it, each such handler would need a new call, so the cure was taken back.

A pause of the whole process, as by a signal, a quota or a hypervisor, [no longer counts](../fixed/bug-a-message-with-a-short-timeout-succeeded-before-its-start.md).

## Test

An expected failure in `crates/lanebreak/tests/api/one_way.rs`.

    cargo test -p lanebreak --test api stands_still
