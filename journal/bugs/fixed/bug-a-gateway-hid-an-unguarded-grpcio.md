# A gateway in grpc-go hid an unguarded grpcio from `proxy out`

Found as: an independent review, rpcs-7

## How it showed

A grpc-go server passed every call on to grpcio, which lacked the interceptor. 37 and 53 of 400 cancelled uploads looked whole.

## Cause

A server that greets as grpc-go and tonic do was not probed.

## Fix

It is probed too, and refused if the answer is grpcio's own "Method not found!". Any other answer admits it, and so does none within half a second, since authentication or a handler for all methods may take the probe.
[A gateway that keeps the probe from its backend](../open/bug-a-vouched-for-c-core-takes-cut-uploads-for-whole.md) still hides it.

## Test

`lab/languages/test_grpc_gateway.py`. The test that such a server is not probed became one that it is called, whether it denies, answers or ignores the probe.

## Cost

Such a server gets a call of an unknown method, at most every two seconds, and other calls wait for its answer. Unary calls through a gateway to an unguarded grpcio are refused too.
