# Open bugs that have no expected failure

| Kind | What you would see, and when | Journal |
|---|---|---|
| Security | If `lbgrpc`'s inner `server.Server` is mounted in net/http, a caller with no key passes `Config.Allow` and chooses its `lanebreak-role`. | [entry](bug-an-http-wrapper-gets-round-lbgrpcs-policy.md) |
| Security | A key's holder with no certificate gets past mutual TLS that is on an `lbgrpc` server's listener, and not in its credentials. | [entry](bug-lbgrpc-gets-round-a-listeners-tls.md) |
| Security | A Rust stream that waits for a blocked runtime can start up to 2 s after its key was removed. | [entry](bug-a-waiting-stream-starts-after-its-key-is-removed.md) |
| A hang | While `lbgrpc`'s `GracefulStop` waits for a unary call, it takes new calls by HTTP/2. A new stream then keeps it from returning. | [entry](bug-a-graceful-stop-takes-new-calls-by-http2.md) |
| A wrong answer | Through the proxies, a call with 25,000 distinct trailers succeeds with about 400 of them missing. | [entry](bug-the-proxies-drop-some-of-25000-trailers.md) |
| A wrong answer | `lbgrpc` drops the details of a tap handle's status, and a response header named `trailer`. | [entry](bug-lbgrpc-drops-a-tap-handles-details.md) |
| A failed call | The proxies fail a call whose metadata has `content-length`. | [entry](bug-the-proxies-fail-a-call-with-content-length.md) |
| Failed calls | Of hosts that each send a long message through an uplink of 20 Mbit/s, only three finish. | [entry](bug-only-three-slow-senders-finish.md) |
| A wait | Amid jitter, calls can wait 0.8 s as a hop begins to drop marked or large packets. | [entry](bug-jitter-puts-off-the-test-of-a-path.md) |
| Failed pulls | If a host dies within a commit's rename on a network file system, pulls of the old object fail until it is copied back or pushed again (Q82, P57). | [entry](../fixed/bug-a-deleted-object-returns-on-a-network-file-system.md) |
