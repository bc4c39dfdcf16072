# A C core that something else vouches for takes cut uploads for whole ones

Found as: an independent review, grpc-3

Kind: Wrong answers

Users see: With `proxy out --server-checks-uploads`, a C++, Ruby or grpcio handler that does not check its uploads may treat a cancelled upload as complete. So may such a handler behind another proxy that is built on grpc-go or hyper, even without the flag.

What to do: Add [Lanebreak's interceptor](../../../docs/grpc.md#python-servers) to grpcio servers. In C++ and Ruby, end each upload with a message that says it is complete.

Proof: gRPC's C library, inside the server, shows the handler a failed read as the normal end of the upload. A read can fail there whatever the proxy sends, as when a message is over the server's size limit.

Other tools: With no proxy, grpcio took 18 and 59 of 200 cancelled uploads for complete, in two runs (tried).

## How it showed

With the flag and no interceptor, grpcio stored 21 of 180 cancelled uploads as whole. C++ has taken 25 of 150 oversized ones for whole.
By reading, `proxy out` also takes a proxy that is built on hyper for tonic, and judges all the servers behind any other proxy by the one that gets its probe.

## Cause

gRPC's C core shows a failed read as the end of the requests. Only Python has [an interceptor](../../decisions/grpcio-is-cured-in-its-server.md) that mends this.

## What was tried

`proxy out` once sent a false message before each reset, with a standby process for its own death (694d3396). It still let 20 of 20 oversized uploads look whole.
No proxy can do better: the server fails that read by itself, after bytes that it must be sent if its limit is higher. So such servers are [refused by default](../fixed/bug-proxy-out-gave-uploads-to-an-unguarded-grpcio.md).
Removing the flag would shut out every C++ and Ruby server, sound or not.

An independent review showed the case of another proxy (rpcs-7). Behind a forwarder in grpc-go, an unguarded grpcio took 53 and 37 of 400 cancelled uploads for whole, against 1 of 30 at 44806875.
The forwarder is admitted by its settings, with no probe.

Probing such a server too, and refusing grpcio's own "Method not found!", is the commit "Probe a sound server for a grpcio behind it". No upload then reached the handler. But a review found that it broke sound servers:

| Find | What the probe did |
|---|---|
| relays-5 | It ran a Go handler for all methods without the metadata that all its clients send, and that server died |
| relays-1 | It used up a limit on rates, so the call behind it failed |
| relays-3 | It made a gateway's own method wait for a stalled backend |
| relays-2 | It timed out in a pause of the backend, and the uploads passed again |

Those servers follow the guide, and one that lacks the interceptor does not, so it was taken out. No ordinary response shows what is behind a gateway.

## Test

Expected failures in `crates/python/tests/test_proxies.py` and `lab/languages/test_grpc_gateway.py`:

    scripts/test-python -k with_the_flag_and_no_interceptor
    scripts/test-python lab/languages -k gateway
