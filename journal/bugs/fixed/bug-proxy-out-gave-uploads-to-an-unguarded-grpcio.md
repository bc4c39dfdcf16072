# `proxy out` gave uploads to a grpcio server without the interceptor

Found as: an independent review, grpc-3

## How it showed

Of 60 uploads of one message over the server's limit, 10 were stored as whole and empty. With `grpc.http2.true_binary` off, 12 of 180 cancelled uploads were stored as whole. `proxy out` refused none.

## Cause

The fault is grpcio's, and [the proxy's guard](../../decisions/grpcio-is-cured-in-its-server.md) let through whatever it could not prove unsafe. It took one message for a unary call, and any server without one HTTP/2 setting for a sound one.

## Fix

The guard now refuses whatever it cannot show to be safe, and judges servers, not requests. A server gets calls if the interceptor answers the probe, if it greets as grpc-go and tonic do, or if it words its lack of the probe's method as grpc-go or grpc-java does.
That deleted the holding of unary requests, the guess at which calls stream, and the wait before a reset. Java's wording comes from other projects' logs and tests. No Java server was run.

## What else was tried

- A second sign of the C core. A request without `te` gets "Missing :te header" from grpcio 1.49 and 1.62, but a bare reset from 1.86. "Method not found!" is lost when an interceptor denies the probe.
- Having every operator name the server's kind would break servers in Go, Java and tonic, which gain nothing.
- Probing those too would refuse one whose authentication or handler for all methods answers the probe.
- Letting short requests of one message pass, so that a server with only unary methods needs no change. Nothing on the wire says that a method is unary, and asking the server would run a streaming handler on no requests.
  And such a request can be cut though it is sent whole: of 300 uploads of 2 KB, each in one write to a grpcio with a limit of 1 KB, 39 looked whole and empty. A server does not state its limit.
  So the operator must say it, with `--server-checks-uploads`. The reproductions grpc-15 and operator-6, 11 and 12 have such a server, and were run as copies that add the interceptor.

[What is left](../open/bug-a-vouched-for-c-core-takes-cut-uploads-for-whole.md) is open.

## Test

    cargo test -p lanebreak-grpc --test proxies known_to_report_cuts
    scripts/test-python -k however_short

## Cost

A grpcio server with only unary methods now needs the interceptor too. Servers in other languages, such as C++, Ruby, Node.js and .NET, need `--server-checks-uploads`, and so does tonic behind most other HTTP/2 proxies.
The first call on each connection to grpcio or Java waits for a probe.
