# A graceful stop takes new calls by http2

Found as: an independent review, bridges-7

Users see: While `lbgrpc`'s `GracefulStop` waits for a unary call, it takes new calls by HTTP/2. A new stream then keeps it from returning.

## Cause

The listener stays open until `retireAll` returns. The cure is for `admitWithoutKey` to refuse once the server has stopped.

It repeated on real processes, and its control held. No fix or test has landed.
