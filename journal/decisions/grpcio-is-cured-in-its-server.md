# grpcio's cut uploads are cured in its server

## The problem

grpcio shows a read that has failed as the clean end of the requests, and learns of the cancellation afterwards. A handler then commits half an upload.
`proxy out` had [a defence](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md): a false message before each reset, a late timer, and a standby process with copies of the messages, to write the cut if the proxy died.
It took thirteen reviews, still had fourteen tests marked as failing, and had faults of its own: 16 false bytes, 1.2 s too much time, and healthy uploads refused.

An independent review then ran the control that had been missing. With no Lanebreak at all, grpcio 1.86.1's asyncio server took 100 of 100 cuts for whole, and the threaded one 11.
One message over the default limit of 4 MiB did it 20 times of 20, through healthy proxies with a standby. The server fails that read itself, so no proxy could have helped.

## Options

| | Cuts taken for whole | |
|---|---|---|
| The standby (694d3396) | 20 of 20 with a message over 4 MiB | The server's own failures are out of its reach, as is the death of both processes |
| An end marker from the sender | 0 of 9,920, in the review | It rests on no order, but every client, or the proxy, must add a false message |
| **An interceptor that reads again after the end** | 0 of 159,120, in the review | It needs nothing of clients, and also guards calls that bypass the proxies. It rests on an undocumented order, which a test pins |

## The interceptor

The review's prototype covered a coroutine that iterates, and relied on grpcio's cancelling the handler's task. That is not enough. Each part below was removed alone, and `test_grpc.py` run, less its ten cases of registered handlers:

| Removed | Failed, of 33 | What it is for |
|---|---|---|
| Everything | 27 | |
| The second read | 19 | The cancellation comes after the first failed read |
| Looking whether the call was cancelled | 11 | grpcio cancels only the call's task. A reader in another task, under `wait_for`, or on a sync handler's thread saw two clean ends |
| One more turn of the loop before that look | 2 | The cancellation and the second read can come in one turn |
| Letting a read outlive its reader | 3 | After a read has timed out, grpcio refuses the next while the first is under way, and shows that as the end. No cut is needed |
| `is_active`, in the threaded server | 1 | A request that cannot be deserialized ends the requests too |

An asyncio context cannot say whether the client cancelled. Two signs were considered and not built. `Task.cancelling` is missing in Python 3.10, and also counts the handler's own `asyncio.timeout`.
Catching `CancelledError` on its way into the handler has that second fault too. So the handler gets a task of its own, and only grpcio can cancel the call's.

A sync handler under asyncio has no `read`, and its iterator is a generator, which cannot be read again. The interceptor finds the asyncio context behind it with `gc.get_referents`, and fails the call if that is gone.
The alternative was to run such handlers itself, but the server's thread pool is private too, so they would have left the pool that the user gave.

Hand-made HTTP/2 then cut uploads to every kind of handler, sixteen at a time on busy cores: by a reset at a random byte, a close, a TCP reset, a deadline, an oversized prefix, and a reset straight after the head.

| Taken for whole | asyncio | threads |
|---|---|---|
| grpcio 1.86.1 alone | 1,112 of 2,104 | 304 of 4,090 |
| With the interceptor | 0 of 10,819 | 0 of 15,827 |
| grpcio 1.76.0 on Python 3.13, with it | 0 of 6,649 | 0 of 7,509 |

That run found one more way. A client that sends `END_STREAM` in the middle of a message is not cancelled: the core drops the part, and the handler sees a clean end, with or without the interceptor.
The client did end its stream, so the planned invariant allowed it. `proxy out` now resets such a request.

**The order does not hold in grpcio 1.49.** The review had seen no failure there in its cuts, but one run of `test_grpc.py` did. A real client then sent messages over the limit, to a handler that only reads and to one that also writes.
Of those uploads 1.49.1 took 1 of 2,628 and 18 of 2,440 for whole. 1.62.3, 1.76.0 and 1.86.1 took none of 5,068, 5,460 and 7,596. The module therefore refuses to load under a version before 1.62.
The first guess was that a blocked write delays the cancellation. It does not: with responses stalled by either window, none of 16,491 cuts looked whole in those four versions.

The cost was within the noise. Over 6,000 messages of 100 bytes, in three runs, the asyncio server took 278 to 335 µs of processor time a message without the interceptor and 283 to 307 with it, and the threaded one 272 to 290 and 257 to 293.
Uploads of 1 MB messages through test builds of the proxies moved 300 to 350 MB/s with the standby, and 328 to 370 now.

## The proxy

This part and the next describe the first guard. It now [refuses every call](../bugs/fixed/bug-proxy-out-gave-uploads-to-an-unguarded-grpcio.md) to a server that it does not know, and holds nothing.

**The invariant:** `proxy out` sends `END_STREAM` only if the client did. It knows a C core by an HTTP/2 setting, and gives one streamed requests only if the interceptor answers a probe, or `--server-checks-uploads` is given.

- **Each connection is probed**, when it first carries a request that has not all arrived. A probe at start-up would fail a proxy that starts first. An answer that connections shared, as the old question about compression was,
  would be wrong after a restart, and for an old and a new server on one port, which grpcio allows by default.
- **Only the interceptor's exact answer counts**, since a handler for all methods may say `OK`. A server that is too busy for the probe is asked again.
- **The probe has no timeout.** An event loop that is blocked for seconds is no reason to refuse an upload. A unary call stops waiting for it after 0.1 s.
- **A unary request is held** until its one message and its end are both there. HTTP/2 does not say which kind a call is, so a second message shows a stream, and so does a wait of 2 s between messages:
  a unary client has sent everything at once, and no Lanebreak call takes longer. A shorter wait would refuse unary calls in a pause.
- **A reset does not overtake a held request.** That keeps two earlier fixes ([one](../bugs/fixed/bug-a-cancelled-short-upload-reached-grpcio-as-an-empty-one.md), [two](../bugs/fixed/bug-grpcio-lost-the-tail-of-a-finished-upload.md))
  for uploads of one message, without following the frames that h2 writes: the proxy waits until the server has answered its `SETTINGS`, and 0.1 s more. The cancellation is that much late.

Each rule has a test that failed without it. Eight of `test_proxies.py` fail with the old proxy, and 19 with an interceptor that only answers the probe. The audit's scene `proxies` held with two seeds.

## What is left

[An independent review](../runs/an-independent-review-of-grpc-and-cache-names.md) has since mended four faults, and checked the first case below.

- **An upload of one message to a server without the interceptor passes**, as it must if unary calls do. If the server fails that read, as for its size or by its own timer, or the proxy dies in the middle, the handler sees an empty upload, as it would without Lanebreak.
  Only refusing every call to such a server would close that, also where it has no streamed requests at all. So the interceptor is a stated precondition, and the refusal only catches its absence.
  Such uploads were ended within 6 ms of their start, on calm cores, with and without a server whose loop stalls for 40 ms. None of 7,715 that were cancelled looked empty, nor any of 3,615 through the old proxy.
  Of 4,962 that timed out, 1 did, and none of 3,787 through the old proxy, whose reset came before the server's timer. On overloaded cores 2 of 195 did. A later timer would hide that, and was the fault that this change removes.
- A C core behind another HTTP/2 proxy, or with `grpc.http2.true_binary` off, is not recognised.
- The proxies' other two open bugs do not come from the standby, and stay: [a failure in a long response](../bugs/open/bug-a-failure-in-a-long-message-was-internal.md) is `proxy in`'s,
  and [shared connections](../bugs/open/bug-calls-that-share-a-connection-stall-each-other.md) come from a lack of descriptors. An upload now takes one descriptor in the proxy, where it took five.
