# One refused option of TCP ended all calls by certificate

Found as: an independent review of 0e476101, core-4 and one item of design-15

Under a seccomp filter that refused `TCP_USER_TIMEOUT` or `TCP_KEEPIDLE`, no call with a certificate succeeded, and the fallback never connected (P123). `connect` passed on the errors that an open connection ignored.

No option of TCP is needed now, at either end. Without the kernel's timers, [echoes](../../decisions/only-the-server-vouches-for-a-connection.md) still find a broken connection. That costs nothing.

    cargo test -p lanebreak --test sandbox no_option_of_tcp
