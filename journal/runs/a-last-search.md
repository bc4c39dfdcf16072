# A last search

An independent review looked for lost data and wrong answers in streams, the cache, transfers without their commit, tonic over Lanebreak, and their Python wrappers. It looked above all at what follows a cancellation. Its programs were not kept.

## Found, and mended

- [A store that was given up undid a later one](../bugs/fixed/bug-a-late-value-undid-a-later-store.md).
- [A dropped tonic call's upload could look whole](../bugs/fixed/bug-a-dropped-calls-upload-looked-whole.md).
- A descendant with its ancestor's very id [passed for it](../bugs/fixed/bug-a-forked-child-could-inherit-a-held-lock.md#review).

## Found sound

| Tried | Result |
|---|---|
| 270 Python streams and long calls, from generators on threads and on loops. At some item the generator exited, forked, or raised `KeyboardInterrupt`, `GeneratorExit`, `StopIteration`, `StopAsyncIteration` or `CancelledError`. Or its endpoint was closed or forgotten, its loop was stopped, all its tasks were cancelled, its process ended, or the client closed | Each was whole or an error. No item was wrong |
| 4,802 tonic uploads whose client's runtime shut down, and 39,055 that were finished | None of the first looked whole. Each clean end of the others had every byte |
| The mended cache from Python, for 60 s with 10 kills and 27 pauses of up to 2.1 s. Six clients stored, deleted, and gave stores up | Of 2,059 hits none was torn, or older than a confirmed store or delete. Every miss had a cause |
| By reading: a stream's pipes, parts and endings; a transfer's passes, sources, pulls and store in memory | Nothing new. Transfers were not stressed again |

## The earlier withdrawal of a long request

[That fix](../bugs/fixed/bug-a-call-that-waited-was-withdrawn-too-late.md) gave the simulated `chaos` one more error. Each call's end was compared, with and without it.
It withdraws one more call, which then ends *not executed* and had ended *unknown*. From there the two runs differ, and one more call finds its server unreachable. The fix itself fails no call there that had succeeded.

On the virtual network, 2,175 calls of 9 KB to 2 MB waited 1.7 to 1.9 s for a successor, whose frames took up to 30 ms and whose grants up to 100 ms.
With the fix, 189 went from *unknown* to *not executed*, and no other outcome changed. None that was called *not executed* had run.

Not covered: packet loss, and pauses of a stream's processes, which the third searches had.
