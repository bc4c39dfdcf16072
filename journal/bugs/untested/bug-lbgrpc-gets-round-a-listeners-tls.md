# Lbgrpc gets round a listeners tls

Found as: an independent review, bridges-2

Users see: A key's holder with no certificate gets past mutual TLS that is on an `lbgrpc` server's listener, and not in its credentials.

## Cause

`admitsAnyClient` sees only the server's options. The cure is to demand HTTP/2 behind any listener that is not plain TCP.

It repeated on real processes, and its control held. No fix or test has landed.
